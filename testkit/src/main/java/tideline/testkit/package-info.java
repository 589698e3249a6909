/** A disk in memory that fails on request. It is for tests and the simulator, and is never shipped. */
package tideline.testkit;
