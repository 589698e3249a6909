/** Drops the tombstones that are no longer needed, and gives their space back. */
package tideline.store.tombstone;
