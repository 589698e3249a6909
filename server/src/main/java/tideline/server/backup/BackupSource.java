package tideline.server.backup;

import tideline.clock.ClockMap;
import tideline.log.outbox.Outbox;
import tideline.store.api.SnapshotReader;
import tideline.store.api.Store;

/**
 * What one backup reads: a snapshot of the store, and enough of the outbox to have the parcel of every unsettled write in
 * that snapshot.
 *
 * @param outboxEnd parcels from this position on are left out
 * @param writes covers the snapshot and those parcels
 */
public record BackupSource(SnapshotReader snapshot, Outbox outbox, long outboxEnd, ClockMap writes)
        implements AutoCloseable {
    public static BackupSource open(Store store, Outbox outbox) {
        // A write's parcel is saved before the store shows it, so the outbox's end must be noted after the snapshot.
        // The
        // restored replica admits any parcels that were saved in between.
        SnapshotReader snapshot = store.readSnapshot(ClockMap.EMPTY);
        return new BackupSource(snapshot, outbox, outbox.end(), snapshot.map().union(outbox.lastTags()));
    }

    @Override
    public void close() {
        snapshot.close();
    }
}
