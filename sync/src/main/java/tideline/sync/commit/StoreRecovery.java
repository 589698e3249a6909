package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.LogDamagedException;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.log.SalvagedLog;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.store.api.Store;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Storage;
import tideline.sync.metadata.Memo;
import tideline.sync.metadata.ReplicaMetadata;

/** Brings the log and the store into step at a start, before anything reads either. */
public final class StoreRecovery {
    private static final int READ_BYTES = 1 << 20;

    private StoreRecovery() {}

    /**
     * The lineage must know the store's writes. It may be cut short at any point, and run again.
     *
     * @param writer this replica's name
     * @throws LogDamagedException if the log cannot supply what the store lacks
     */
    public static void run(Storage storage, String writer, long wallMillis) {
        if (!unlogged(storage).isEmpty() && !storage.salvage().isEmpty()) {
            DiskRoom.suffices(() -> new LogRefill(storage, writer, wallMillis).run());
        }
        // The crash came between a snapshot's install and the raising of the log's maps, or the log is new.
        // The other heads stay above the cutoff: with an unsent write below it, a depot would need a snapshot.
        raise(storage, unlogged(storage));
        storage.salvage().stream()
                .filter(salvage -> !salvage.wasGivenUp())
                .forEach(salvage -> DiskRoom.suffices(() -> takeBack(salvage, storage, writer, wallMillis)));
        applyLogged(storage);
    }

    /**
     * Whether salvage should wait. Unsent writes below the cutoff leave only by snapshot, a full disk drops every
     * snapshot, and the set-aside log frees no room until they have left.
     */
    static boolean snapshotNeedsTheRoom(Storage storage, String writer, ClockMap confirmed) {
        return storage.disk().usableBytes() < 4L * storage.log().limits().segmentBytes()
                && !new CausalContext(storage.lineage(), confirmed)
                        .covers(storage.log().extent().oldest().writtenBy(writer, storage.lineage()));
    }

    /**
     * Such a log is not placed if it has been printed too, since its writes may then have been imported. The originals
     * would bring back whatever has since been deleted or replaced in the copies.
     */
    static boolean isGivenUp(SalvagedLog log, CausalContext held, ClockMap givenUp) {
        ClockMap missing = log.known().where(head -> !held.covers(head));
        return missing.notPlainlyIn(givenUp).size() < missing.size();
    }

    /** As much as needs nothing from a peer. The rest is the {@link Salvager}'s. */
    private static void takeBack(SalvagedLog salvage, Storage storage, String writer, long wallMillis) {
        ReplicaMetadata saved = Memo.load(storage.disk());
        if (saved != null
                && salvage.wasPrinted()
                && isGivenUp(salvage, logged(storage), saved.gaps().forgiven())) {
            return;
        }
        ClockMap confirmed = saved == null ? ClockMap.EMPTY : saved.confirmed();
        while (!snapshotNeedsTheRoom(storage, writer, confirmed)
                && salvage.next(logged(storage)) instanceof List<Block> blocks
                && !blocks.isEmpty()) {
            storage.log().append(Blocks.without(blocks, logged(storage)), wallMillis);
        }
    }

    private static ClockMap unlogged(Storage storage) {
        CausalContext logged = logged(storage);
        return ClockMap.of(storage.store().applied().heads().stream()
                .filter(head -> !logged.covers(head))
                .toList());
    }

    private static void raise(Storage storage, ClockMap map) {
        if (!map.isEmpty()) {
            storage.log().raise(map);
        }
    }

    private static CausalContext logged(Storage storage) {
        return new CausalContext(storage.lineage(), storage.log().extent().newest());
    }

    private static void applyLogged(Storage storage) {
        Store store = storage.store();
        LogExtent extent = storage.log().extent();
        CausalContext held = new CausalContext(storage.lineage(), store.applied());
        if (!held.covers(extent.oldest())) {
            throw new LogDamagedException("the store lacks writes that have left the log");
        }
        List<Block> batch = new ArrayList<>();
        long batchBytes = 0;
        for (long position = storage.log().find(held); position < extent.end(); ) {
            if (!(storage.log().read(position, extent.end(), held, READ_BYTES) instanceof LogRead.Found found)) {
                throw new LogDamagedException("the store lacks writes that are damaged in the log");
            }
            for (Block block : found.blocks()) {
                batch.addAll(held.overlap(block.ranges()) == 0 ? List.of(block) : Blocks.without(List.of(block), held));
                batchBytes += block.rawBytes();
                held.add(block.ranges());
                if (batchBytes >= store.batchLimitBytes()) {
                    store.replay(List.copyOf(batch));
                    batch.clear();
                    batchBytes = 0;
                }
            }
            position = found.next();
        }
        if (!batch.isEmpty()) {
            store.replay(batch);
        }
    }
}
