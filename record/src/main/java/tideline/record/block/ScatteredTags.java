package tideline.record.block;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Function;
import org.agrona.collections.LongArrayList;
import tideline.base.bytes.MalformedException;
import tideline.clock.Stamps;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;
import tideline.record.column.NumberReader;
import tideline.record.column.NumberSeries;

/**
 * The tags and stamps of rows that are sorted by key, and so come from all over a {@link LogStretch}.
 *
 * <p>A writer that visits ids in order leaves a <i>trail</i> of neighbouring rows, each a few ticks after the last. Those are
 * stored as steps. Any other row gives its clock and its time, and how far its tick is from the one that the time suggests.
 */
final class ScatteredTags {
    /** A row's link says which earlier row it steps from. */
    private static final int ON_THE_TRAIL = 0;

    private static final int AFTER_ITS_CLOCKS_LAST = 1;
    private static final int UNLINKED = 2;

    /** Added to the link of a row that has the key of the row before. */
    private static final int REPEATS_KEY = 3;

    private static final int LONGEST_STEP = 128;
    private static final int MOST_ROWS_BACK = 8;

    /** Differences wrap, so that one stamp from a wrong clock does not widen a whole column. */
    private static final long MILLIS_MASK = Long.MAX_VALUE >>> Stamps.COUNTER_BITS;

    private static final long COUNTER_MASK = (1L << Stamps.COUNTER_BITS) - 1;

    /** In the order in which they are stored. */
    private enum Column {
        LINKS,
        CLOCKS,
        TICK_STEPS,
        MILLIS_STEPS,
        MILLIS_OF_NEW_KEYS,
        MILLIS_WITHIN_KEYS,
        TICK_ERRORS,
        COUNTERS
    }

    private final LogStretch stretch;
    private final BitSet repeats;
    private final int[] spans;
    private final int[] places;
    private final long[] stamps;

    /** For each span, its last row so far, or -1. */
    private final int[] lastRows;

    private int trailEnd = -1;

    private ScatteredTags(LogStretch stretch, BitSet repeats, int[] spans, int[] places, long[] stamps) {
        this.stretch = stretch;
        this.repeats = repeats;
        this.spans = spans;
        this.places = places;
        this.stamps = stamps;
        lastRows = new int[stretch.ranges().size()];
        Arrays.fill(lastRows, -1);
    }

    static void write(DecodedBlock decoded, LogStretch stretch, BitSet repeats, BitPacker packer) {
        var coder =
                new ScatteredTags(stretch, repeats, decoded.tags.spanOfRow, decoded.tags.placeInSpan, decoded.stamps);
        LongArrayList[] columns = new LongArrayList[Column.values().length];
        Arrays.setAll(columns, _ -> new LongArrayList());
        for (int row = 0; row < decoded.size(); row++) {
            coder.write(row, column -> columns[column.ordinal()]);
        }
        for (LongArrayList column : columns) {
            packer.out.varLong(column.size());
            packer.numbers(column.toLongArray());
        }
    }

    /** Fills {@code repeats} and {@code stamps}. */
    static RowTags read(BitUnpacker unpacker, LogStretch stretch, BitSet repeats, long[] stamps) {
        int rows = stamps.length;
        var coder = new ScatteredTags(stretch, repeats, new int[rows], new int[rows], stamps);
        NumberReader[] columns = new NumberReader[Column.values().length];
        Arrays.setAll(columns, _ -> unpacker.numbers((int) unpacker.in.upTo(rows)));
        for (int row = 0; row < rows; row++) {
            coder.read(row, column -> columns[column.ordinal()]);
        }
        return new RowTags(stretch.ranges(), coder.spans, coder.places);
    }

    private void write(int row, Function<Column, LongArrayList> out) {
        int link = linkOf(row);
        int from = linkedRow(row, link);
        out.apply(Column.LINKS).addLong((long) link + (repeats.get(row) ? REPEATS_KEY : 0));
        if (link != ON_THE_TRAIL) {
            out.apply(Column.CLOCKS).addLong(stretch.rankOfSpan[spans[row]]);
        }
        out.apply(millisColumn(row, from)).addLong((millis(row) - earlierMillis(row, from)) & MILLIS_MASK);
        if (from < 0) {
            out.apply(Column.TICK_ERRORS)
                    .addLong(NumberSeries.zigzag(places[row] - likelyPlace(spans[row], millis(row))));
        } else {
            out.apply(Column.TICK_STEPS).addLong((long) places[row] - places[from]);
        }
        out.apply(Column.COUNTERS).addLong((stamps[row] - likelyCounter(row, from, millis(row))) & COUNTER_MASK);
        pass(row, link);
    }

