/** Makes a snapshot on demand, by scanning the store. */
package tideline.store.snapshot.write;
