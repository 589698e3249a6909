package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.LogDamagedException;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.log.MissingWrites;
import tideline.log.SalvagedLog;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.store.api.Store;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Storage;
import tideline.sync.metadata.ReplicaMetadata;

/** Brings the log and the store into step at a start, before anything reads either. */
public final class StoreRecovery {
    private static final int READ_BYTES = 1 << 20;

    /** Besides those with unsent writes. Peers are likeliest to lack the newest, and hours of log would delay the start. */
    private static final int SEGMENTS_LOGGED_AGAIN = 16;

    private StoreRecovery() {}

    /**
     * The lineage must know the store's writes. It may be cut short at any point, and run again.
     *
     * @param writer this replica's name
     * @throws LogDamagedException if the log cannot supply what the store lacks
     */
    public static void run(Storage storage, String writer, long wallMillis) {
        if (!unlogged(storage).isEmpty() && !storage.salvage().isEmpty()) {
            DiskRoom.suffices(() -> logAgain(storage, writer, wallMillis));
        }
        // The crash came between a snapshot's install and the raising of the log's maps, or the log is new.
        // The other heads stay above the cutoff: with an unsent write below it, a depot would need a snapshot.
        raise(storage, unlogged(storage));
        storage.salvage().forEach(salvage -> DiskRoom.suffices(() -> takeBack(salvage, storage, wallMillis)));
        applyLogged(storage);
    }

    /**
     * Copies the end of the log that was set aside into the new one, as far as the store holds it. Were the new log just
     * raised over the store, one unsent write would cost its depot a snapshot, and then every other replica.
     *
     * <p>Only the latest is used, since the order of its blocks means nothing beside an earlier one's.
     */
    private static void logAgain(Storage storage, String writer, long wallMillis) {
        ReplicaMetadata saved = ReplicaMetadata.load(storage.disk());
        var confirmed = new CausalContext(storage.lineage(), saved == null ? ClockMap.EMPTY : saved.confirmed());
        var stored = new CausalContext(storage.lineage(), storage.store().applied());
        Supplier<Stream<Block>> blocks = () -> storage.salvage()
                .getLast()
                .lastBlocks(
                        SEGMENTS_LOGGED_AGAIN, before -> !confirmed.covers(before.writtenBy(writer, storage.lineage())))
                .flatMap(block -> partIn(stored, block, storage).stream());

        // First, so that the new log too has each write after all that came before it.
        var missing = new MissingWrites(logged(storage));
        blocks.get().forEachOrdered(block -> missing.pass(block.ranges()));
        raise(storage, missing.upTo(storage.store().applied()));

        CausalContext logged = logged(storage);
        List<Block> batch = new ArrayList<>();
        long batchBytes = 0;
        // The disk may refuse now what it gave a moment ago.
        for (var each = blocks.get().iterator();
                each.hasNext() && each.next() instanceof Block next && logged.admits(next.ranges()); ) {
            for (Block block : Blocks.without(List.of(next), logged)) {
                batch.add(block);
                batchBytes += block.bytes().length;
                logged.add(block.ranges());
            }
            if (batchBytes >= READ_BYTES) {
                storage.log().append(List.copyOf(batch), wallMillis);
                batch.clear();
                batchBytes = 0;
            }
        }
        storage.log().append(batch, wallMillis);
    }

    private static List<Block> partIn(CausalContext stored, Block block, Storage storage) {
        long overlap = stored.overlap(block.ranges());
        if (overlap == 0 || overlap == block.writeCount()) {
            return overlap == 0 ? List.of() : List.of(block);
        }
        return Blocks.encode(
                block.writes().stream()
                        .filter(write -> stored.covers(write.tag()))
                        .toList(),
                storage.lineage());
    }

    /** As much as needs nothing from a peer. The rest is the {@link Salvager}'s. */
    private static void takeBack(SalvagedLog salvage, Storage storage, long wallMillis) {
        while (salvage.next(logged(storage)) instanceof List<Block> blocks && !blocks.isEmpty()) {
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
