package tideline.sync.refill;

import tideline.base.disk.Disk;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.outbox.Outbox;
import tideline.sync.custody.OutboxRebuild;
import tideline.sync.custody.UnprovenWrites;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Storage;
import tideline.sync.metadata.MetadataFile;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.model.ReplicaSettings;

/** What a start does about an outbox that is missing, or has lost something in both copies. */
public final class OutboxLoss {
    private OutboxLoss() {}

    /**
     * The outbox is rebuilt from the logs. If damage has left those unable to say what the replica held, its disk counts
     * as old, and it asks every replica that it dealt with.
     */
    public static void review(Storage storage, ReplicaSettings settings) {
        Outbox outbox = storage.outbox();
        if (!outbox.isNew() && outbox.losses().isEmpty()) {
            if (lacksItsEnd(storage, settings)) {
                outbox.root()
                        .stage(
                                OutboxRebuild.KEY,
                                OutboxRebuild.ofEnd(storage, settings.name()).toBytes());
            }
            return;
        }
        UnprovenWrites.noteOutboxLost(storage);
        Disk disk = storage.disk();
        if (!storage.salvage().stream().allMatch(log -> log.isAbandoned() || log.isAccountedFor())
                && MetadataFile.load(disk) instanceof ReplicaMetadata saved
                && !DiskRoom.suffices(() -> saved.forNewLog().save(disk))) {
            // A replica that has no metadata is taken for old too.
            disk.delete(ReplicaMetadata.FILE);
            disk.syncFolder();
        }
        if (!outbox.losses().isEmpty()) {
            outbox.root()
                    .stage(
                            OutboxRebuild.KEY,
                            OutboxRebuild.of(storage, settings.name()).toBytes());
        }
    }

    /** By itself, a last frame that is bad in both copies looks like a commit that never finished. A log may know better. */
    private static boolean lacksItsEnd(Storage storage, ReplicaSettings settings) {
        if (storage.salvage().isEmpty()) {
            return false;
        }
        ClockMap shown = OutboxRebuild.shownIn(storage);
        ClockMap known = OutboxRebuild.of(storage, settings.name()).shown().notPlainlyIn(shown);
        Lineage lineage = storage.lineage();
        var implied = new CausalContext(lineage, shown.where(head -> lineage.knows(head.clock())));
        return !known.heads().stream().allMatch(implied::covers);
    }
}
