/**
 * Runs a whole fleet on one thread, on virtual time, network and disk, under faults that a seed decides. It checks the
 * promises at every step against a ledger of its own.
 */
package tideline.simulator;
