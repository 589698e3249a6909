package tideline.record.column;

import org.jspecify.annotations.Nullable;
import tideline.record.column.Predictor.Rule;

/** A column of numbers, stored as they are or as the errors of a {@link Predictor}. An instance reads one in order. */
public final class NumberSeries {
    /** Shorter columns have no forecast, and do not say so. */
    private static final int LEAST_TO_FORECAST = 12;

    private final @Nullable Predictor predictor;
    private final NumberReader numbers;

    public NumberSeries(int count, RowOrigins origins, BitUnpacker unpacker) {
        boolean forecasts = count >= LEAST_TO_FORECAST && unpacker.in.bool();
        predictor = forecasts ? new Predictor(Rule.readFrom(unpacker.in), origins, count) : null;
        numbers = unpacker.numbers(count);
    }

    /** @param rows the row that each number comes from */
    public static void write(long[] values, int[] rows, RowOrigins origins, BitPacker packer) {
        Rule rule = null;
        if (values.length >= LEAST_TO_FORECAST) {
            rule = PredictorChooser.bestFor(values, rows, origins);
            packer.out.bool(rule != null);
        }
        if (rule == null) {
            packer.numbers(values);
            return;
        }
        Predictor predictor = new Predictor(rule, origins, values.length);
        long[] errors = new long[values.length];
        for (int i = 0; i < values.length; i++) {
            errors[i] = zigzag(predictor.errorOf(values[i], rows[i]));
        }
        rule.writeTo(packer.out);
        packer.numbers(errors);
    }

    public long next(int row) {
        long number = numbers.next();
        return predictor == null ? number : predictor.valueOf(unzigzag(number), row);
    }

    public static long zigzag(long value) {
        return value << 1 ^ value >> 63;
    }

    public static long unzigzag(long value) {
        return value >>> 1 ^ -(value & 1);
    }
}
