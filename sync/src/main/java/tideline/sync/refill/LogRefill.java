package tideline.sync.refill;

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
import tideline.sync.host.Storage;

/**
 * Copies the end of a log that was set aside into the new one, as far as the store holds it. Were the new log just raised
 * over the store, every peer that lacks one settled write would need a snapshot.
 *
 * <p>Only the latest such log is used, since the order of its blocks means nothing beside an earlier one's.
 */
final class LogRefill {
    /** Peers are likeliest to lack the newest, and hours of log would delay the start. */
    private static final int SEGMENTS = 16;

    private static final int BATCH_BYTES = 1 << 20;

    private final Storage storage;
    private final SalvagedLog salvage;

    private final long wallMillis;
    private final CausalContext stored;

    LogRefill(Storage storage, long wallMillis) {
        this.storage = storage;

        this.wallMillis = wallMillis;
        salvage = storage.salvage().getLast();
        stored = new CausalContext(storage.lineage(), storage.store().applied());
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

        for (var each = segments().iterator(); each.hasNext() && copy(each.next()); ) {}
    }

    /** False if the disk refuses now what it gave a moment ago. */
    private boolean copy(SalvagedLog.Remains segment) {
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
                storage.log().append(batch, wallMillis);
                batch = new ArrayList<>();
                batchBytes = 0;
            }
        }
        storage.log().append(batch, wallMillis);
        return true;
    }

    private Stream<SalvagedLog.Remains> segments() {
        return salvage.lastSegments(SEGMENTS, _ -> false);
    }

    private List<Block> storedPartOf(SalvagedLog.Remains segment) {
        List<Block> blocks = new ArrayList<>();
        for (Block block : segment.blocks()) {
            // A sparse block counts as missing, since it could serve no peer and cannot be cut to what the store holds.
            long overlap = block.isSparse() ? 0 : stored.overlap(block.ranges());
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

    private CausalContext logged() {
        return new CausalContext(storage.lineage(), storage.log().extent().newest());
    }
}
