package tideline.record.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tideline.clock.ByteWriter;
import tideline.clock.LongTable;
import tideline.clock.MalformedException;
import tideline.clock.Spans;
import tideline.clock.Tag;
import tideline.record.Replaced;

/**
 * What each row replaces: a count for each row, shape by shape, then a scope, a clock and a tick for each entry.
 *
 * <p>A clock is its place in the spans, or among the <i>outsiders</i> that follow them, which have no write in this
 * block. A tick is counted back from that clock's latest write at that point, since what is replaced is often recent.
 */
final class ReplacedColumns {
    private record Scope(List<String> fields, boolean presence) {}

    private static final Replaced[] NONE = {};

    private final Spans spans;
    private final int[] spanOfRow;
    private final int[][] rowsOfShape;

    ReplacedColumns(Spans spans, int[] spanOfRow, int[][] rowsOfShape) {
        this.spans = spans;
        this.spanOfRow = spanOfRow;
        this.rowsOfShape = rowsOfShape;
    }

    /** @param clockNumbers for each clock of the spans, one more than its place; outsiders are added to it */
    void write(Batch batch, LongTable clockNumbers, Packer packer, ByteWriter literals) {
        long[] counts = new long[batch.size()];
        long[] latestTicks = ticksBefore();
        Map<Scope, Integer> scopes = new LinkedHashMap<>();
        Longs outsiders = new Longs(0);
        Longs scopeColumn = new Longs(0);
        Longs clockColumn = new Longs(0);
        Longs tickColumn = new Longs(0);
        for (int row = 0; row < batch.size(); row++) {
            latestTicks[spanOfRow[row]]++;
            List<Replaced> replaced = batch.replaced(row);
            counts[row] = replaced.size();
            for (int i = 0; i < counts[row]; i++) {
                Replaced entry = replaced.get(i);
                int clock = placeOf(entry.tag().clock(), clockNumbers, outsiders);
                long tick = entry.tag().tick();
                scopeColumn.add(
                        scopes.computeIfAbsent(new Scope(entry.fields(), entry.presence()), _ -> scopes.size()));
                clockColumn.add(clock);
                tickColumn.add(clock < spans.size() ? Series.zigzag(latestTicks[clock] - tick) : tick);
            }
        }
        packer.out.varLong(scopes.size());
        if (!scopes.isEmpty()) {
            scopes.keySet().forEach(scope -> Names.write(scope.fields(), literals.bool(scope.presence())));
            for (int[] rows : rowsOfShape) {
                packer.numbers(Groups.pick(counts, rows));
            }
            packer.out.varLong(outsiders.size());
            Arrays.stream(outsiders.toArray()).forEach(packer.out::fixedLong);
            packer.numbers(scopeColumn.toArray());
            packer.numbers(clockColumn.toArray());
            packer.numbers(tickColumn.toArray());
        }
    }

    List<List<Replaced>> read(Unpacker unpacker, Names names, int maxEntries) {
        Scope[] scopes = new Scope[(int) unpacker.in.upTo(maxEntries)];
        if (scopes.length == 0) {
            return Collections.nCopies(spanOfRow.length, List.of());
        }
        for (int i = 0; i < scopes.length; i++) {
            boolean presence = names.in.bool();
            scopes[i] = new Scope(names.read(), presence);
        }
        int[] counts = readCounts(unpacker, maxEntries);
        long[] outsiders = new long[unpacker.in.count(Long.BYTES)];
        Arrays.setAll(outsiders, _ -> unpacker.in.fixedLong());
        int total = Arrays.stream(counts).sum();
        int[] scopeColumn = unpacker.below(scopes.length, total);
        int[] clockColumn = unpacker.below(spans.size() + outsiders.length, total);
        long[] tickColumn = unpacker.numbers(total);
        long[] latestTicks = ticksBefore();
        List<List<Replaced>> replaced = new ArrayList<>(counts.length);
        for (int row = 0, next = 0; row < counts.length; row++) {
            latestTicks[spanOfRow[row]]++;
            Replaced[] entries = counts[row] == 0 ? NONE : new Replaced[counts[row]];
            for (int i = 0; i < entries.length; i++, next++) {
                int clock = clockColumn[next];
                Tag tag = clock < spans.size()
                        ? new Tag(spans.clock(clock), latestTicks[clock] - Series.unzigzag(tickColumn[next]))
                        : new Tag(outsiders[clock - spans.size()], tickColumn[next]);
                Scope scope = scopes[scopeColumn[next]];
                entries[i] = new Replaced(tag, scope.fields(), scope.presence());
            }
            replaced.add(List.of(entries));
        }
        return replaced;
    }

    private int[] readCounts(Unpacker unpacker, int maxEntries) {
        int[] counts = new int[spanOfRow.length];
        long total = 0;
        for (int[] rows : rowsOfShape) {
            int[] ofShape = unpacker.below(maxEntries + 1, rows.length);
            for (int i = 0; i < rows.length; i++) {
                counts[rows[i]] = ofShape[i];
                total += ofShape[i];
            }
        }
        MalformedException.unless(total <= maxEntries, "replaces more than the block declares");
        return counts;
    }

    private int placeOf(long clock, LongTable clockNumbers, Longs outsiders) {
        if (clockNumbers.get(clock) == 0) {
            outsiders.add(clock);
            clockNumbers.raise(clock, (long) spans.size() + outsiders.size());
        }
        return (int) clockNumbers.get(clock) - 1;
    }

    private long[] ticksBefore() {
        long[] ticks = new long[spans.size()];
        Arrays.setAll(ticks, span -> spans.firstTick(span) - 1);
        return ticks;
    }
}
