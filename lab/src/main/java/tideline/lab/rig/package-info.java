/** Runs a scenario on real processes, on one machine or many, and holds what clients saw against the promises. */
package tideline.lab.rig;
