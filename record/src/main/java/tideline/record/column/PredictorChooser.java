package tideline.record.column;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tideline.record.column.Predictor.Anchor;
import tideline.record.column.Predictor.Rule;

/** Tries each kind of {@link Predictor} on a sample of a column. */
final class PredictorChooser {
    private final long[] values;
    private final int[] rows;
    private final RowOrigins origins;

    /** The places sampled, in order, and for each that of its writer's previous number, or else 0. */
    private final int[] places;

    private final int[] writersPrevious;
    private final long[] errors;
    private @Nullable Rule best;
    private int fewestBits;

    private PredictorChooser(long[] values, int[] rows, RowOrigins origins) {
        this.values = values;
        this.rows = rows;
        this.origins = origins;
        this.places = new int[Math.clamp(values.length / 64, 7, 127)];
        this.writersPrevious = new int[places.length];
        this.errors = new long[places.length];
        for (int sample = 0; sample < places.length; sample++) {
            // One in each stretch, but not at an even stride, which could fall in step with clients' batches.
            long within = Integer.toUnsignedLong((sample + 1) * 0x9E3779B9);
            places[sample] = 1 + (int) ((((long) sample << 32 | within) / places.length * (values.length - 1)) >>> 32);
        }
    }

    /** Null if the numbers are best packed as they are. */
    static @Nullable Rule bestFor(long[] values, int[] rows, RowOrigins origins) {
        return new PredictorChooser(values, rows, origins).run();
    }

    private @Nullable Rule run() {
        long least = values[0];
        for (long value : values) {
            least = Math.min(least, value);
        }
        for (int place : places) {
            fewestBits += BitWriter.widthOf(values[place] - least);
        }
        if (fewestBits <= margin()) {
            return null;
        }
        attempt(Anchor.NONE, false, 0);
        attempt(Anchor.PREVIOUS, false, 0);
        boolean timed = origins.times().length > 0;
        if (timed) {
            attempt(Anchor.NONE, true, 0);
        }
        if (origins.writers() > 1 && fewestBits > margin()) {
            findWritersPrevious();
            attempt(Anchor.WRITER, false, 0);
            attempt(Anchor.WRITER, timed, timed ? 0 : pace());
        }
        return best;
    }

    /** A forecast has to save half a bit a number over a simpler one, or the sample's noise would choose. */
    private int margin() {
        return places.length / 2;
    }

    private void attempt(Anchor anchor, boolean timed, long pace) {
        Rule trendOnly = new Rule(anchor, timed, pace, 0, 0);
        for (int sample = 0; sample < places.length; sample++) {
            int earlier = switch (anchor) {
                case NONE -> 0;
                case PREVIOUS -> places[sample] - 1;
                case WRITER -> writersPrevious[sample];
            };
            errors[sample] = level(places[sample], trendOnly) - level(earlier, trendOnly);
        }
        Arrays.sort(errors);
        long median = errors[errors.length / 2];
        int bits = 0;
        for (long error : errors) {
            bits += BitWriter.widthOf(NumberSeries.zigzag(error - median));
        }
        if (bits < fewestBits - margin()) {
            fewestBits = bits;
            long first = level(0, trendOnly);
            best = new Rule(anchor, timed, pace, anchor == Anchor.PREVIOUS ? first - median : first, median);
        }
    }

    private long level(int place, Rule rule) {
        return values[place] - rule.trend(rows[place], origins);
    }

    private void findWritersPrevious() {
        int[] lastPlaces = new int[origins.slotsFor(values.length)];
        for (int sample = 0, place = 0; sample < places.length; sample++) {
            for (; place < places[sample]; place++) {
                lastPlaces[origins.slotOf(rows[place], lastPlaces.length)] = place;
            }
            writersPrevious[sample] = lastPlaces[origins.slotOf(rows[place], lastPlaces.length)];
        }
    }

    private long pace() {
        double rise = 0;
        double run = 0;
        for (int sample = 0; sample < places.length; sample++) {
            rise += (double) (values[places[sample]] - values[writersPrevious[sample]]);
            run += rows[places[sample]] - rows[writersPrevious[sample]];
        }
        return (long) (rise / run * (1 << Predictor.PACE_FRACTION_BITS));
    }
}
