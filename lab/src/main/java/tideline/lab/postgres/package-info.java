/** A real PostgreSQL and a real mirror as processes, for tests and benchmarks. */
package tideline.lab.postgres;
