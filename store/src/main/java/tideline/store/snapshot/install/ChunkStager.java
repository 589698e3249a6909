package tideline.store.snapshot.install;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Stamps;
import tideline.record.block.Block;
import tideline.record.page.NumberedHeads;
import tideline.record.page.PageContext;
import tideline.record.page.PageReader;
import tideline.record.range.RangeSet;
import tideline.store.row.RowCursor;
import tideline.store.snapshot.ChunkFrame;
import tideline.store.snapshot.ChunkFrame.Kind;
import tideline.store.snapshot.RowSource;

/** Checks one snapshot's chunks as they come, and has other cores turn each few megabytes of them into a staged file. */
final class ChunkStager {
    private static final int FILE_PAYLOAD_BYTES = Thresholds.of(4 << 20, 800);

    private final ClockMap map;
    private final NumberedHeads heads;
    private final Lineage lineage;
    private final SnapshotClocks clocks;
    private final StagedTables tables;
    private final Supplier<RowSource> store;
    private final TableJobs jobs;
    private final List<byte[]> pages = new ArrayList<>();
    private final ByteWriter parts = new ByteWriter();
    private final ShardMerger shards;
    private final IncompletePages incomplete;
    private @Nullable SnapshotJoiner joiner;
    private byte[] reached = {};

    private ClockMap reclaimed = ClockMap.EMPTY;
    private long pagesBytes;
    private long snapshot;
    private long chunks;
    private long pagesTaken;
    private long highestStamp;
    private boolean started;
    private boolean ended;

    ChunkStager(ClockMap map, StagedTables tables, TableJobs jobs, Supplier<RowSource> store, long mergeBytes) {
        this.map = map;
        this.heads = new NumberedHeads(map);
        this.lineage = tables.lineage();
        this.clocks = new SnapshotClocks(map, lineage, tables.held());
        this.tables = tables;
        this.store = store;
        this.jobs = jobs;
        this.incomplete = new IncompletePages(tables.staging(), jobs);
        this.shards = new ShardMerger(clocks::claimed, tables, jobs, mergeBytes);
    }

    void add(byte[] bytes) {
        ChunkFrame chunk = ChunkFrame.parse(bytes);
        MalformedException.unless(
                !ended && chunk.number() == chunks && (chunks == 0 || chunk.snapshot() == snapshot),
                "chunk is out of place");
        parts.raw(chunk.payload());
        MalformedException.unless(parts.size() <= Block.MAX_BYTES, "too many parts");
        if (chunk.kind() != Kind.PART) {
            take(chunk.kind(), parts.toBytes());
            parts.clear();
        }
        snapshot = chunk.snapshot();
        chunks++;
    }

    void checkClocksWith(Consumer<Clock> check) {
        clocks.checkWith(check);
    }

    long highestStamp() {
        return highestStamp;
    }

    ClockMap impliedAtSource() {
        return clocks.implied();
    }

    boolean hasEnded() {
        return ended;
    }

    /** The source's reclaimed map, if the store was below it; otherwise empty. */
    ClockMap reclaimed() {
        return reclaimed;
    }

    void reach(byte[] key) {
        reached = Arrays.compareUnsigned(key, reached) > 0 ? key : reached;
        if (joiner != null) {
            joiner.reach(key);
        }
    }

    /** No more chunks will come. Rows from the key that was reached on may be incomplete, and are left to the next. */
    void breakOff() {
        if (ended) {
            return;
        }
        requireReachableStamp();
        if (joiner != null) {
            joiner.breakOff();
        }
        shards.breakOff();
        startFiles(reached);
    }

    /**
     * Has the pages so far written as files.
     *
     * @param until rows from this key on are left out; null for no limit
     */
    private void startFiles(byte @Nullable [] until) {
        long place = pagesTaken;
        List<byte[]> packed = takePages();
        incomplete.write(until);
        jobs.start(() -> writeFile(place, packed, until));
    }

    private List<byte[]> takePages() {
        List<byte[]> packed = List.copyOf(pages);
        pages.clear();
        pagesBytes = 0;
        return packed;
    }

