/** The benchmarks behind BENCHMARKS.md. Each checks its answers as well as timing them. */
package tideline.lab.bench;
