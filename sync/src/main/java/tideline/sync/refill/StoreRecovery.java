package tideline.sync.refill;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.LogDamagedException;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.log.SalvagedLog;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.block.Excerpt;
import tideline.store.api.Store;
import tideline.sync.commit.Openings;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.LogScope;
import tideline.sync.host.Storage;

/**
 * Brings the log and the store into step at a start, before anything reads either. After damage, it gives the log all that
 * the outbox and the logs in {@code salvage/} can supply by themselves. Peers supply the rest.
 */
public final class StoreRecovery {
    private static final int READ_BYTES = 1 << 20;

    private StoreRecovery() {}

    /**
     * The lineage must know the store's writes. It may be cut short at any point, and run again.
     *
     *
     * @throws LogDamagedException if the log cannot supply what the store lacks
     */
    public static void run(Storage storage, long wallMillis) {
        LogScope.note(storage.disk(), storage.store().scope());
        if (!unlogged(storage).isEmpty() && !storage.salvage().isEmpty()) {
            DiskRoom.suffices(() -> new LogRefill(storage, wallMillis).run());
        }
        // The crash came between a snapshot's install and the raising of the log's maps, or the log is new.
        // The other heads stay above the cutoff: with an unsent write below it, a depot would need a snapshot.
        raise(storage, unlogged(storage));
        DiskRoom.suffices(() -> takeBack(storage, wallMillis));
        applyLogged(storage);
    }

    /** Each source may fill a gap in the other. */
    private static void takeBack(Storage storage, long wallMillis) {
        for (long end = -1; end < storage.log().extent().end(); ) {
            end = storage.log().extent().end();
            for (SalvagedLog log : storage.salvage()) {
                boolean takesSparse = !log.isSpent()
                        && LogScope.covers(log.disk(), storage.store().scope());
                while (!log.isAbandoned()
                        && (takesSparse ? log.nextWithSparse(logged(storage)) : log.next(logged(storage)))
                                instanceof List<Block> blocks
                        && !blocks.isEmpty()) {
                    storage.log()
                            .append(
                                    Excerpt.narrowed(
                                            Blocks.without(blocks, logged(storage)),
                                            storage.store().scope()),
                                    wallMillis);
                }
            }
            if (!logged(storage).covers(storage.outbox().shown())) {
                takeBackParcels(storage, wallMillis);
            }
        }
    }

    /** Those that had been logged. A blind one is left to be admitted, since that takes a removal. */
    private static void takeBackParcels(Storage storage, long wallMillis) {
        Outbox outbox = storage.outbox();
        var shown = new CausalContext(storage.lineage(), outbox.shown());
        for (long position = 0; position < outbox.end(); ) {
            Outbox.Read read = outbox.read(position, READ_BYTES);
            CausalContext held = logged(storage);
            List<Block> blocks = new ArrayList<>();
            for (Outbox.Entry entry : read.entries()) {
                Parcel parcel = entry.parcel();
                if (!parcel.isBlind() && shown.covers(parcel.lastTags()) && held.covers(parcel.needs())) {
                    parcel.blocks().stream()
                            .takeWhile(block -> held.admits(block.ranges()))
                            .forEach(block -> {
                                for (Block part : Blocks.without(List.of(block), held)) {
                                    blocks.addAll(Openings.fitAndLearn(part, storage.lineage()));
                                }
                                held.add(block.ranges());
                            });
                }
            }
            storage.log().append(blocks, wallMillis);
            position = read.next();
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
            storage.log().raiseEvenIfFull(map);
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
