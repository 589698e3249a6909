package tideline.sync.custody;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.log.Checkpoint;
import tideline.log.Log;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.block.Block;
import tideline.store.api.View;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Storage;

/**
 * Adds to the log and the outbox together, so that nobody sees a write before the shown map covers it, nor one that is
 * still unsafe before it has its parcel. On the commit lane, or at a start.
 *
 * <p>The outbox reserves room first, but is written after the log's fsync. In the other order a mere power cut could
 * leave the shown map above the log, and a train in a tunnel would then refuse reads. So the outbox may fall behind the
 * log instead: after a crash between the two, or in a folder that had none. It then makes its parcels from the log.
 */
public final class OutboxWriter {
    private static final int READ_BYTES = 1 << 20;
    private static final int BATCH_PARCELS = 100;

    private final Storage storage;
    private final Log log;
    private final Outbox outbox;

    /** While this is so, nothing is added to the log. */
    private volatile boolean mayBeBehind = true;

    public OutboxWriter(Storage storage) {
        this.storage = storage;
        this.log = storage.log();
        this.outbox = storage.outbox();
    }

    /** From any thread. */
    public boolean mayBeBehind() {
        return mayBeBehind;
    }

    /**
     * @param parcels of those of the blocks that need one
     * @throws DiskFullException if nothing was logged
     */
    public void append(List<Block> blocks, List<Parcel> parcels, long wallMillis) {
        if (blocks.isEmpty()) {
            return;
        }
        catchUp();
        long stamp = blocks.stream().mapToLong(Block::highestStamp).max().orElseThrow();
        log.append(blocks, wallMillis, newest -> {
            Outbox.Prepared prepared = outbox.prepare(parcels, newest, stamp);
            // Only a file system that needs room to overwrite can refuse now, and the log has the writes by then.
            return () -> mayBeBehind = !DiskRoom.suffices(prepared::save);
        });
    }

    /** @throws DiskFullException if there is no room for it */
    public Outbox.Prepared prepareToPark(Parcel own) {
        catchUp();
        return outbox.prepare(List.of(own), ClockMap.EMPTY, own.highestStamp());
    }

    /**
     * For a snapshot that the store has installed.
     *
     * @throws DiskFullException if it must be tried again
     */
    public void raise(ClockMap installed) {
        catchUp();
        outbox.show(installed, highestStoredStamp());
        log.raise(installed);
    }

    /**
     * Makes parcels of the logged writes that the shown map does not cover, and raises it over them.
     *
     * @throws DiskFullException with some of that done
     */
    public void catchUp() {
        if (!mayBeBehind) {
            return;
        }
        // A full disk must still be able to release parcels, which waits until the outbox has caught up.
        DiskRoom.suffices(outbox::secureLastChange);
        LogExtent extent = log.extent();
        if (OutboxRebuild.in(outbox) instanceof OutboxRebuild rebuild) {
            rebuild(rebuild, extent);
        } else {
            makeParcels(new CausalContext(storage.lineage(), outbox.shown()), new TickSet(), extent, _ -> true);
        }
        outbox.show(extent.newest(), highestStoredStamp());
        outbox.root().stage(OutboxRebuild.KEY, null);
        mayBeBehind = false;
    }

    /**
     * Makes parcels of the wanted blocks in the log that have none, unless they are safe.
     *
     * @throws DiskFullException with some of that done
     */
    void keepAgain(CausalContext safe, Predicate<Block> isWanted) {
        catchUp();
        makeParcels(safe, keptWrites(), log.extent(), isWanted);
    }

    private TickSet keptWrites() {
        var kept = new TickSet();
        outbox.forEach(entry -> kept.add(entry.parcel().writes()));
        return kept;
    }

    private void rebuild(OutboxRebuild rebuild, LogExtent extent) {
        var safe = new CausalContext(storage.lineage(), rebuild.safe());
        TickSet kept = keptWrites();
        makeParcels(safe, kept, extent, _ -> true);
        var logged = new CausalContext(storage.lineage(), extent.newest());
        long[] highestStamp = {0};
        List<Parcel> parcels = new ArrayList<>();
        storage.salvage().stream()
                .filter(old -> !old.isAbandoned())
                .forEach(old -> old.forEachUnplaced(storage.lineage(), logged, (needs, block) -> {
                    highestStamp[0] = Math.max(highestStamp[0], block.highestStamp());
                    if (!safe.covers(block.ranges()) && !kept.covers(block.ranges())) {
                        kept.add(block.ranges());
                        parcels.add(Parcel.of(needs, List.of(block)));
                    }
                    if (parcels.size() >= BATCH_PARCELS) {
                        outbox.keep(parcels);
                        parcels.clear();
                    }
                }));
        outbox.prepare(parcels, rebuild.shown(), highestStamp[0]).save();
    }

    /** A block needs no more than what was logged before it, and that is all that is known of its needs. */
    private void makeParcels(CausalContext safe, TickSet kept, LogExtent extent, Predicate<Block> isWanted) {
        if (safe.covers(extent.newest())) {
            return;
        }
        long end = extent.end();
        var nothing = new CausalContext(storage.lineage(), ClockMap.EMPTY);
        Checkpoint segment = log.checkpointBefore(Math.max(log.extent().start(), log.find(safe)));
        ClockMap before = segment.held();
        for (long position = segment.position(); position < end; ) {
            LogRead read = log.read(position, end, nothing, READ_BYTES);
            if (!(read instanceof LogRead.Found found)) {
                position = read instanceof LogRead.Damaged(long through)
                        ? through
                        : log.extent().start();
                continue;
            }
            List<Parcel> parcels = new ArrayList<>();
            for (Block block : found.blocks()) {
                // Only a segment's head names what a snapshot has brought.
                if (log.checkpointBefore(position).position() == position) {
                    before = log.checkpointBefore(position).held();
                }
                // A sparse block covers only settled writes.
                if (!block.isSparse()
                        && !safe.covers(block.ranges())
                        && !kept.covers(block.ranges())
                        && isWanted.test(block)) {
                    kept.add(block.ranges());
                    parcels.add(Parcel.of(before, List.of(block)));
                }
                before = before.advance(block.ranges());
                position += block.writeCount();
            }
            outbox.prepare(parcels, before, 0).save();
            position = found.next();
        }
    }

    private long highestStoredStamp() {
        try (View view = storage.store().view()) {
            return view.highestStamp();
        }
    }
}
