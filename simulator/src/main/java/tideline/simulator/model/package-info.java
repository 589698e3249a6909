/**
 * The simulator's own account of every write and of what a run reached. It uses no clock maps, so that a mistake in
 * them cannot hide itself.
 */
package tideline.simulator.model;
