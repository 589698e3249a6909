package tideline.log;

/**
 * What reading one sealed segment from the disk showed.
 *
 * @param end the position after its last write
 */
public record SegmentCheck(long segment, long end, long sizeBytes, Condition condition) {
    public enum Condition {
        SOUND,
        REPAIRED,
        /** Beyond repair: the log must be cut past it. */
        DAMAGED
    }
}
