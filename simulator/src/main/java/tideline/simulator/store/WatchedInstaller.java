package tideline.simulator.store;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.record.block.Block;
import tideline.record.entry.TombstoneListener;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.MilestoneCounts;
import tideline.store.api.SnapshotInstaller;
import tideline.store.snapshot.ChunkFrame;

/** Notes which of the shipped installer's paths a run reaches. */
public final class WatchedInstaller implements SnapshotInstaller {
    private final SnapshotInstaller installer;
    private final MilestoneCounts milestones;
    private final Runnable onInstall;
    private final Runnable closer;
    private final Set<ChunkFrame.Kind> kinds = EnumSet.noneOf(ChunkFrame.Kind.class);
    private ChunkFrame.Kind last = ChunkFrame.Kind.END;

    public WatchedInstaller(
            SnapshotInstaller installer, MilestoneCounts milestones, Runnable onInstall, Runnable closer) {
        this.installer = installer;
        this.milestones = milestones;
        this.onInstall = onInstall;
        this.closer = closer;
    }

    @Override
    public void begin(ClockMap map, ClockMap floor) {
        milestones.countIf(last == ChunkFrame.Kind.SHARD_PAGE, Milestone.CUT_INSIDE_A_SHARD);
        milestones.countIf(last == ChunkFrame.Kind.MORE_OF_A_ROW, Milestone.CUT_INSIDE_A_ROW);
        milestones.countIf(last != ChunkFrame.Kind.END && !joinedBelow().isEmpty(), Milestone.CUT_INSIDE_A_JOIN);
        milestones.countIf(!floor.isEmpty(), Milestone.SECOND_PASS);
        installer.begin(map, floor);
    }

    @Override
    public void checkClocksWith(Consumer<Clock> check) {
        installer.checkClocksWith(check);
    }

    @Override
    public void checkTombstonesWith(TombstoneListener check) {
        installer.checkTombstonesWith(check);
    }

    @Override
    public void refuseUsersWith(Runnable refuse) {
        installer.refuseUsersWith(refuse);
    }

    @Override
    public void add(byte[] chunk) {
        installer.add(chunk);
        ChunkFrame.Kind kind = ChunkFrame.parse(chunk).kind();
        kinds.add(kind);
        last = kind == ChunkFrame.Kind.PART ? last : kind;
    }

    @Override
    public ClockMap impliedAtSource() {
        return installer.impliedAtSource();
    }

    @Override
    public ClockMap joinedBelow() {
        return installer.joinedBelow();
    }

    @Override
    public void reach(byte[] key) {
        installer.reach(key);
    }

    @Override
    public void addWrites(List<Block> blocks) {
        installer.addWrites(blocks);
    }

    @Override
    public void install(ClockMap map) {
        installer.install(map);
        boolean hasPrepared = kinds.contains(ChunkFrame.Kind.SHARD_PAGE);
        boolean hasWhole = kinds.contains(ChunkFrame.Kind.RECLAIMED);
        milestones.countIf(hasPrepared, Milestone.PREPARED_INSTALLED);
        milestones.countIf(hasPrepared && hasWhole, Milestone.PREPARED_THEN_WHOLE);
        milestones.countIf(
                hasPrepared && !hasWhole && kinds.contains(ChunkFrame.Kind.ROWS), Milestone.PREPARED_AND_TRIMMED);
        onInstall.run();
    }

    @Override
    public void discard() {
        closer.run();
        installer.discard();
    }

    @Override
    public void close() {
        closer.run();
    }
}
