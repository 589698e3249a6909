package tideline.record.subset;

/**
 * What is left of one write in a {@link FieldSubset}. It belongs to a {@link SubsetState}, which uses it again for the
 * next record. Sorts highest stamp first, as a {@code RecordVersion} does.
 */
public final class SubsetVersion implements Comparable<SubsetVersion> {
    /** For each place in {@link #valued}, whatever number the caller knows its value by. */
    public final int[] values = new int[FieldSubset.MAX_PLACES];

    /** How it merges, in two bits. */
    public int kind;

    public long stamp;
    public long clock;
    public long tick;

    /** The places that have a value. */
    public int valued;

    /** The places in which a {@code latest} write has no value, and still hides older ones. */
    public int blank;

    /** Whether it was part of the record's state before this merge. */
    boolean isOld;

    SubsetVersion() {}

    @Override
    public int compareTo(SubsetVersion other) {
        if (stamp != other.stamp) {
            return Long.compare(other.stamp, stamp);
        }
        return clock != other.clock ? Long.compare(other.clock, clock) : Long.compare(other.tick, tick);
    }
}
