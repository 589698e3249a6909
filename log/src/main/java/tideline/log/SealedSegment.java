package tideline.log;

/**
 * A file of the log that will get no more writes. No snapshot was installed within it.
 *
 * @param end the position after its last write
 */
public record SealedSegment(long number, Checkpoint start, long end) {
    public long writeCount() {
        return end - start.position();
    }
}
