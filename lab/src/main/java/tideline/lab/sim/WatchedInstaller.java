package tideline.lab.sim;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import tideline.clock.ClockMap;
import tideline.record.block.Block;
import tideline.store.SnapshotInstaller;
import tideline.store.snapshot.Chunk;

/** Notes which of the shipped installer's paths a run reaches. */
final class WatchedInstaller implements SnapshotInstaller {
    private final SnapshotInstaller installer;
    private final Tally tally;
    private final Runnable onInstall;
    private final Runnable closer;
    private final Set<Chunk.Kind> kinds = EnumSet.noneOf(Chunk.Kind.class);
    private Chunk.Kind last = Chunk.Kind.END;

    WatchedInstaller(SnapshotInstaller installer, Tally tally, Runnable onInstall, Runnable closer) {
        this.installer = installer;
        this.tally = tally;
        this.onInstall = onInstall;
        this.closer = closer;
    }

    @Override
    public void begin(ClockMap map, ClockMap floor) {
        tally.countIf(last == Chunk.Kind.SHARD_PAGE, Milestone.CUT_INSIDE_A_SHARD);
        tally.countIf(last == Chunk.Kind.MORE_OF_A_ROW, Milestone.CUT_INSIDE_A_ROW);
        tally.countIf(last != Chunk.Kind.END && !joinedBelow().isEmpty(), Milestone.CUT_INSIDE_A_JOIN);
        tally.countIf(!floor.isEmpty(), Milestone.SECOND_PASS);
        installer.begin(map, floor);
    }

    @Override
    public void add(byte[] chunk) {
        installer.add(chunk);
        Chunk.Kind kind = Chunk.parse(chunk).kind();
        kinds.add(kind);
        last = kind == Chunk.Kind.PART ? last : kind;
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
        boolean hasPrepared = kinds.contains(Chunk.Kind.SHARD_PAGE);
        boolean hasWhole = kinds.contains(Chunk.Kind.RECLAIMED);
        tally.countIf(hasPrepared, Milestone.PREPARED_INSTALLED);
        tally.countIf(hasPrepared && hasWhole, Milestone.PREPARED_THEN_WHOLE);
        tally.countIf(hasPrepared && !hasWhole && kinds.contains(Chunk.Kind.ROWS), Milestone.PREPARED_AND_TRIMMED);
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
