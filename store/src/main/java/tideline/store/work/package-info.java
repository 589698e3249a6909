/** The store's threads. They are handed to it, so that the simulator can run them from a seed. */
package tideline.store.work;
