/** A TCP proxy that cuts, slows and resets real connections, for tests and benchmarks. */
package tideline.testkit.link;
