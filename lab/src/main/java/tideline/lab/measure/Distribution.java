package tideline.lab.measure;

import java.util.stream.DoubleStream;

/** A distribution in brief. Percentiles are by nearest rank, and all are 0 when there are no values. */
public record Distribution(int count, double median, double p99, double max) {
    public static Distribution of(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return new Distribution(sorted.length, rank(sorted, 0.5), rank(sorted, 0.99), rank(sorted, 1));
    }

    public static double rounded(double value) {
        return Math.round(value * 1000) / 1000.0;
    }

    public static double rank(double[] sorted, double share) {
        return sorted.length == 0 ? 0 : rounded(sorted[(int) Math.ceil(share * sorted.length) - 1]);
    }
}
