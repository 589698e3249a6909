package tideline.record.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.record.block.Block;
import tideline.record.column.ColumnReader;
import tideline.record.column.NumberReader;
import tideline.record.column.TextColumn;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Tombstone;

/**
 * Gives back, one at a time, the rows that a {@link PageWriter} packed. It trusts nothing, and proves that every entry
 * that it gives could have come from a legal write. The keys are left unchecked.
 */
public final class PageReader {
    private static final int HEAP_BYTES_PER_ENTRY = 8;

    private record Group(EntryShape shape, List<EntrySlice> names, List<TextColumn> columns, List<String> partNames) {}

    private final PageContext context;
    private final ColumnReader in;
    private final PageClocks clocks;
    private final TextColumn keys;
    private final int rows;
    private final int entries;
    private final NumberReader entryCounts;
    private final NumberReader groupNumbers;
    private final ValueReader values;
    private final Group[] groups;
    private final RecentTags recentTags = new RecentTags();
    private final TagColumns[] tags;
    private int row;
    private long sizeBytes;

    public PageReader(byte[] packed, NumberedHeads heads, PageContext context) {
        this.context = context;
        in = new ColumnReader(packed, Block.MAX_BYTES, context.buffer());
        try (in) {
            clocks = PageClocks.readFrom(in.plain(), heads);
            rows = (int) in.plain().upTo(ColumnReader.MAX_ROWS);
            in.origins(1);
            keys = in.texts(rows);
            entryCounts = in.numbers(rows);
            entries = countEntries();
            List<EntryShape> shapes = in.plain().list(EntryShape::readFrom);
            groupNumbers = in.numbers(entries);
            tags = TagColumns.forEachPart(clocks, recentTags);
            Arrays.stream(tags).forEach(part -> part.readFrom(in, entries));
            values = new ValueReader(in, shapes, countUses(shapes), clocks.size());
            groups = shapes.stream()
                    .map(shape -> new Group(shape, shape.names().parts(), values.columnsOf(shape), shape.partNames()))
                    .toArray(Group[]::new);
            in.plain().expectEnd();
        }
    }

    /** Roughly what it and its largest row can take of the heap. */
    public long heapBytes() {
        return in.heapBytes() + (long) HEAP_BYTES_PER_ENTRY * (rows + entries);
    }

    public boolean hasNext() {
        return row < rows;
    }

    /** Appends the next row's key and then its entries, if any are wanted, and returns the size of the key. */
    public int next(ByteWriter out) {
        in.forgetTexts();
        recentTags.startRow();
        long key = keys.next(row++);
        out.raw(in.text(), ColumnReader.offset(key), ColumnReader.length(key));
        for (long left = entryCounts.next(); left > 0; left--) {
            Group group = groups[(int) groupNumbers.next()];
            if (group.shape().isTombstone()) {
                appendTombstones(group.names(), group.shape().afterTick(), out);
            } else {
                appendVersion(group.shape(), group.columns(), out);
                if (!group.partNames().isEmpty()) {
                    noteParts(key, group.partNames());
                }
            }
        }
        return ColumnReader.length(key);
    }

    /** This and {@link #countUses} also check their columns, which are not kept unpacked: many pages may be open at once. */
    private int countEntries() {
        NumberReader counts = entryCounts.again();
        long total = 0;
        for (int i = 0; i < rows; i++) {
            total += counts.below(ColumnReader.MAX_ROWS);
        }
        MalformedException.unless(total <= ColumnReader.MAX_ROWS, "a page has too many entries");
        return (int) total;
    }

    private int[] countUses(List<EntryShape> shapes) {
        int[] uses = new int[shapes.size()];
        NumberReader numbers = groupNumbers.again();
        for (int entry = 0; entry < entries; entry++) {
            uses[numbers.below(uses.length)]++;
        }
        for (int number = 0; number < uses.length; number++) {
            EntrySlice names = shapes.get(number).names();
            long tombstonesSize = shapes.get(number).isTombstone()
                    ? (long) Tombstone.LEAST_BYTES * names.parts().size()
                    : 0;
            MalformedException.unless(uses[number] > 0, "a shape is not used");
            count(uses[number] * (names.size() + tombstonesSize));
        }
        return uses;
    }

    /** A row's key is its collection, a zero byte and its id. */
    private void noteParts(long key, List<String> names) {
        String collection =
                new String(in.text(), ColumnReader.offset(key), ColumnReader.length(key), UTF_8).split("\0", 2)[0];
        names.forEach(name -> context.watch().noteName(collection, name));
    }

    private void appendVersion(EntryShape shape, List<TextColumn> columns, ByteWriter out) {
        TagColumns own = tags[TagColumns.partOf(shape.kind() & ~RecordVersion.HAS_AUTHOR)];
        own.takeStamped();
        MalformedException.unless(own.stamp >= 0 && own.stamp <= context.highestStamp(), "illegal stamp");
        int valuesSize = values.next(own.clock, own.stamp, columns);
        count(valuesSize);
        int authors = shape.hasAuthor() ? 1 : 0;
        valuesSize -= shape.hasAuthor() ? values.authorSize() : 0;
        long clock = claimedClock(own);
        if (context.wants(clock, own.tick)) {
            RecordVersion.writeHead(
                    shape.kind(), own.stamp, clock, own.tick, shape.names().size(), valuesSize, out);
            values.writeTo(0, authors, out);
            shape.names().writeTo(out);
            values.writeTo(authors, columns.size(), out);
        }
    }

    /** What a tombstone reaches need not be claimed, since no block is asked that either. */
    private void appendTombstones(List<EntrySlice> fields, long afterTick, ByteWriter out) {
        TagColumns reached = tags[Tombstone.KIND];
        TagColumns remover = tags[TagColumns.REMOVERS];
        remover.take();
        reached.take();
        MalformedException.unless(afterTick == 0 || afterTick < reached.tick, "a span is empty");
        long removerClock = claimedClock(remover);
        if (context.wants(removerClock, remover.tick)) {
            context.watch().note(clocks.id(reached.clock), reached.tick);
            for (EntrySlice field : fields) {
                new Tombstone(clocks.id(reached.clock), reached.tick, removerClock, remover.tick, afterTick, field)
                        .writeTo(out);
            }
        }
    }

    /** The id of the clock that was last taken, provided that the snapshot claims that write. */
    private long claimedClock(TagColumns taken) {
        long id = clocks.id(taken.clock);
        MalformedException.unless(
                taken.tick > 0
                        && (clocks.isBelowHead(taken.clock, taken.tick)
                                || context.claimed().covers(id, taken.tick)),
                "an entry is beyond the snapshot's map");
        return id;
    }

    /** Columns can repeat a thing a million times in a few bytes. */
    private void count(long bytes) {
        sizeBytes += bytes;
        MalformedException.unless(sizeBytes <= Block.MAX_BYTES, "a page is too large");
    }
}
