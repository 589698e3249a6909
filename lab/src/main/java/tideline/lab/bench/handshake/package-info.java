/** Benchmarks of a depot that many trains dial at once, and of the cost of each handshake and verdict. */
package tideline.lab.bench.handshake;
