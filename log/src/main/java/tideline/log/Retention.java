package tideline.log;

import java.util.function.Predicate;
import tideline.clock.ClockMap;

/**
 * What the rest of the replica still needs of the log. Both predicates are given the map at a segment's end.
 *
 * @param mayEverDrop false for writes that would be lost, or that no peer has. Nothing overrides it.
 * @param mayDropByAge false for writes worth keeping while there is room
 * @param leasedFrom the first position that a catch-up needs. Lack of room overrides it.
 */
public record Retention(
        Predicate<ClockMap> mayEverDrop, Predicate<ClockMap> mayDropByAge, long leasedFrom, boolean diskIsFull) {}
