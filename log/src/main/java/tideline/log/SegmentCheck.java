package tideline.log;

/**
 * What reading one sealed segment from the disk showed.
 *
 * @param end the position after its last write
 * @param wasKnown whether it was damaged before, and still is
 */
public record SegmentCheck(long segment, long end, long sizeBytes, Condition condition, boolean wasKnown) {
    public enum Condition {
        SOUND,
        REPAIRED,
        /** Beyond repair, or refused by the disk. */
        DAMAGED
    }
}
