package tideline.record.projection;

/**
 * What is left of one write in a {@link FieldProjection}. It belongs to a {@link ProjectionState}, which uses it again for the
 * next record. Sorts highest stamp first, as a {@code RecordVersion} does.
 */
public final class ProjectionVersion implements Comparable<ProjectionVersion> {
    /** For each place in {@link #valued}, whatever number the caller knows its value by. */
    public final int[] values = new int[FieldProjection.MAX_PLACES];

    /** How it merges, as in a {@code RecordVersion}. */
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

    ProjectionVersion() {}

    @Override
    public int compareTo(ProjectionVersion other) {
        if (stamp != other.stamp) {
            return Long.compare(other.stamp, stamp);
        }
        return clock != other.clock ? Long.compare(other.clock, clock) : Long.compare(other.tick, tick);
    }
}
