/** The backlog of a catch-up on other databases, for comparison. */
package tideline.lab.bench.peers;
