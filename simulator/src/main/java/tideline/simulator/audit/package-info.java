/** Checks that hold one process's log, store, reads and reported state against the ledger, while it runs. */
package tideline.simulator.audit;
