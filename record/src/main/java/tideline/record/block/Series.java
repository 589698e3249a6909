package tideline.record.block;

import java.util.Arrays;
import tideline.clock.ByteReader;

/**
 * A column of numbers, stored as the errors of whichever forecast does best on a sample. Arithmetic wraps, so a wild
 * forecast costs bits and never a wrong number.
 */
final class Series {
    private enum Forecast {
        /** No forecast: the numbers are packed as they are. */
        NONE,
        /** Near some middle value. */
        STEADY,
        /** Near the previous number, as sequences are. */
        PREVIOUS,
        /** Near the same writer's previous number, as sensors and counters are. */
        WRITER,
        /** As {@link #WRITER}, plus so much for each row since, as wall clocks are however they are skewed. */
        PACED,
        /** Near the write's own time in milliseconds. */
        STAMP
    }

    private static final Forecast[] FORECASTS = Forecast.values();
    private static final int LEAST_TO_FORECAST = 12;
    private static final int PACE_FRACTION_BITS = 16;

    private final long[] values;
    private final int[] rows;
    private final Origins origins;
    private int[] previousOfWriter = {};
    private long pace;

    private Series(long[] values, int[] rows, Origins origins) {
        this.values = values;
        this.rows = rows;
        this.origins = origins;
    }

    /** @param rows the row that each number comes from */
    static void write(long[] values, int[] rows, Origins origins, Packer packer) {
        if (values.length < LEAST_TO_FORECAST) {
            packer.numbers(values);
            return;
        }
        Series series = new Series(values, rows, origins);
        Forecast forecast = series.chooseForecast();
        packer.out.oneByte(forecast.ordinal());
        if (forecast == Forecast.NONE) {
            packer.numbers(values);
        } else {
            series.writeErrors(forecast, packer);
        }
    }

    static long[] read(int[] rows, Origins origins, Unpacker unpacker) {
        Forecast forecast = rows.length < LEAST_TO_FORECAST
                ? Forecast.NONE
                : FORECASTS[(int) unpacker.in.upTo(FORECASTS.length - 1)];
        long[] values = unpacker.numbers(rows.length);
        if (forecast != Forecast.NONE) {
            new Series(values, rows, origins).restore(forecast, unpacker.in);
        }
        return values;
    }

    /** Writes the errors, of which the first is 0, and then what the forecast needs. */
    private void writeErrors(Forecast forecast, Packer packer) {
        long bias = median(sampleErrors(forecast));
        long[] errors = new long[values.length];
        for (int i = 1; i < values.length; i++) {
            errors[i] = zigzag(values[i] - expected(forecast, i) - bias);
        }
        packer.numbers(errors);
        packer.out.signedLong(values[0]).signedLong(bias).signedLong(forecast == Forecast.PACED ? pace : 0);
    }

    /** Turns errors back into numbers where they lie. */
    private void restore(Forecast forecast, ByteReader in) {
        values[0] = in.signedLong();
        long bias = in.signedLong();
        pace = in.signedLong();
        if (forecast == Forecast.WRITER || forecast == Forecast.PACED) {
            previousOfWriter = origins.previousOfWriter(rows);
        }
        for (int i = 1; i < values.length; i++) {
            values[i] = expected(forecast, i) + bias + unzigzag(values[i]);
        }
    }

    private long expected(Forecast forecast, int i) {
        return switch (forecast) {
            case NONE, STEADY -> 0;
            case PREVIOUS -> values[i - 1];
            case WRITER -> values[anchor(i)];
            case PACED -> values[anchor(i)] + ((pace * (rows[i] - rows[anchor(i)])) >> PACE_FRACTION_BITS);
            case STAMP -> origins.millis(rows[i]);
        };
    }

    private int anchor(int i) {
        return previousOfWriter[i] < 0 ? i - 1 : previousOfWriter[i];
    }

    private Forecast chooseForecast() {
        long least = values[0];
        for (long value : values) {
            least = Math.min(least, value);
        }
        long[] plain = sampleErrors(Forecast.NONE);
        // A forecast has to save half a bit a number, or the sample's noise would choose.
        int fewestBits = -plain.length / 2;
        for (long value : plain) {
            fewestBits += Bits.widthOf(value - least);
        }
        if (fewestBits <= 0) {
            return Forecast.NONE;
        }
        Forecast best = Forecast.NONE;
        previousOfWriter = origins.previousOfWriter(rows);
        pace = samplePace();
        for (int next = 1; next < FORECASTS.length; next++) {
            int bits = bitsAroundMedian(sampleErrors(FORECASTS[next]));
            if (bits < fewestBits) {
                best = FORECASTS[next];
                fewestBits = bits;
            }
        }
        return best;
    }

    private long samplePace() {
        double rise = 0;
        double run = 0;
        for (int sample = 0; sample < sampleSize(); sample++) {
            int i = samplePlace(sample);
            rise += (double) (values[i] - values[anchor(i)]);
            run += rows[i] - rows[anchor(i)];
        }
        return (long) (rise / run * (1 << PACE_FRACTION_BITS));
    }

    private long[] sampleErrors(Forecast forecast) {
        long[] errors = new long[sampleSize()];
        for (int sample = 0; sample < errors.length; sample++) {
            int i = samplePlace(sample);
            errors[sample] = values[i] - expected(forecast, i);
        }
        return errors;
    }

    private int sampleSize() {
        return Math.clamp(values.length / 64, 7, 127);
    }

    /** Spread by the golden ratio, since an even stride could fall in step with clients' batches. */
    private int samplePlace(int sample) {
        return 1 + (int) ((Integer.toUnsignedLong((sample + 1) * 0x9E3779B9) * (values.length - 1)) >>> 32);
    }

    private static int bitsAroundMedian(long[] errors) {
        long median = median(errors);
        int bits = 0;
        for (long error : errors) {
            bits += Bits.widthOf(zigzag(error - median));
        }
        return bits;
    }

    private static long median(long[] sample) {
        Arrays.sort(sample);
        return sample[sample.length / 2];
    }

    static long zigzag(long value) {
        return value << 1 ^ value >> 63;
    }

    static long unzigzag(long value) {
        return value >>> 1 ^ -(value & 1);
    }
}
