/** Benchmarks of a train's return: by delta, compacted or by snapshot, and over links that fail. */
package tideline.lab.bench.catchup;
