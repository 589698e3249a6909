/** The merged records, in a log-structured merge tree on RocksDB. Start at {@link tideline.store.RocksStore}. */
package tideline.store;
