/** A snapshot as chunks: its map, the clocks that the receiver may lack, pages of rows, and an end mark. */
package tideline.store.snapshot;
