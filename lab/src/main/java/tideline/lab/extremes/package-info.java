/** Drives real replicas on a small heap with records and clients drawn from the extremes, and checks every answer. */
package tideline.lab.extremes;
