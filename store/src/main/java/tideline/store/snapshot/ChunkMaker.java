package tideline.store.snapshot;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteWriter;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.record.merge.Entries;
import tideline.store.SnapshotReader;
import tideline.store.View;
import tideline.store.run.Cursor;
import tideline.store.run.Rows;
import tideline.store.run.Run;
import tideline.store.snapshot.Chunk.Kind;

/** Trims rows on its caller's thread, and has other cores encode a few pages ahead. */
public final class ChunkMaker implements SnapshotReader {
    private static final int CLOCKS_PER_CHUNK = 10_000;
    private static final int AHEAD = Math.min(8, Runtime.getRuntime().availableProcessors());

    /** A page ends after this many times its size has been looked at, so that a sparse snapshot shows progress. */
    private static final int MAX_SPARSENESS = 64;

    private final View view;
    private final long highestStamp;
    private final Cursor rows;
    private final Coverage base;
    private final int pageBytes;
    private final long snapshot = ThreadLocalRandom.current().nextLong();
    private final Queue<CompletableFuture<byte[]>> ready = new ArrayDeque<>();

    /** What the receiver lacks of the current row. Entries from {@link #lackingFrom} on are not yet in a page. */
    private final ByteWriter lacking = new ByteWriter();

    private int lackingFrom;
    private List<Clock> clocksLeft;
    private long chunks;
    private boolean ended;

    /** Takes over the view, whose rows these are. */
    public ChunkMaker(View view, long highestStamp, Cursor rows, Coverage base, int pageBytes) {
        this.view = view;
        this.highestStamp = highestStamp;
        this.rows = rows;
        this.base = base;
        this.pageBytes = pageBytes;
        this.clocksLeft = base.clocksMissing(view.applied());
    }

    @Override
    public ClockMap map() {
        return view.applied();
    }

    @Override
    public byte @Nullable [] nextChunk() {
        while (!ended && ready.size() < AHEAD) {
            if (clocksLeft.isEmpty()) {
                startRows();
            } else {
                startClocks();
            }
        }
        return ready.isEmpty() ? null : ready.remove().join();
    }

    @Override
    public void close() {
        view.close();
    }

    private void startClocks() {
        List<Clock> clocks = clocksLeft.subList(0, Math.min(CLOCKS_PER_CHUNK, clocksLeft.size()));
        clocksLeft = clocksLeft.subList(clocks.size(), clocksLeft.size());
        start(Kind.CLOCKS, () -> Chunk.pack(new ByteWriter().list(clocks, Clock::writeTo)));
    }

    private void startRows() {
        Kind kind = lackingFrom < lacking.size() ? Kind.MORE_OF_A_ROW : Kind.ROWS;
        Rows page = new Rows(0, pageBytes + pageBytes / 16);
        boolean hasMore = fill(page);
        Run run = page.toRun();
        start(kind, () -> Pages.encode(run));
        if (!hasMore) {
            ByteWriter end = new ByteWriter().fixedLong(highestStamp);
            map().writeTo(end);
            start(Kind.END, () -> Chunk.pack(end));
            ended = true;
        }
    }

    /** Returns whether there may be more rows. */
    private boolean fill(Rows page) {
        long seenBytes = 0;
        while (page.sizeBytes() < pageBytes && seenBytes < (long) MAX_SPARSENESS * pageBytes) {
            if (lackingFrom == lacking.size()) {
                if (!rows.next()) {
                    return false;
                }
                seenBytes += rows.rowSize();
                lacking.clear();
                lackingFrom = 0;
                Entries.appendLacking(rows.bytes(), rows.stateFrom(), rows.stateSize(), base, lacking);
            }
            if (lackingFrom < lacking.size()) {
                int size = Entries.firstEntries(lacking.buffer(), lackingFrom, lacking.size() - lackingFrom, pageBytes);
                page.startKey().raw(rows.bytes(), rows.keyFrom(), rows.keySize());
                page.startState().raw(lacking.buffer(), lackingFrom, size);
                lackingFrom += size;
            }
        }
        return true;
    }

    private void start(Kind kind, Supplier<byte[]> payload) {
        long number = chunks++;
        ready.add(CompletableFuture.supplyAsync(() -> new Chunk(kind, snapshot, number, payload.get()).toBytes()));
    }
}
