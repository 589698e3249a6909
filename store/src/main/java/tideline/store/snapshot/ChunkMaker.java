package tideline.store.snapshot;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteWriter;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.store.SnapshotReader;
import tideline.store.run.KeyRange;
import tideline.store.snapshot.Chunk.Kind;
import tideline.store.snapshot.Pager.Packed;
import tideline.store.work.Workers;

/** Has a few threads each read, trim and pack a range of keys, a little ahead of whoever takes the chunks. */
public final class ChunkMaker implements SnapshotReader {
    private static final int CLOCKS_PER_CHUNK = 10_000;

    private final RowSource source;
    private final Coverage base;
    private final int pageBytes;
    private final int threads;
    private final Workers workers;
    private final long snapshot = ThreadLocalRandom.current().nextLong();
    private final Iterator<KeyRange> ranges;
    private final Queue<CompletableFuture<List<Packed>>> started = new ArrayDeque<>();
    private final Queue<Packed> ready = new ArrayDeque<>();
    private long chunks;
    private boolean ended;

    /** Takes over the source. */
    public ChunkMaker(RowSource source, Coverage base, int pageBytes, int threads) {
        this.threads = threads;
        this.workers = new Workers("snapshot", threads);
        this.source = source;
        this.base = base;
        this.pageBytes = pageBytes;
        this.ranges = source.ranges().iterator();
        ByteWriter start = new ByteWriter().fixedLong(source.highestStamp());
        source.applied().writeTo(start);
        ready.add(new Packed(Kind.START, start.toBytes()));
        List<Clock> clocks = base.clocksMissing(source.applied());
        for (int from = 0; from < clocks.size(); from += CLOCKS_PER_CHUNK) {
            List<Clock> some = clocks.subList(from, Math.min(from + CLOCKS_PER_CHUNK, clocks.size()));
            ready.add(new Packed(
                    Kind.CLOCKS, new ByteWriter().list(some, Clock::writeTo).toBytes()));
        }
    }

    @Override
    public ClockMap map() {
        return source.applied();
    }

    @Override
    public byte @Nullable [] nextChunk() {
        while (ranges.hasNext() && started.size() <= threads) {
            KeyRange range = ranges.next();
            Pager pager = new Pager(base.copy(), pageBytes);
            started.add(workers.supply(() -> pack(range, pager)));
        }
        if (ready.isEmpty() && !started.isEmpty()) {
            // A range that failed stays first in line, so that no later call can pass over it.
            ready.addAll(Workers.await(started.element()));
            started.poll();
        }
        if (ready.isEmpty() && !ended) {
            ready.add(new Packed(Kind.END, new byte[0]));
            ended = true;
        }
        Packed next = ready.poll();
        return next == null ? null : new Chunk(next.kind(), snapshot, chunks++, next.payload()).toBytes();
    }

    @Override
    public void close() {
        workers.close();
        source.close();
    }

    private List<Packed> pack(KeyRange range, Pager pager) {
        source.readFrom(range.from(), rows -> {
            while (!workers.isClosing() && rows.next() && range.reaches(rows)) {
                pager.add(rows);
            }
        });
        return pager.finish();
    }
}
