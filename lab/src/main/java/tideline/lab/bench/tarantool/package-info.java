/** The same catch-up on Tarantool, for comparison. */
package tideline.lab.bench.tarantool;
