/** The newest rows, on the heap: how they are read together with the disk, and how they are flushed to it. */
package tideline.store.memtable;
