/**
 * The replication protocol. {@link tideline.sync.Replica} puts the packages below together, and runs them on one
 * thread.
 */
package tideline.sync;
