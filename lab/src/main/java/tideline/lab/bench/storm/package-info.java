/** Benchmarks of a depot's trains returning together: the storm after ten minutes out, and the evening after hours. */
package tideline.lab.bench.storm;
