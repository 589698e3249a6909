/** A snapshot as chunks: the clocks that the receiver may lack, then pages of rows, then an end mark. */
package tideline.store.snapshot;
