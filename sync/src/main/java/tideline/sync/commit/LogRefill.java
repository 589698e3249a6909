package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.MissingWrites;
import tideline.log.SalvagedLog;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Storage;
import tideline.sync.metadata.Memo;
import tideline.sync.metadata.ReplicaMetadata;

/**
 * Copies the end of a log that was set aside into the new one, as far as the store holds it. Were the new log just raised
 * over the store, one unsent write would cost its depot a snapshot, and then every other replica.
 *
 * <p>Only the latest such log is used, since the order of its blocks means nothing beside an earlier one's.
 */
final class LogRefill {
    /** Besides those with unsent writes. Peers are likeliest to lack the newest, and hours of log would delay the start. */
    private static final int LEAST_SEGMENTS = 16;

    private static final int BATCH_BYTES = 1 << 20;
    private static final long AMPLE_ROOM_BYTES = 256 << 20;

    private final Storage storage;
    private final SalvagedLog salvage;
    private final String writer;
    private final long wallMillis;
    private final CausalContext stored;
    private final CausalContext confirmed;

    LogRefill(Storage storage, String writer, long wallMillis) {
        this.storage = storage;
        this.writer = writer;
        this.wallMillis = wallMillis;
        salvage = storage.salvage().getLast();
        stored = new CausalContext(storage.lineage(), storage.store().applied());
        ReplicaMetadata saved = Memo.load(storage.disk());
        confirmed = new CausalContext(storage.lineage(), saved == null ? ClockMap.EMPTY : saved.confirmed());
    }

    /** @throws DiskFullException with some of it copied */
    void run() {
        var missing = new MissingWrites(logged());
        segments().forEachOrdered(segment -> storedPartOf(segment).forEach(block -> missing.pass(block.ranges())));
        ClockMap cutoff = missing.upTo(storage.store().applied());
        if (!cutoff.isEmpty()) {
            // First, so that the new log too has each write after all that came before it.
            storage.log().raise(cutoff);
        }
        boolean needsSnapshot = hasUnsent(storage.log().extent().oldest());
        if (needsSnapshot && storage.disk().usableBytes() < AMPLE_ROOM_BYTES) {
            // That has more use for the room.
            return;
        }
        for (var each = segments().iterator(); each.hasNext() && copy(each.next(), !needsSnapshot); ) {}
    }

    /** False if the disk refuses now what it gave a moment ago. */
    private boolean copy(SalvagedLog.Remains segment, boolean mayMove) {
        CausalContext logged = logged();
        List<Block> batch = new ArrayList<>();
        long batchBytes = 0;
        for (Block next : storedPartOf(segment)) {
            if (!logged.admits(next.ranges())) {
                return false;
            }
            batch.addAll(Blocks.without(List.of(next), logged));
            batchBytes += next.bytes().length;
            logged.add(next.ranges());
            if (batchBytes >= BATCH_BYTES) {
                append(batch, segment, mayMove);
                batch = new ArrayList<>();
                batchBytes = 0;
            }
        }
        append(batch, segment, mayMove);
        return true;
    }

    /** A long tunnel fills a disk with unsent writes. With no room for a second copy of the log, this one is moved. */
    private void append(List<Block> blocks, SalvagedLog.Remains from, boolean mayMove) {
        while (!DiskRoom.suffices(() -> storage.log().append(blocks, wallMillis))) {
            if (!mayMove || !salvage.makeRoomForMove(from.segment(), stored)) {
                throw new DiskFullException("no room for the new log");
            }
        }
    }

    private Stream<SalvagedLog.Remains> segments() {
        return salvage.lastSegments(LEAST_SEGMENTS, this::hasUnsent);
    }

    private List<Block> storedPartOf(SalvagedLog.Remains segment) {
        List<Block> blocks = new ArrayList<>();
        for (Block block : segment.blocks()) {
            long overlap = stored.overlap(block.ranges());
            if (overlap == block.writeCount()) {
                blocks.add(block);
            } else if (overlap > 0) {
                List<Write> writes = block.writes().stream()
                        .filter(write -> stored.covers(write.tag()))
                        .toList();
                blocks.addAll(Blocks.encode(writes, storage.lineage()));
            }
        }
        return blocks;
    }

    private boolean hasUnsent(ClockMap writes) {
        return !confirmed.covers(writes.writtenBy(writer, storage.lineage()));
    }

    private CausalContext logged() {
        return new CausalContext(storage.lineage(), storage.log().extent().newest());
    }
}
