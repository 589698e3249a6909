/** The railway's writes, and other shapes of record, made from a seed, and the generator that sends them live. */
package tideline.lab.workload;
