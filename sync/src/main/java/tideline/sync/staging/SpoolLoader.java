package tideline.sync.staging;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.MalformedException;
import tideline.clock.Stamps;
import tideline.record.block.Block;
import tideline.store.SnapshotInstaller;
import tideline.sync.local.Context;

/**
 * Reads the spool into the store's installer, checks that each entry follows from those before it, and works out the
 * floor. Chunks that have just arrived and chunks found after a restart take this same path. Blocks; for one thread at a
 * time.
 */
final class SpoolLoader {
    /** So that one call does not keep a lane's thread for long. */
    private static final long BATCH_BYTES = 4 << 20;

    /** @param floor what every key has been brought up to, once those entries are joined with the replica's own writes */
    record Loaded(long entries, ClockMap floor) {
        static final Loaded NOTHING = new Loaded(0, ClockMap.EMPTY);
    }

    private final Context context;
    private final Spool spool;
    private @Nullable SnapshotInstaller installer;
    private long offset;
    private long entries;
    private ClockMap floor = ClockMap.EMPTY;
    private ClockMap snapshotMap = ClockMap.EMPTY;

    /** What the snapshots of this pass have in common, of those that have completed any keys. */
    private @Nullable ClockMap passFloor;

    private boolean passFloorIsStale;

    SpoolLoader(Context context, Spool spool) {
        this.context = context;
        this.spool = spool;
    }

    /** Loads some more of the spool's first {@code written} entries. */
    Loaded loadUpTo(long written) {
        for (long limit = offset + BATCH_BYTES; entries < written && offset < limit; entries++) {
            Spool.Found found = spool.read(offset);
            load(found.entry());
            offset = found.next();
        }
        return new Loaded(entries, floor);
    }

    void install() {
        installer().install(floor);
    }

    /** Leaves the store's staged files, which save the next loader most of its work. */
    void close() {
        if (installer != null) {
            installer.close();
        }
    }

    void discard() {
        installer().discard();
    }

    private void load(SpoolEntry entry) {
        switch (entry) {
            case SpoolEntry.Start start -> {
                MalformedException.unless(held().covers(start.base()), "a snapshot trimmed too far");
                snapshotMap = start.map();
                passFloorIsStale = true;
                installer().begin(snapshotMap);
            }
            case SpoolEntry.Chunk(var bytes) -> installer().add(bytes);
            case SpoolEntry.KeyReached _ -> lowerPassFloor();
            case SpoolEntry.End() -> {
                floor = floor.join(lowerPassFloor(), context.lineage());
                passFloor = null;
            }
            case SpoolEntry.Writes(var blocks) ->
                loadTail(blocks.stream().map(Block::parse).toList());
        }
    }

    private ClockMap lowerPassFloor() {
        if (passFloor == null || passFloorIsStale) {
            MalformedException.unless(context.lineage().knows(snapshotMap), "a clock is unknown");
            passFloor = passFloor == null ? snapshotMap : passFloor.meet(context.coverage(snapshotMap));
            passFloorIsStale = false;
        }
        return passFloor;
    }

    private void loadTail(List<Block> blocks) {
        for (Block block : blocks) {
            MalformedException.unless(Stamps.isLegal(block.highestStamp()), "illegal stamp");
            MalformedException.unless(held().admits(block.spans()), "it would leave a hole");
            block.spans().openings().forEach(context.lineage()::add);
            floor = floor.join(ClockMap.of(block.spans().lastTags()), context.lineage());
        }
        installer().addWrites(blocks);
    }

    private Coverage held() {
        Coverage held = context.coverage(context.newest());
        held.add(floor);
        return held;
    }

    private SnapshotInstaller installer() {
        if (installer == null) {
            installer = context.store().stageSnapshot();
        }
        return installer;
    }
}
