package tideline.record.column;

/** Puts the frequent first, so that they get the small numbers. The order is part of the format. */
public final class FrequencyRanking {
    private FrequencyRanking() {}

    /** The places in {@code counts}, by falling magnitude of their count, and otherwise in order. */
    public static int[] of(int[] counts) {
        int[] starts = new int[Integer.SIZE + 2];
        for (int count : counts) {
            starts[Integer.numberOfLeadingZeros(count) + 1]++;
        }
        for (int i = 1; i < starts.length; i++) {
            starts[i] += starts[i - 1];
        }
        int[] order = new int[counts.length];
        for (int place = 0; place < counts.length; place++) {
            order[starts[Integer.numberOfLeadingZeros(counts[place])]++] = place;
        }
        return order;
    }
}
