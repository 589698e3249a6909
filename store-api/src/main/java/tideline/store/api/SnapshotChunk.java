package tideline.store.api;

import org.jspecify.annotations.Nullable;

/**
 * One piece of a snapshot, compressed, checksummed and a quarter of a megabyte at most.
 *
 * @param completeBefore if not null, this chunk and those before it hold all of the snapshot's rows below that key, so
 *     that another snapshot can {@linkplain Store#readSnapshot go on from there}
 */
@SuppressWarnings("ArrayRecordComponent")
public record SnapshotChunk(byte[] bytes, byte @Nullable [] completeBefore) {}
