/**
 * The conversation that starts a catch-up: a request with a map, a verdict, and the choice between a delta and a
 * snapshot. {@link tideline.sync.catchup.Outbound} is the source, and {@link tideline.sync.catchup.Inbound} the
 * requester.
 */
package tideline.sync.catchup;