    private void writeFile(long place, List<byte[]> packed, byte @Nullable [] until) {
        // A snapshot's id and a place in it stand for the same rows for ever.
        String name = "%016x-%d-%d-%x".formatted(snapshot, place, packed.size(), Arrays.hashCode(until));
        tables.write(name, () -> {
            RowCursor rows = rowsOf(packed, tables.contextFor(clocks.claimed(), highestStamp));
            return until == null ? rows : new BoundedCursor(rows, until);
        });
    }

    private void take(Kind kind, byte[] payload) {
        MalformedException.unless(started != (kind == Kind.START), "chunk is out of place");
        switch (kind) {
            case START -> start(new ByteReader(payload));
            case CLOCKS -> clocks.learn(new ByteReader(payload).list(Clock::readFrom));
            case RECLAIMED -> beginJoin(new ByteReader(payload));
            case RANGES ->
                MalformedException.unless(
                        RangeSet.readFrom(new ByteReader(payload))
                                .contains(tables.scope().stored()),
                        "the snapshot lacks records that this replica keeps");
            case ROWS, MORE_OF_A_ROW -> addPage(kind, payload);
            case PAGE_MAP -> shards.addPageMap(payload);
            case SHARD_PAGE -> shards.addPage(payload, snapshot, highestStamp);
            case SHARD_END -> shards.endShard(snapshot, highestStamp);
            case PART -> throw new IllegalArgumentException("a part means nothing alone");
            case END -> end();
        }
    }

    private void beginJoin(ByteReader in) {
        ClockMap theirs = ClockMap.readFrom(in);
        // A record that the pages lack is taken to be deleted, so where they start must be the source's own word.
        byte[] fromKey = in.sized();
        MalformedException.unless(
                pagesTaken == 0 && joiner == null && new CausalContext(lineage, clocks.claimed()).covers(theirs),
                "a reclaimed map is out of place");
        if (!new CausalContext(lineage, tables.held()).covers(theirs)) {
            reclaimed = theirs;
            // An empty store has no value that could have been removed.
            var whole = new SnapshotJoiner.Snapshot(snapshot, theirs, fromKey, this::allRowsOf);
            joiner = tables.held().isEmpty() ? null : new SnapshotJoiner(whole, tables, jobs, store);
        }
    }

    private void addPage(Kind kind, byte[] page) {
        if (joiner != null) {
            joiner.addPage(page, kind == Kind.MORE_OF_A_ROW);
            return;
        }
        // One file cannot hold a key twice. Two files can, and the merge operator puts the row together again.
        if (kind == Kind.MORE_OF_A_ROW) {
            long place = pagesTaken;
            incomplete.add(takePages(), (packed, until) -> writeFile(place, packed, until));
        } else if (pagesBytes >= FILE_PAYLOAD_BYTES || !incomplete.isEmpty()) {
            startFiles(null);
        }
        pages.add(page);
        pagesTaken++;
        pagesBytes += page.length;
    }

    private void start(ByteReader in) {
        highestStamp = in.fixedLong();
        MalformedException.unless(Stamps.isLegal(highestStamp), "illegal stamp");
        MalformedException.unless(ClockMap.readFrom(in).equals(map), "the chunks are another snapshot's");
        started = true;
    }

    private void end() {
        MalformedException.unless(
                IntStream.range(0, map.size()).allMatch(i -> lineage.knows(map.clock(i))), "a clock is unknown");
        requireReachableStamp();
        MalformedException.unless(shards.isEmpty(), "a shard is unfinished");
        if (joiner != null) {
            joiner.end();
        }
        startFiles(null);
        ended = true;
    }

    /** Only once the snapshot's clocks have come, since its writes cannot be counted without them. */
    private void requireReachableStamp() {
        if (Stamps.isReserved(highestStamp)) {
            long writes = new CausalContext(lineage, ClockMap.EMPTY).countMissing(clocks.claimed());
            MalformedException.unless(Stamps.isReachable(highestStamp, writes), "illegal stamp");
        }
    }

    private RowCursor allRowsOf(byte[] page) {
        return rowsOf(
                List.of(page),
                new PageContext(new CausalContext(lineage, clocks.claimed()), highestStamp, tables.watch()));
    }

    private RowCursor rowsOf(List<byte[]> packed, PageContext context) {
        return new CheckedRows(packed.stream()
                .map(page -> new PageReader(page, heads, context))
                .iterator());
    }
}
