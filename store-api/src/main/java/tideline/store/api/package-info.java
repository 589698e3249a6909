/**
 * What the protocol and the API need of a store. It does not mention RocksDB, so the simulator can put a quicker store
 * in its place.
 */
package tideline.store.api;
