/**
 * Gets back what damage has taken from the log or the store: from the outbox, from logs that were set aside, or by giving
 * it up. Start at {@link tideline.sync.refill.StoreRecovery}.
 */
package tideline.sync.refill;
