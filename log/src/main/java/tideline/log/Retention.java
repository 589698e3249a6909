package tideline.log;

import java.util.function.Predicate;
import tideline.clock.ClockMap;

/**
 * What the rest of the replica still needs of the log. Both predicates are given the map at a segment's end.
 *
 * @param mayEverDrop false for writes that would be lost, or that no peer has. Nothing overrides it.
 * @param mayDropByAge false for writes worth keeping while there is room
 * @param leasedFrom the first position that a catch-up needs. Lack of room overrides it.
 * @param overrun what is kept although the log is over its size
 */
public record Retention(
        Predicate<ClockMap> mayEverDrop,
        Predicate<ClockMap> mayDropByAge,
        long leasedFrom,
        boolean diskIsFull,
        Overrun overrun) {
    /** The log may exceed its size by so many bytes, to keep what it has from this position onward. */
    public record Overrun(long from, long mostBytes) {
        public static final Overrun NONE = new Overrun(Long.MAX_VALUE, 0);

        long bytesFor(long segmentEnd) {
            return segmentEnd > from ? mostBytes : 0;
        }
    }

    public Retention(
            Predicate<ClockMap> mayEverDrop, Predicate<ClockMap> mayDropByAge, long leasedFrom, boolean diskIsFull) {
        this(mayEverDrop, mayDropByAge, leasedFrom, diskIsFull, Overrun.NONE);
    }
}
