/**
 * The outbox: two copies of whatever a replica could not get back from its peers. Start at {@link
 * tideline.log.outbox.Outbox}.
 */
package tideline.log.outbox;
