/** All that touches RocksDB. It is only ever given whole sorted files, so its memtable and its own log stay empty. */
package tideline.store.rocks;
