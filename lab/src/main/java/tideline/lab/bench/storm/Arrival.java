package tideline.lab.bench.storm;

/**
 * One train's way from a restored link to {@code current}. All times are seconds since the link was restored.
 *
 * @param shareOfWrites how much of what the fleet writes is in its scope, from 0 to 1
 * @param isCurrent false if the run gave up on the train after that many seconds
 * @param way {@code delta}, {@code compacted} or {@code snapshot}
 * @param depot where it was getting its writes at the end
 * @param movedSeconds when it first had the second depot as its source, or NaN
 */
record Arrival(
        Trip trip,
        double shareOfWrites,
        boolean isCurrent,
        double seconds,
        long bytesDown,
        long bytesUp,
        Upload upload,
        String way,
        String depot,
        double movedSeconds,
        double cpuSeconds) {

    /** Until a depot showed all the writes that the train brought back, and the bytes that the train had sent by then. */
    record Upload(double seconds, long bytes) {}
}