    private void read(int row, Function<Column, NumberReader> in) {
        int code = in.apply(Column.LINKS).below(row == 0 ? REPEATS_KEY : 2 * REPEATS_KEY);
        int link = code % REPEATS_KEY;
        repeats.set(row, code >= REPEATS_KEY);
        spans[row] = link == ON_THE_TRAIL && trailEnd >= 0
                ? spans[trailEnd]
                : stretch.spanOfRank[in.apply(Column.CLOCKS).below(lastRows.length)];
        int from = linkedRow(row, link);
        MalformedException.unless(from >= 0 || link == UNLINKED, "a row follows none");
        long millis =
                (earlierMillis(row, from) + in.apply(millisColumn(row, from)).next()) & MILLIS_MASK;
        long place = from < 0
                ? likelyPlace(spans[row], millis)
                        + NumberSeries.unzigzag(in.apply(Column.TICK_ERRORS).next())
                : places[from] + in.apply(Column.TICK_STEPS).next();
        places[row] = NumberReader.below(stretch.lengthOf(spans[row]), place);
        long counter =
                (likelyCounter(row, from, millis) + in.apply(Column.COUNTERS).next()) & COUNTER_MASK;
        stamps[row] = millis << Stamps.COUNTER_BITS | counter;
        MalformedException.unless(stamps[row] <= stretch.highestStamp(), "illegal stamp");
        pass(row, link);
    }

    private int linkOf(int row) {
        int last = lastRows[spans[row]];
        if (isStep(trailEnd, row)) {
            return ON_THE_TRAIL;
        }
        return !repeats.get(row) && row - last <= MOST_ROWS_BACK && isStep(last, row)
                ? AFTER_ITS_CLOCKS_LAST
                : UNLINKED;
    }

    private boolean isStep(int from, int to) {
        return from >= 0
                && spans[from] == spans[to]
                && places[to] > places[from]
                && places[to] - places[from] <= LONGEST_STEP;
    }

    /** Negative if there is none. */
    private int linkedRow(int row, int link) {
        return switch (link) {
            case ON_THE_TRAIL -> trailEnd;
            case AFTER_ITS_CLOCKS_LAST -> lastRows[spans[row]];
            default -> -1;
        };
    }

    private Column millisColumn(int row, int from) {
        if (from >= 0) {
            return Column.MILLIS_STEPS;
        }
        return repeats.get(row) ? Column.MILLIS_WITHIN_KEYS : Column.MILLIS_OF_NEW_KEYS;
    }

    private long earlierMillis(int row, int from) {
        if (from >= 0) {
            return millis(from);
        }
        return repeats.get(row) ? millis(row - 1) : stretch.period().wellBeforeMillis();
    }

    /** Supposes that the clock wrote at an even pace, from the nearest point that is known. */
    private long likelyPlace(int span, long millis) {
        LogStretch.Period period = stretch.period();
        int last = lastRows[span];
        long sinceStart = millis - period.startMillis();
        boolean isLastNearer =
                last >= 0 && Math.abs(millis - millis(last)) < Math.min(sinceStart, period.lengthMillis() - sinceStart);
        long elapsed = isLastNearer ? millis - millis(last) : sinceStart;
        long place = (isLastNearer ? places[last] : 0) + elapsed * stretch.lengthOf(span) / period.lengthMillis();
        return Math.clamp(place, 0, stretch.lengthOf(span) - 1);
    }

    /** The writes of a batch share a millisecond, and count up within it. */
    private long likelyCounter(int row, int from, long millis) {
        return from >= 0 && millis == millis(from) ? stamps[from] + places[row] - places[from] : 0;
    }

    private long millis(int row) {
        return Stamps.millis(stamps[row]);
    }

    private void pass(int row, int link) {
        lastRows[spans[row]] = row;
        trailEnd = link == UNLINKED ? trailEnd : row;
    }
}
