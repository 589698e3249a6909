package tideline.store.api;

/**
 * What a snapshot made on demand would cost.
 *
 * @param makeMillis how long its source would take to make it, if it had nothing else to do
 */
public record SnapshotCost(long sizeBytes, long makeMillis) {}
