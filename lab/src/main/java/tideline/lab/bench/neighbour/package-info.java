/** Benchmarks of trains that serve one another, in a yard or in a tunnel. */
package tideline.lab.bench.neighbour;
