package tideline.record.block;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongArrayList;
import tideline.base.bytes.MalformedException;
import tideline.clock.LongTable;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.record.Replaced;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;
import tideline.record.column.NumberReader;
import tideline.record.column.NumberSeries;

/**
 * What each row replaces: a count for each row, shape by shape, then a scope, a clock and a tick for each entry.
 *
 * <p>A clock is its place in the spans, or among the <i>outsiders</i> that follow them, which have no write in this
 * block. A tick is counted back from that clock's latest write at that point, since what is replaced is often recent.
 *
 * <p>If any entry has an after tick, a marker comes first, and a last column has the length of each span, or 0.
 */
final class ReplacedColumns {
    /** No count can be as high, so a release without spans refuses the block, and does not misread it. */
    private static final long HAS_SPANS = 1L << 31;

    private record Scope(List<String> fields, boolean presence) {}

    private final RowTags tags;
    private final TickRanges ranges;
    private final int[] spanOfRow;
    private final BlockLayout layout;

    ReplacedColumns(RowTags tags, BlockLayout layout) {
        this.tags = tags;
        this.ranges = tags.ranges;
        this.spanOfRow = tags.spanOfRow;
        this.layout = layout;
    }

    void write(ReplacedLists replacements, BitPacker packer, FieldNameLists.Writer names) {
        Replaced[] entries = replacements.entries();
        Map<Scope, Integer> scopes = new LinkedHashMap<>();
        long[] scopeColumn = new long[entries.length];
        for (int i = 0; i < entries.length; i++) {
            Scope scope = new Scope(entries[i].fields(), entries[i].presence());
            scopeColumn[i] = scopes.computeIfAbsent(scope, _ -> scopes.size());
        }
        boolean hasSpans = Arrays.stream(entries).anyMatch(entry -> entry.afterTick() > 0);
        if (hasSpans) {
            packer.out.varLong(HAS_SPANS);
        }
        packer.out.varLong(scopes.size());
        if (scopes.isEmpty()) {
            return;
        }
        for (Scope scope : scopes.keySet()) {
            names.out.bool(scope.presence());
            names.write(scope.fields());
        }
        writeCounts(replacements, packer);
        packer.numbers(scopeColumn);
        writeTags(replacements, packer);
        if (hasSpans) {
            packer.numbers(Arrays.stream(entries)
                    .mapToLong(entry -> entry.afterTick() == 0 ? 0 : entry.tag().tick() - entry.afterTick())
                    .toArray());
        }
    }

    ReplacedLists read(BitUnpacker unpacker, FieldNameLists names, int maxEntries) {
        long first = unpacker.in.upTo(HAS_SPANS);
        boolean hasSpans = first == HAS_SPANS;
        MalformedException.unless(hasSpans || first <= maxEntries, "too many scopes");
        Scope[] scopes = new Scope[(int) (hasSpans ? unpacker.in.upTo(maxEntries) : first)];
        if (scopes.length == 0) {
            return new ReplacedLists(new int[spanOfRow.length + 1], new Replaced[0]);
        }
        for (int i = 0; i < scopes.length; i++) {
            boolean presence = names.in.bool();
            scopes[i] = new Scope(names.readList(), presence);
        }
        int[] firsts = readFirsts(unpacker, maxEntries);
        Replaced[] entries = readEntries(firsts, scopes, unpacker);
        if (hasSpans) {
            readSpans(entries, unpacker.numbers(entries.length));
        }
        return new ReplacedLists(firsts, entries);
    }

    private static void readSpans(Replaced[] entries, NumberReader lengths) {
        for (int i = 0; i < entries.length; i++) {
            Replaced entry = entries[i];
            long length = lengths.next();
            if (length != 0) {
                entries[i] = ReplacedLists.checked(new Replaced(
                        entry.tag(),
                        entry.fields(),
                        entry.presence(),
                        entry.tag().tick() - length));
            }
        }
    }

