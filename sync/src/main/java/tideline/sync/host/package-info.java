/**
 * All that a replica uses of the world: time, threads, the network and its storage. The server supplies real ones, and
 * the simulator virtual ones.
 */
package tideline.sync.host;
