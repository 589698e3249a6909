package tideline.store.snapshot.write;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.page.NumberedHeads;
import tideline.record.range.RangeSet;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotReader;
import tideline.store.api.SnapshotRequest;
import tideline.store.row.KeyRange;
import tideline.store.row.KeyRanges;
import tideline.store.snapshot.ChunkFrame;
import tideline.store.snapshot.ChunkFrame.Kind;
import tideline.store.snapshot.RowSource;
import tideline.store.snapshot.write.RowPager.Packed;
import tideline.store.work.StoreHost;
import tideline.store.work.WorkerPool;

/** Has a few threads each read, trim and pack a range of keys, a little ahead of whoever takes the chunks. */
public final class SnapshotScanner implements SnapshotReader {
    private static final int CLOCKS_PER_CHUNK = Thresholds.of(10_000, 3);

    /** A cut loses the chunk in flight, so each is a small share of all before it, though not so small as to be slow. */
    private static final int SHARE = 256;

    private static final int LEAST_CHUNK_BYTES = Thresholds.of(16 << 10, 200);
    private static final int MOST_CHUNK_BYTES = 256 << 10;

    public record Limits(int threads, int pageBytes) {}

    private final RowSource source;
    private final ClockMap leftOut;

    @SuppressWarnings("ThreadLocalUsage") // the threads end with this snapshot
    private final ThreadLocal<RowPager> pagers;

    private final WorkerPool workers;
    private final long snapshot;
    private final Iterator<KeyRange> ranges;
    private final Queue<PageQueue> started = new ArrayDeque<>();
    private final Queue<Packed> ready = new ArrayDeque<>();
    private int rangesStarted;
    private long chunks;
    private long takenBytes;
    private int takenOfFirst;
    private boolean ended;
    private volatile boolean closed;

    /** Takes over the source. */
    public SnapshotScanner(RowSource source, Lineage lineage, SnapshotRequest wanted, Limits limits, StoreHost host) {
        ClockMap wantedBase = wanted.base();
        byte[] fromKey = wanted.fromKey();
        boolean isWhole = !new CausalContext(lineage, wantedBase).covers(source.reclaimed());
        this.leftOut = isWhole ? ClockMap.EMPTY : wantedBase;
        CausalContext base = new CausalContext(lineage, leftOut);
        this.snapshot = host.random().nextLong();
        this.workers = host.workers("snapshot", limits.threads());
        this.source = source;
        NumberedHeads heads = new NumberedHeads(source.applied());
        CausalContext unchanging = base.copy();
        this.pagers = ThreadLocal.withInitial(
                () -> new RowPager(new CachedCausalContext(unchanging.copy()), heads, limits.pageBytes()));
        RangeSet records = wanted.ranges().intersect(source.scope().stored());
        this.ranges = source.ranges().stream()
                .flatMap(range -> KeyRanges.within(records, range).stream())
                .flatMap(range -> range.notBelow(fromKey).stream())
                .iterator();
        base.add(wanted.knownClocks());
        writeOpening(
                source.applied(),
                source.highestStamp(),
                base,
                records,
                (kind, payload) -> ready.add(new Packed(kind, payload)));
        if (isWhole) {
            ByteWriter reclaimed = new ByteWriter();
            source.reclaimed().writeTo(reclaimed);
            ready.add(new Packed(Kind.RECLAIMED, reclaimed.sized(fromKey).toBytes()));
        }
    }

    /** Gives the payloads that come before any rows. */
    public static void writeOpening(
            ClockMap map, long highestStamp, CausalContext base, RangeSet records, BiConsumer<Kind, byte[]> out) {
        ByteWriter start = new ByteWriter().fixedLong(highestStamp);
        map.writeTo(start);
        out.accept(Kind.START, start.toBytes());
        if (!records.isAll()) {
            ByteWriter payload = new ByteWriter();
            records.writeTo(payload);
            out.accept(Kind.RANGES, payload.toBytes());
        }
        List<Clock> clocks = base.clocksMissing(map);
        for (int next = 0; next < clocks.size(); ) {
            List<Clock> some = new ArrayList<>();
            // A forged clock may have any number of parents.
            for (int room = CLOCKS_PER_CHUNK; room > 0 && next < clocks.size(); next++) {
                some.add(clocks.get(next));
                room -= Math.max(1, some.getLast().parents().size());
            }
            out.accept(Kind.CLOCKS, new ByteWriter().list(some, Clock::writeTo).toBytes());
        }
    }

    @Override
    public ClockMap map() {
        return source.applied();
    }

    @Override
    public ClockMap base() {
        return leftOut;
    }

    @Override
    public @Nullable SnapshotChunk nextChunk() {
        startRanges();
        while (ready.isEmpty() && !started.isEmpty()) {
            // A range that failed stays first in line, so that no later call can pass over it.
            if (started.element().take() instanceof Packed page) {
                ready.add(page);
            } else {
                started.remove();
                startRanges();
            }
        }
        if (ready.isEmpty() && !ended) {
            ready.add(new Packed(Kind.END, new byte[0]));
            ended = true;
        }
        return ready.isEmpty() ? null : nextPieceOf(ready.element());
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            started.forEach(PageQueue::end);
            workers.close();
            source.close();
        }
    }

    /** From any thread. */
    public boolean isClosed() {
        return closed;
    }

    private void startRanges() {
        while (ranges.hasNext() && started.size() < 2 * workers.count()) {
            KeyRange range = ranges.next();
            boolean isFirst = rangesStarted++ == 0;
            started.add(new PageQueue(workers, out -> pack(range, isFirst, out)));
        }
    }

    private SnapshotChunk nextPieceOf(Packed first) {
        int from = takenOfFirst;
        int to = Math.min(
                first.payload().length, from + Math.clamp(takenBytes / SHARE, LEAST_CHUNK_BYTES, MOST_CHUNK_BYTES));
        boolean isLast = to == first.payload().length;
        takenBytes += to - from;
        takenOfFirst = isLast ? 0 : to;
        ChunkFrame chunk = new ChunkFrame(
                isLast ? ready.remove().kind() : Kind.PART,
                snapshot,
                chunks++,
                Arrays.copyOfRange(first.payload(), from, to));
        return new SnapshotChunk(chunk.toBytes(), isLast ? first.completeBefore() : null);
    }

    private void pack(KeyRange range, boolean isFirst, Consumer<Packed> out) {
        source.readFrom(range.from(), rows -> {
            pagers.get().pack(rows, () -> !workers.isClosing() && range.reaches(rows), range.until(), isFirst, out);
            return range;
        });
    }
}
