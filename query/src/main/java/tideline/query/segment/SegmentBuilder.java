package tideline.query.segment;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteWriter;
import tideline.clock.LongTable;
import tideline.store.row.KeySorter;

/**
 * Makes segments of rows that come in order of key. For each row, add its entries and then the row itself, after which
 * the segment may end and the numbers of clocks and values start again. For one thread.
 */
public final class SegmentBuilder {
    /** More would sort more slowly, and fewer would give a query more segments to search. */
    private static final int MAX_ROWS = Thresholds.of(1 << 18, 24);

    private static final int MAX_ENTRIES = 1 << 20;

    private static final int GATHERED_ENTRIES = 256;

    /** What sorting an entry takes, besides its key. */
    private static final int SORT_BYTES = 14;

    private final int dictionaryCount;
    private final long maxHeapBytes;
    private final Consumer<ByteWriter> finished;
    private final ByteWriter segment = new ByteWriter();
    private final ByteWriter places = new ByteWriter();
    private final ByteWriter scratch = new ByteWriter();
    private BlockTableWriter rows = new BlockTableWriter(segment);
    private List<ValueDictionary> dictionaries;
    private LongTable clockNumbers = new LongTable(0);
    private LongStream.Builder clocks = LongStream.builder();
    private int clockCount;
    private int[] placeStarts = new int[16];

    /** For each entry, its row's number and then a byte for its note. */
    private int[] targets = new int[placeStarts.length];

    private int entryCount;

    SegmentBuilder(int dictionaryCount, long maxHeapBytes, Consumer<ByteWriter> finished) {
        this.dictionaryCount = dictionaryCount;
        this.maxHeapBytes = maxHeapBytes;
        this.finished = finished;
        this.dictionaries = newDictionaries();
    }

    public int numberOfClock(long clock) {
        long known = clockNumbers.get(clock);
        if (known == 0) {
            clocks.add(clock);
            known = ++clockCount;
            clockNumbers.raise(clock, known);
        }
        return (int) known - 1;
    }

    public ValueDictionary dictionary(int role) {
        return dictionaries.get(role);
    }

    /**
     * Starts an entry for the next row, whose place is to be written to the result. No place may be the start of
     * another.
     *
     * @param note a byte; zero takes no room
     */
    public ByteWriter startEntry(int note) {
        if (entryCount + 1 == placeStarts.length) {
            placeStarts = Arrays.copyOf(placeStarts, 2 * placeStarts.length);
            targets = Arrays.copyOf(targets, placeStarts.length);
        }
        placeStarts[entryCount] = places.size();
        targets[entryCount++] = rows.size() << Byte.SIZE | note;
        return places;
    }

    public void addRow(byte[] key, int from, int to, ByteWriter value) {
        rows.add(key, from, to, value);
        long heapBytes = segment.size() + 2L * places.size() + (long) SORT_BYTES * entryCount;
        if (rows.size() == MAX_ROWS || entryCount >= MAX_ENTRIES || heapBytes >= maxHeapBytes) {
            finish();
        }
    }

    /** Makes a segment of the rows so far. */
    public void finish() {
        if (rows.size() == 0) {
            return;
        }
        new IndexSegment.Footer(rows.finish(), writeEntries(), clocks.build().toArray(), dictionaries).writeTo(segment);
        finished.accept(segment);
        segment.clear();
        places.clear();
        entryCount = 0;
        rows = new BlockTableWriter(segment);
        dictionaries = newDictionaries();
        clockNumbers = new LongTable(0);
        clocks = LongStream.builder();
        clockCount = 0;
    }

    private BlockTable writeEntries() {
        placeStarts[entryCount] = places.size();
        // It keeps entries with one place in order of row, which is the order of ties in a query's result.
        KeySorter order = new KeySorter(places.buffer(), placeStarts, entryCount);
        var table = new BlockTableWriter(segment);
        ByteWriter note = new ByteWriter(1);
        int[] starts = new int[GATHERED_ENTRIES];
        int[] ends = new int[GATHERED_ENTRIES];
        int[] gathered = new int[GATHERED_ENTRIES];
        for (int first = 0; first < entryCount; first += GATHERED_ENTRIES) {
            int count = Math.min(GATHERED_ENTRIES, entryCount - first);
            // These loops miss the cache at every turn. Being short, they let the processor wait for many misses at
            // once.
            for (int i = 0; i < count; i++) {
                int entry = order.rowAt(first + i);
                starts[i] = placeStarts[entry];
                ends[i] = placeStarts[entry + 1];
                gathered[i] = targets[entry];
            }
            scratch.clear();
            for (int i = 0; i < count; i++) {
                scratch.raw(places.buffer(), starts[i], ends[i] - starts[i]);
                ends[i] = IndexSegment.appendRowNumber(gathered[i] >>> Byte.SIZE, scratch)
                        .size();
            }
            for (int i = 0; i < count; i++) {
                note.clear();
                if ((byte) gathered[i] != 0) {
                    note.oneByte(gathered[i]);
                }
                table.add(scratch.buffer(), i == 0 ? 0 : ends[i - 1], ends[i], note);
            }
        }
        return table.finish();
    }

    private List<ValueDictionary> newDictionaries() {
        return Stream.generate(ValueDictionary::new).limit(dictionaryCount).toList();
    }
}
