package tideline.store.api;

import tideline.clock.ClockMap;
import tideline.record.range.RangeSet;

/**
 * What a snapshot is to have.
 *
 * @param base the writes to leave out. If that is below the reclaimed map, the tombstones that its holder lacks may be
 *     gone, so the snapshot is whole, and its receiver works them out
 * @param fromKey empty, or the {@link SnapshotChunk#completeBefore} that an earlier snapshot had reached, which may have
 *     been another replica's
 * @param knownClocks their lineage may be left out, since an earlier snapshot has brought it
 * @param ranges the records to have, as far as the store keeps them. Only a store that keeps no others will install it
 */
@SuppressWarnings("ArrayRecordComponent")
public record SnapshotRequest(ClockMap base, byte[] fromKey, ClockMap knownClocks, RangeSet ranges) {}
