package tideline.store.snapshot.install;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.record.page.NumberedHeads;
import tideline.record.page.PageContext;
import tideline.record.page.PageReader;
import tideline.store.row.MergedCursor;
import tideline.store.row.RowCursor;

/**
 * Takes the pages of a prepared snapshot, and has other cores merge each shard's into a staged file. The pages were
 * packed at different times, so each names the map that numbers its clocks, and those maps are sent ahead of them.
 */
public final class ShardMerger {
    public static final int MAX_PAGE_MAPS = 64;
    private static final int MAX_WAITING_PAGES = 256;

    /** Pages take about this many times their size once they are open. */
    private static final int EXPANSION = 4;

    /** The bands of one shard hold little that another replaces, and compaction drops that for less than it would cost here. */
    private static final int UNREDUCED_BYTES = 4 << 10;

    private record Page(NumberedHeads heads, int number) {}

    private final Supplier<ClockMap> snapshotMap;
    private final StagedTables tables;
    private final TableJobs jobs;
    private final long mergeBytes;
    private final Map<Long, NumberedHeads> headsByNumber = new HashMap<>();
    private final List<Page> waiting = new ArrayList<>();
    private final List<byte[]> waitingPacked = new ArrayList<>();
    private final IncompletePages earlier;
    private long waitingBytes;
    private int pages;

    /** @param mergeBytes how much of the heap one merge may take */
    ShardMerger(Supplier<ClockMap> snapshotMap, StagedTables tables, TableJobs jobs, long mergeBytes) {
        this.snapshotMap = snapshotMap;
        this.tables = tables;
        this.jobs = jobs;
        this.mergeBytes = mergeBytes;
        this.earlier = new IncompletePages(tables.staging(), jobs);
    }

    public static byte[] pageMapPayload(long number, ClockMap map) {
        ByteWriter out = new ByteWriter().varLong(number);
        map.writeTo(out);
        return out.toBytes();
    }

    public static byte[] pagePayload(long mapNumber, byte[] packed) {
        return new ByteWriter(packed.length + Long.BYTES)
                .varLong(mapNumber)
                .raw(packed)
                .toBytes();
    }

    void addPageMap(byte[] payload) {
        ByteReader in = new ByteReader(payload);
        long number = in.varLong();
        ClockMap map = ClockMap.readFrom(in);
        in.expectEnd();
        // A page's reader takes the word of its map for which writes the snapshot has.
        MalformedException.unless(
                new CausalContext(tables.lineage(), snapshotMap.get()).covers(map),
                "a page's map is beyond the snapshot's");
        MalformedException.unless(
                headsByNumber.put(number, new NumberedHeads(map)) == null && headsByNumber.size() <= MAX_PAGE_MAPS,
                "too many maps");
    }

    void addPage(byte[] payload, long snapshot, long highestStamp) {
        ByteReader in = new ByteReader(payload);
        NumberedHeads heads = headsByNumber.get(in.varLong());
        if (heads == null) {
            throw new MalformedException("a page's map is unknown");
        }
        waiting.add(new Page(heads, pages++));
        waitingPacked.add(in.raw(in.remaining()));
        waitingBytes += payload.length;
        if (EXPANSION * waitingBytes >= mergeBytes || waiting.size() >= MAX_WAITING_PAGES) {
            List<Page> taken = List.copyOf(waiting);
            earlier.add(takePacked(), (packed, _) -> merge(taken, packed, snapshot, highestStamp));
        }
    }

    /** Has the shard's pages merged. Not sooner, since any of its bands may hold a part of any of its rows. */
    void endShard(long snapshot, long highestStamp) {
        List<Page> taken = List.copyOf(waiting);
        List<byte[]> packed = takePacked();
        earlier.write(null);
        jobs.start(() -> merge(taken, packed, snapshot, highestStamp));
    }

    /** The snapshot was cut off, and an unfinished shard is left to the next. */
    void breakOff() {
        earlier.discard();
    }

    boolean isEmpty() {
        return waiting.isEmpty() && earlier.isEmpty();
    }

    private List<byte[]> takePacked() {
        List<byte[]> packed = List.copyOf(waitingPacked);
        waiting.clear();
        waitingPacked.clear();
        waitingBytes = 0;
        return packed;
    }

    /** Pages that do not fit the heap together make several files, and the merge operator finishes the job. */
    private void merge(List<Page> taken, List<byte[]> packed, long snapshot, long highestStamp) {
        PageContext context = tables.contextFor(snapshotMap.get(), highestStamp);
        List<RowCursor> open = new ArrayList<>();
        long heapBytes = 0;
        for (int i = 0; i < taken.size(); i++) {
            Page page = taken.get(i);
            PageReader reader = new PageReader(packed.get(i), page.heads(), context);
            open.add(new CheckedRows(List.of(reader).iterator()));
            heapBytes += reader.heapBytes() + 2L * CheckedRows.BATCH_BYTES;
            if (heapBytes >= mergeBytes || i == taken.size() - 1) {
                // It says which pages, since a restart with another heap divides them differently.
                String name = "%016x-%d-to-%d".formatted(snapshot, page.number() + 1 - open.size(), page.number());
                tables.write(name, () -> new MergedCursor(open, UNREDUCED_BYTES));
                open.clear();
                heapBytes = 0;
            }
        }
    }
}
