/**
 * Which writes a replica holds. A {@link tideline.clock.Tag} is a dot, a {@link tideline.clock.ClockMap} is a version
 * vector, and a {@link tideline.clock.Verdict} is what a source concludes from a requester's.
 */
package tideline.clock;
