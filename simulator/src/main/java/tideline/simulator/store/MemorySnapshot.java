package tideline.simulator.store;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.Key;
import tideline.record.merge.RecordState;
import tideline.record.range.RangeSet;
import tideline.record.range.Scope;
import tideline.simulator.model.StoreContents;
import tideline.simulator.model.Violation;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotReader;
import tideline.store.api.SnapshotRequest;
import tideline.store.api.StoreDamagedException;
import tideline.store.row.RowKeys;

/**
 * The snapshots of a {@link MemoryStore}: a header, then a chunk for each record, so that a small store still makes a
 * transfer long enough to be cut. Each chunk names its snapshot and its place, and one out of turn is refused.
 */
final class MemorySnapshot implements SnapshotReader {
    private final ClockMap map;
    private final ClockMap base;
    private final Queue<SnapshotChunk> chunks = new ArrayDeque<>();
    private final Runnable onClose;
    private boolean closed;
    private boolean isLastChunkBad;

    MemorySnapshot(StoreContents contents, SnapshotRequest request, Scope scope, Lineage lineage, Runnable onClose) {
        ClockMap wantedBase = request.base();
        byte[] fromKey = request.fromKey();
        RangeSet ranges = request.ranges().intersect(scope.stored());
        this.map = contents.applied();
        this.onClose = onClose;
        boolean isWhole = !new CausalContext(lineage, wantedBase).covers(contents.reclaimed());
        base = isWhole ? ClockMap.EMPTY : wantedBase;
        CausalContext held = new CausalContext(lineage, base);
        SortedMap<Key, RecordState> lacking = new TreeMap<>(contents.records());
        lacking.replaceAll((_, state) -> state.lacking(held));
        lacking.values().removeIf(RecordState::isEmpty);
        lacking.keySet().removeIf(key -> !ranges.contains(key) || Arrays.compareUnsigned(RowKeys.of(key), fromKey) < 0);

        int id = Objects.hash(contents.writes(), base, Arrays.hashCode(fromKey));
        ByteWriter header = new ByteWriter().fixedInt(id).varLong(0).varLong(lacking.size());
        ranges.writeTo(header);
        header.list(held.clocksMissing(map), Clock::writeTo);
        base.writeTo(header);
        map.writeTo(header);
        (isWhole ? contents.reclaimed() : ClockMap.EMPTY).writeTo(header);
        header.sized(fromKey)
                .fixedLong(contents.highestStamp())
                .sized(contents.writes().toBytes());
        chunks.add(new SnapshotChunk(header.toBytes(), null));
        lacking.forEach((key, state) -> chunks.add(new SnapshotChunk(
                new ByteWriter()
                        .fixedInt(id)
                        .varLong(chunks.size())
                        .string(key.collection())
                        .string(key.id())
                        .sized(state.bytes())
                        .toBytes(),
                RowKeys.after(key))));
    }

    @Override
    public ClockMap map() {
        return map;
    }

    @Override
    public ClockMap base() {
        return base;
    }

    @Override
    public @Nullable SnapshotChunk nextChunk() {
        requireOpen();
        if (isLastChunkBad && chunks.size() == 1) {
            throw new StoreDamagedException("a bad block");
        }
        return chunks.poll();
    }

    MemorySnapshot withLastChunkBad(boolean isBad) {
        isLastChunkBad = isBad;
        return this;
    }

    void requireOpen() {
        Violation.unless(!closed, "a snapshot is read after it was closed");
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            onClose.run();
        }
    }
}
