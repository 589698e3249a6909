/**
 * The stand-in store, with which a seed runs in milliseconds, and what the shipped one needs to run on virtual time.
 */
package tideline.simulator.store;
