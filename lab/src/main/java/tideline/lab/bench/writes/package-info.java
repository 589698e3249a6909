/** Benchmarks of writes on connected replicas: their rate, their latency and how soon others see them. */
package tideline.lab.bench.writes;
