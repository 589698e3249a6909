/** The railway's writes, and other shapes of record, made from a seed. */
package tideline.lab.workload;
