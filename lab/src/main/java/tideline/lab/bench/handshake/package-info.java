/** Benchmarks of the cost of each handshake and verdict. */
package tideline.lab.bench.handshake;