    private void writeCounts(ReplacedLists replacements, BitPacker packer) {
        long[][] counts = new long[layout.rowsOfShape.length][];
        Arrays.setAll(counts, shape -> new long[layout.rowsOfShape[shape]]);
        int[] sizes = new int[counts.length];
        for (int row = 0; row < spanOfRow.length; row++) {
            int shape = layout.shapeOfRow[row];
            counts[shape][sizes[shape]++] = replacements.count(row);
        }
        for (long[] column : counts) {
            packer.numbers(column);
        }
    }

    private void writeTags(ReplacedLists replacements, BitPacker packer) {
        LongTable clockNumbers = new LongTable(ranges.size());
        for (int span = 0; span < ranges.size(); span++) {
            clockNumbers.raise(ranges.clock(span), span + 1L);
        }
        LongArrayList outsiders = new LongArrayList();
        long[] clocks = new long[replacements.entries().length];
        long[] ticks = new long[clocks.length];
        long[] latestTicks = ticksBefore();
        for (int row = 0, i = 0; i < clocks.length; row++) {
            latestTicks[spanOfRow[row]] = tags.tick(row);
            for (; i < replacements.firsts()[row + 1]; i++) {
                Tag tag = replacements.entries()[i].tag();
                int clock = placeOf(tag.clock(), clockNumbers, outsiders);
                clocks[i] = clock;
                ticks[i] = clock < ranges.size() ? NumberSeries.zigzag(latestTicks[clock] - tag.tick()) : tag.tick();
            }
        }
        packer.out.varLong(outsiders.size());
        Arrays.stream(outsiders.toLongArray()).forEach(packer.out::fixedLong);
        packer.numbers(clocks);
        packer.numbers(ticks);
    }

    private Replaced[] readEntries(int[] firsts, Scope[] scopes, BitUnpacker unpacker) {
        Replaced[] entries = new Replaced[firsts[spanOfRow.length]];
        NumberReader scopeColumn = unpacker.numbers(entries.length);
        long[] outsiders = new long[unpacker.in.count(Long.BYTES)];
        Arrays.setAll(outsiders, _ -> unpacker.in.fixedLong());
        NumberReader clocks = unpacker.numbers(entries.length);
        NumberReader ticks = unpacker.numbers(entries.length);
        long[] latestTicks = ticksBefore();
        for (int row = 0, i = 0; i < entries.length; i++) {
            for (; firsts[row] <= i; row++) {
                latestTicks[spanOfRow[row]] = tags.tick(row);
            }
            int clock = clocks.below(ranges.size() + outsiders.length);
            Tag tag = clock < ranges.size()
                    ? new Tag(ranges.clock(clock), latestTicks[clock] - NumberSeries.unzigzag(ticks.next()))
                    : new Tag(outsiders[clock - ranges.size()], ticks.next());
            Scope scope = scopes[scopeColumn.below(scopes.length)];
            entries[i] = ReplacedLists.checked(new Replaced(tag, scope.fields(), scope.presence()));
        }
        return entries;
    }

    private int[] readFirsts(BitUnpacker unpacker, int maxEntries) {
        NumberReader[] counts = new NumberReader[layout.rowsOfShape.length];
        Arrays.setAll(counts, shape -> unpacker.numbers(layout.rowsOfShape[shape]));
        int[] firsts = new int[spanOfRow.length + 1];
        for (int row = 0; row < spanOfRow.length; row++) {
            firsts[row + 1] = firsts[row] + counts[layout.shapeOfRow[row]].below(maxEntries - firsts[row] + 1);
        }
        return firsts;
    }

    private int placeOf(long clock, LongTable clockNumbers, LongArrayList outsiders) {
        if (clockNumbers.get(clock) == 0) {
            outsiders.addLong(clock);
            clockNumbers.raise(clock, (long) ranges.size() + outsiders.size());
        }
        return (int) clockNumbers.get(clock) - 1;
    }

    private long[] ticksBefore() {
        long[] ticks = new long[ranges.size()];
        Arrays.setAll(ticks, span -> ranges.firstTick(span) - 1);
        return ticks;
    }
}
