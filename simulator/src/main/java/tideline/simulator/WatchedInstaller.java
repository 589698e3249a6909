package tideline.simulator;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import tideline.clock.ClockMap;
import tideline.record.block.Block;
import tideline.store.api.SnapshotInstaller;
import tideline.store.snapshot.ChunkFrame;

/** Notes which of the shipped installer's paths a run reaches. */
final class WatchedInstaller implements SnapshotInstaller {
    private final SnapshotInstaller installer;
    private final Tally tally;
    private final Runnable onInstall;
    private final Runnable closer;
    private final Set<ChunkFrame.Kind> kinds = EnumSet.noneOf(ChunkFrame.Kind.class);
    private ChunkFrame.Kind last = ChunkFrame.Kind.END;

    WatchedInstaller(SnapshotInstaller installer, Tally tally, Runnable onInstall, Runnable closer) {
        this.installer = installer;
        this.tally = tally;
        this.onInstall = onInstall;
        this.closer = closer;
    }

    @Override
    public void begin(ClockMap map, ClockMap floor) {
        tally.countIf(last == ChunkFrame.Kind.SHARD_PAGE, Milestone.CUT_INSIDE_A_SHARD);
        tally.countIf(last == ChunkFrame.Kind.MORE_OF_A_ROW, Milestone.CUT_INSIDE_A_ROW);
        tally.countIf(last != ChunkFrame.Kind.END && !joinedBelow().isEmpty(), Milestone.CUT_INSIDE_A_JOIN);
        tally.countIf(!floor.isEmpty(), Milestone.SECOND_PASS);
        installer.begin(map, floor);
    }

    @Override
    public void add(byte[] chunk) {
        installer.add(chunk);
        ChunkFrame.Kind kind = ChunkFrame.parse(chunk).kind();
        kinds.add(kind);
        last = kind == ChunkFrame.Kind.PART ? last : kind;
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
        tally.countIf(hasPrepared, Milestone.PREPARED_INSTALLED);
        tally.countIf(hasPrepared && hasWhole, Milestone.PREPARED_THEN_WHOLE);
        tally.countIf(hasPrepared && !hasWhole && kinds.contains(ChunkFrame.Kind.ROWS), Milestone.PREPARED_AND_TRIMMED);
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
