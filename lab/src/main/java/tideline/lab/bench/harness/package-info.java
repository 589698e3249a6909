/** What the benchmarks share: a scratch fleet, its clients, a timed catch-up, and the check that ends a run. */
package tideline.lab.bench.harness;
