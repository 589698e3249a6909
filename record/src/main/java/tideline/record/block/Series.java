package tideline.record.block;

import org.jspecify.annotations.Nullable;
import tideline.record.block.Forecast.Rule;

/** A column of numbers, stored as they are or as the errors of a {@link Forecast}. An instance reads one in order. */
final class Series {
    /** Shorter columns have no forecast, and do not say so. */
    private static final int LEAST_TO_FORECAST = 12;

    private final @Nullable Forecast forecast;
    private final Numbers numbers;

    Series(int count, Origins origins, Unpacker unpacker) {
        boolean forecasts = count >= LEAST_TO_FORECAST && unpacker.in.bool();
        forecast = forecasts ? new Forecast(Rule.readFrom(unpacker.in), origins, count) : null;
        numbers = unpacker.numbers(count);
    }

    /** @param rows the row that each number comes from */
    static void write(long[] values, int[] rows, Origins origins, Packer packer) {
        Rule rule = null;
        if (values.length >= LEAST_TO_FORECAST) {
            rule = ForecastTrial.bestFor(values, rows, origins);
            packer.out.bool(rule != null);
        }
        if (rule == null) {
            packer.numbers(values);
            return;
        }
        Forecast forecast = new Forecast(rule, origins, values.length);
        long[] errors = new long[values.length];
        for (int i = 0; i < values.length; i++) {
            errors[i] = zigzag(forecast.errorOf(values[i], rows[i]));
        }
        rule.writeTo(packer.out);
        packer.numbers(errors);
    }

    long next(int row) {
        long number = numbers.next();
        return forecast == null ? number : forecast.valueOf(unzigzag(number), row);
    }

    static long zigzag(long value) {
        return value << 1 ^ value >> 63;
    }

    static long unzigzag(long value) {
        return value >>> 1 ^ -(value & 1);
    }
}
