/** Real replica processes, and the links between them, for the demo, the rig and the benchmarks. */
package tideline.lab.fleet;
