package tideline.record.page;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.record.column.ColumnWriter;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Tombstone;

/**
 * Packs some records' keys and entries, as a snapshot carries them. A page is columns: the {@link PageClocks}, the keys,
 * how many entries each has, the {@link EntryShape}s and which one each entry has, the {@link TagColumns}, and the {@link ValueColumns}.
 */
public final class PageWriter {
    /** The least that a row or a column counts for, so that a page of many small ones still takes little memory. */
    private static final int LEAST_BYTES = 128;

    private record Group(int number, EntryShape shape, List<ValueColumns.Column> columns) {}

    private final ByteWriter text;
    private final PageClocks clocks;
    private final RecentTags recentTags = new RecentTags();
    private final TagColumns[] tags;
    private final LongArrayList keys = new LongArrayList();
    private final LongArrayList entryCounts = new LongArrayList();
    private final LongArrayList shapeNumbers = new LongArrayList();
    private final Map<EntryShape, Group> groups = new LinkedHashMap<>();

    /** Indexed by the size of the names, which tells most shapes apart without reading them. */
    private final @Nullable Group[] lastGroups = new Group[128];

    private final ValueColumns values = new ValueColumns();
    private final TombstoneChains tombstones = new TombstoneChains();
    private final ByteWriter fields = new ByteWriter();
    private long sizeBytes;

    /** @param text a buffer to overwrite, which is free again once the page is packed */
    public PageWriter(NumberedHeads heads, ByteWriter text) {
        this.text = text;
        this.clocks = new PageClocks(heads);
        this.tags = TagColumns.forEachPart(clocks, recentTags);
        text.clear();
    }

    public void add(byte[] key, int keyOffset, int keySize, byte[] state, int stateOffset, int stateSize) {
        keys.addLong(ColumnWriter.slice(text.size(), keySize));
        text.raw(key, keyOffset, keySize);
        recentTags.startRow();
        EntryScanner entry = new EntryScanner(state, stateOffset, stateSize);
        int count = 0;
        for (boolean more = entry.next(); more; count++) {
            more = entry.isTombstone() ? addTombstones(entry) : addVersion(entry);
        }
        tombstones.drainTo(this::putTombstone);
        entryCounts.addLong(count);
        sizeBytes += Math.max(keySize + stateSize, LEAST_BYTES);
    }

    /** Roughly, of all that was added. */
    public long sizeBytes() {
        return sizeBytes + (long) LEAST_BYTES * values.size();
    }

    public byte[] pack() {
        text.raw(new byte[ColumnWriter.SLACK]);
        return ColumnWriter.pack(text.buffer(), out -> {
            clocks.writeTo(out.plain());
            int rows = keys.size();
            out.plain().varLong(rows);
            out.origins(1, new int[rows], new long[0]);
            out.texts(keys.toLongArray());
            out.numbers(entryCounts.toLongArray());
            out.plain().list(groups.keySet(), EntryShape::writeTo);
            out.numbers(shapeNumbers.toLongArray());
            Arrays.stream(tags).forEach(part -> part.writeTo(out));
            values.writeTo(out, clocks.size());
        });
    }

    /** Steps past the version, and returns whether an entry follows. */
    private boolean addVersion(EntryScanner version) {
        int clock = clocks.numberOf(version.clock);
        tags[TagColumns.partOf(version.kind)].putStamped(clock, version.tick, version.stamp);
        int storedKind = version.hasAuthor() ? version.kind | RecordVersion.HAS_AUTHOR : version.kind;
        Group group = groupOf(storedKind, 0, version.bytes, version.namesFrom, version.valuesFrom);
        shapeNumbers.addLong(group.number());
        int valuesFrom = text.size();
        text.raw(version.bytes, version.authorFrom, version.namesFrom - version.authorFrom);
        text.raw(version.bytes, version.valuesFrom, version.end - version.valuesFrom);
        values.add(
                clock,
                version.stamp,
                group.columns(),
                new ByteReader(text.buffer(), valuesFrom, text.size() - valuesFrom));
        return version.next();
    }

    /** Steps past all the tombstones that differ from this one only in their field. */
    private boolean addTombstones(EntryScanner tombstone) {
        int kind = tombstone.kind;
        long afterTick = tombstone.afterTick;
        long clock = tombstone.clock;
        long tick = tombstone.tick;
        long removerClock = tombstone.removerClock;
        long removerTick = tombstone.removerTick;

        fields.clear();
        boolean more;
        do {
            fields.raw(tombstone.bytes, tombstone.namesFrom, tombstone.end - tombstone.namesFrom);
            more = tombstone.next();
        } while (more
                && tombstone.isTombstone()
                && tombstone.clock == clock
                && tombstone.tick == tick
                && tombstone.afterTick == afterTick
                && tombstone.removerClock == removerClock
                && tombstone.removerTick == removerTick);
        int shape = groupOf(kind, afterTick, fields.buffer(), 0, fields.size()).number();
        tombstones.add(new TombstoneChains.Link(
                clocks.numberOf(clock), tick, clocks.numberOf(removerClock), removerTick, shape));
        return more;
    }

    private void putTombstone(TombstoneChains.Link tombstone) {
        shapeNumbers.addLong(tombstone.shape);
        tags[TagColumns.REMOVERS].put(tombstone.removerClock, tombstone.removerTick);
        tags[Tombstone.KIND].put(tombstone.clock, tombstone.tick);
    }

    private Group groupOf(int kind, long afterTick, byte[] bytes, int namesFrom, int namesTo) {
        int slot = (4 * (namesTo - namesFrom) + kind) % lastGroups.length;
        Group group = lastGroups[slot];
        if (group == null || !group.shape().is(kind, afterTick, bytes, namesFrom, namesTo)) {
            byte[] names = Arrays.copyOfRange(bytes, namesFrom, namesTo);
            group = groups.computeIfAbsent(
                    new EntryShape(kind, afterTick, new EntrySlice(names, 0, names.length)),
                    shape -> new Group(groups.size(), shape, values.columnsOf(shape)));
            lastGroups[slot] = group;
        }
        return group;
    }
}
