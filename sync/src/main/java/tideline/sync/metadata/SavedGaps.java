package tideline.sync.metadata;

import tideline.clock.ClockMap;

/**
 * What the disputes over tags and salvage must know of the {@link SavedState} at a start.
 *
 * @param backlogs all that the depots' backlogs have, and the replica lacks
 */
public record SavedGaps(boolean mayBeOld, ClockMap backlogs, ClockMap forgiven) {}
