package tideline.record.merge;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.record.block.ColumnWriter;
import tideline.record.block.Longs;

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
    private final Mentions mentions = new Mentions();
    private final TagColumns[] tags;
    private final Longs keys = new Longs(0);
    private final Longs entryCounts = new Longs(0);
    private final Longs shapeNumbers = new Longs(0);
    private final Map<EntryShape, Group> groups = new LinkedHashMap<>();

    /** Indexed by the size of the names, which tells most shapes apart without reading them. */
    private final @Nullable Group[] lastGroups = new Group[128];

    private final ValueColumns values = new ValueColumns();
    private final RemovalChains removals = new RemovalChains();
    private final ByteWriter fields = new ByteWriter();
    private long sizeBytes;

    /** @param text a buffer to overwrite, which is free again once the page is packed */
    public PageWriter(Heads heads, ByteWriter text) {
        this.text = text;
        this.clocks = new PageClocks(heads);
        this.tags = TagColumns.forEachPart(clocks, mentions);
        text.clear();
    }

    public void add(byte[] key, int keyOffset, int keySize, byte[] state, int stateOffset, int stateSize) {
        keys.add(ColumnWriter.slice(text.size(), keySize));
        text.raw(key, keyOffset, keySize);
        mentions.startRow();
        EntryScanner entry = new EntryScanner(state, stateOffset, stateSize);
        int count = 0;
        for (boolean more = entry.next(); more; count++) {
            more = entry.isRemoval() ? addRemovals(entry) : addVersion(entry);
        }
        removals.drainTo(this::putRemoval);
        entryCounts.add(count);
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
            out.texts(keys.toArray());
            out.numbers(entryCounts.toArray());
            out.plain().list(groups.keySet(), EntryShape::writeTo);
            out.numbers(shapeNumbers.toArray());
            Arrays.stream(tags).forEach(part -> part.writeTo(out));
            values.writeTo(out, clocks.size());
        });
    }

    /** Steps past the version, and returns whether an entry follows. */
    private boolean addVersion(EntryScanner version) {
        int clock = clocks.numberOf(version.clock);
        tags[version.kind].putStamped(clock, version.tick, version.stamp);
        Group group = groupOf(version.kind, version.bytes, version.namesFrom, version.valuesFrom);
        shapeNumbers.add(group.number());
        int valuesFrom = text.size();
        text.raw(version.bytes, version.valuesFrom, version.end - version.valuesFrom);
        values.add(
                clock,
                version.stamp,
                group.columns(),
                new ByteReader(text.buffer(), valuesFrom, text.size() - valuesFrom));
        return version.next();
    }

    /** Steps past all the removals that differ from this one only in their field. */
    private boolean addRemovals(EntryScanner removal) {
        long clock = removal.clock;
        long tick = removal.tick;
        long removerClock = removal.removerClock;
        long removerTick = removal.removerTick;

        fields.clear();
        boolean more;
        do {
            fields.raw(removal.bytes, removal.namesFrom, removal.end - removal.namesFrom);
            more = removal.next();
        } while (more
                && removal.isRemoval()
                && removal.clock == clock
                && removal.tick == tick
                && removal.removerClock == removerClock
                && removal.removerTick == removerTick);
        int shape = groupOf(Removal.KIND, fields.buffer(), 0, fields.size()).number();
        removals.add(new RemovalChains.Link(
                clocks.numberOf(clock), tick, clocks.numberOf(removerClock), removerTick, shape));
        return more;
    }

    private void putRemoval(RemovalChains.Link removal) {
        shapeNumbers.add(removal.shape);
        tags[TagColumns.REMOVERS].put(removal.removerClock, removal.removerTick);
        tags[Removal.KIND].put(removal.clock, removal.tick);
    }

    private Group groupOf(int kind, byte[] bytes, int namesFrom, int namesTo) {
        int slot = (4 * (namesTo - namesFrom) + kind) % lastGroups.length;
        Group group = lastGroups[slot];
        if (group == null || !group.shape().is(kind, bytes, namesFrom, namesTo)) {
            byte[] names = Arrays.copyOfRange(bytes, namesFrom, namesTo);
            group = groups.computeIfAbsent(
                    new EntryShape(kind, new Slice(names, 0, names.length)),
                    shape -> new Group(groups.size(), shape, values.columnsOf(shape)));
            lastGroups[slot] = group;
        }
        return group;
    }
}
