package tideline.record.column;

import java.util.Arrays;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;

/**
 * Guesses each number of a {@link NumberSeries} in turn, alike for writer and reader. A guess is a <i>trend</i> that follows
 * from the row, plus how far an earlier number lay above its own trend. Arithmetic wraps, so a wild guess costs bits
 * and never a wrong number.
 */
final class Predictor {
    static final int PACE_FRACTION_BITS = 16;

    /** Which earlier number a guess goes by. */
    enum Anchor {
        /** None, for numbers that keep near a middle value. */
        NONE,
        /** The previous one, for sequences. */
        PREVIOUS,
        /** The same writer's previous one, for sensors, counters and skewed wall clocks. */
        WRITER
    }

    /**
     * @param timed whether the trend is the write's own time in milliseconds, rather than so much for each row
     * @param start stands in for an earlier number where there is none
     */
    record Rule(Anchor anchor, boolean timed, long pace, long start, long bias) {
        private static final Anchor[] ANCHORS = Anchor.values();

        long trend(int row, RowOrigins origins) {
            return timed ? origins.millis(row) : (pace * row) >> PACE_FRACTION_BITS;
        }

        void writeTo(ByteWriter out) {
            out.oneByte(2 * anchor.ordinal() + (timed ? 1 : 0));
            out.signedLong(pace).signedLong(start).signedLong(bias);
        }

        static Rule readFrom(ByteReader in) {
            int kind = (int) in.upTo(2L * ANCHORS.length - 1);
            return new Rule(ANCHORS[kind / 2], kind % 2 == 1, in.signedLong(), in.signedLong(), in.signedLong());
        }
    }

    private final Rule rule;
    private final RowOrigins origins;
    private final long[] levels;

    Predictor(Rule rule, RowOrigins origins, int count) {
        this.rule = rule;
        this.origins = origins;
        this.levels = new long[rule.anchor() == Anchor.WRITER ? origins.slotsFor(count) : 1];
        Arrays.fill(levels, rule.start());
    }

    long errorOf(long value, int row) {
        int slot = origins.slotOf(row, levels.length);
        long level = value - rule.trend(row, origins);
        long error = level - levels[slot] - rule.bias();
        remember(slot, level);
        return error;
    }

    long valueOf(long error, int row) {
        int slot = origins.slotOf(row, levels.length);
        long level = levels[slot] + rule.bias() + error;
        remember(slot, level);
        return level + rule.trend(row, origins);
    }

    private void remember(int slot, long level) {
        if (rule.anchor() != Anchor.NONE) {
            levels[slot] = level;
        }
    }
}
