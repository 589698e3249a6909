/** Benchmarks of what reclaiming tombstones saves, in space and in the time of a scan. */
package tideline.lab.bench.reclaim;
