/** Benchmarks of the sync call, and of the PostgreSQL mirror. */
package tideline.lab.bench.mirror;
