package tideline.simulator.load;

import java.util.List;
import java.util.function.Function;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.clock.WallTime;
import tideline.record.Edit;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.merge.RecordState;
import tideline.record.origin.WritePreparer;
import tideline.record.update.UpdatedFields;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.StoreContents;
import tideline.simulator.model.WriteSet;
import tideline.simulator.store.MemoryStore;
import tideline.store.api.Draft;
import tideline.store.api.SnapshotCost;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.SnapshotReader;
import tideline.store.api.SnapshotRequest;
import tideline.store.api.Store;
import tideline.store.api.View;

/** Remembers which writes it has applied, and nothing that they say. */
final class MapOnlyStore implements Store {
    private ClockMap applied = ClockMap.EMPTY;
    private ClockMap flushed = ClockMap.EMPTY;
    private long highestStamp;

    @Override
    public ClockMap applied() {
        return applied;
    }

    @Override
    public ClockMap flushed() {
        return flushed;
    }

    @Override
    public View view() {
        return new StoreContents(StoreContents.EMPTY.records(), applied, highestStamp, WriteSet.EMPTY, ClockMap.EMPTY);
    }

    @Override
    public List<Write> prepare(Function<View, List<Edit>> choose, String writer, Tag first, WallTime now) {
        List<Write> writes = new WritePreparer(_ -> RecordState.EMPTY)
                .prepare(choose.apply(view()), first, highestStamp, now.millis());
        writes.forEach(write -> highestStamp = Math.max(highestStamp, write.stamp()));
        return writes;
    }

    @Override
    public List<Write> prepareAsGiven(Function<View, List<Write>> make, String writer) {
        return make.apply(view());
    }

    @Override
    public UpdatedFields updatedFields() {
        return new UpdatedFields();
    }

    @Override
    public boolean isSpent(Tag first) {
        return false;
    }

    @Override
    public void applyLocal(List<Write> writes, List<TickRanges> spans) {
        spans.forEach(span -> applied = applied.advance(span));
    }

    @Override
    public void verify(List<Block> blocks) {}

    @Override
    public void apply(List<Block> blocks) {
        blocks.forEach(block -> applied = applied.advance(block.ranges()));
    }

    @Override
    public long batchLimitBytes() {
        return 16 << 20;
    }

    @Override
    public void flush() {
        flushed = applied;
    }

    @Override
    public ClockMap reclaimed() {
        return ClockMap.EMPTY;
    }

    @Override
    public void reclaim(ClockMap map) {}

    @Override
    public SnapshotCost estimateSnapshot(ClockMap base) {
        return new SnapshotCost(1L << 40, 0);
    }

    @Override
    public Draft draft(Function<View, List<Edit>> choose, String writer, long clock) {
        throw new UnsupportedOperationException();
    }

    @Override
    public SnapshotReader readSnapshot(SnapshotRequest request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public SnapshotInstaller stageSnapshot(ClockMap held) {
        // A replica opens one at its start, to discard what an earlier run had staged.
        return new MemoryStore(new Ledger(), new Lineage(), StoreContents.EMPTY, 1, () -> {}).stageSnapshot(held);
    }

    @Override
    public void close() {}
}
