package tideline.record.merge;

import java.util.Arrays;
import java.util.List;
import tideline.clock.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.MalformedException;
import tideline.record.block.Block;
import tideline.record.block.ColumnReader;

/**
 * Gives back, one at a time, the rows that a {@link PageWriter} packed. It trusts nothing, and proves that every entry
 * that it gives could have come from a legal write. The keys are left unchecked.
 */
public final class PageReader {
    private record Group(EntryShape shape, List<Slice> names, ValueColumns values) {
        static Group of(EntryShape shape) {
            return new Group(shape, shape.names().parts(), new ValueColumns(shape));
        }
    }

    private final byte[] text;
    private final PageClocks clocks;
    private final long[] keys;
    private final int[] entryCounts;
    private final Group[] groups;
    private final int[] groupNumbers;

    /** For each entry: its tag, and then a version's stamp or a removal's remover. */
    private final long[] heads;

    private int row;
    private int entry;
    private long sizeBytes;

    /**
     * @param claimed the writes of the snapshot's map, which the entries are said to come from
     * @param highestStamp claimed for those writes
     */
    public PageReader(byte[] packed, ClockMap map, Coverage claimed, long highestStamp) {
        try (ColumnReader in = new ColumnReader(packed)) {
            text = in.text();
            clocks = PageClocks.readFrom(in.plain(), map);
            int rows = (int) in.plain().upTo(ColumnReader.MAX_ROWS);
            in.origins(1, new int[rows], new long[rows]);
            keys = in.texts(ValueColumns.upTo(rows));
            entryCounts = in.below(ColumnReader.MAX_ROWS, rows);
            long entries = Arrays.stream(entryCounts).asLongStream().sum();
            MalformedException.unless(entries <= ColumnReader.MAX_ROWS / 2, "a page has too many entries");
            groups = in.plain().list(EntryShape::readFrom).stream()
                    .map(Group::of)
                    .toArray(Group[]::new);
            groupNumbers = in.below(groups.length, (int) entries);
            heads = new long[4 * groupNumbers.length];
            readHeads(in, claimed, highestStamp);
            Arrays.stream(groups).forEach(group -> group.values().readFrom(in, clocks.size()));
            in.plain().expectEnd();
        }
    }

    public boolean hasNext() {
        return row < keys.length;
    }

    /** Appends the next row's key and then its entries, and returns the size of the key. */
    public int next(ByteWriter out) {
        int keySize = ColumnReader.length(keys[row]);
        out.raw(text, ColumnReader.offset(keys[row]), keySize);
        for (int end = entry + entryCounts[row++]; entry < end; entry++) {
            Group group = groups[groupNumbers[entry]];
            if (group.shape().isRemoval()) {
                appendRemovals(group, 4 * entry, out);
            } else {
                appendVersion(group, 4 * entry, out);
            }
        }
        return keySize;
    }

    private void readHeads(ColumnReader in, Coverage claimed, long highestStamp) {
        Mentions mentions = new Mentions();
        TagColumns[] tags = TagColumns.forEachPart(clocks, mentions);
        Arrays.stream(tags).forEach(part -> part.readFrom(in, groupNumbers.length));
        int at = 0;
        for (int count : entryCounts) {
            mentions.startRow();
            for (int end = at + count; at < end; at++) {
                Group group = groups[groupNumbers[at]];
                TagColumns own = tags[group.shape().kind()];
                TagColumns brought = group.shape().isRemoval() ? tags[TagColumns.REMOVERS] : own;
                readHead(group, own, brought, 4 * at);
                // What a removal reaches need not be claimed, since no block is asked that either.
                MalformedException.unless(
                        brought.tick > 0 && claimed.covers(clocks.id(brought.clock), brought.tick),
                        "an entry is beyond the snapshot's map");
                MalformedException.unless(own.stamp >= 0 && own.stamp <= highestStamp, "illegal stamp");
            }
        }
    }

    private void readHead(Group group, TagColumns own, TagColumns removers, int head) {
        count(group.shape().names().size());
        if (group.shape().isRemoval()) {
            own.take();
            removers.take();
            heads[head + 2] = clocks.id(removers.clock);
            heads[head + 3] = removers.tick;
            count((long) Removal.LEAST_BYTES * group.names().size());
        } else {
            own.takeStamped();
            heads[head + 2] = own.stamp;
            group.values().addOrigin(own.clock, own.stamp);
        }
        heads[head] = clocks.id(own.clock);
        heads[head + 1] = own.tick;
    }

    private void appendVersion(Group group, int head, ByteWriter out) {
        Slice names = group.shape().names();
        long valuesSize = group.values().nextSize();
        count(valuesSize);
        Version.writeHead(
                group.shape().kind(),
                heads[head + 2],
                heads[head],
                heads[head + 1],
                names.size(),
                (int) valuesSize,
                out);
        names.writeTo(out);
        group.values().take(text, out);
    }

    private void appendRemovals(Group group, int head, ByteWriter out) {
        for (Slice field : group.names()) {
            new Removal(heads[head], heads[head + 1], heads[head + 2], heads[head + 3], field).writeTo(out);
        }
    }

    /** Columns can repeat a thing a million times in a few bytes. */
    private void count(long bytes) {
        sizeBytes += bytes;
        MalformedException.unless(sizeBytes <= Block.MAX_BYTES, "a page is too large");
    }
}
