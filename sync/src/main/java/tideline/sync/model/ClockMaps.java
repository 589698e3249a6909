package tideline.sync.model;

import tideline.clock.ClockMap;

/**
 * A replica's maps as clients are told them, which is never behind what they can read.
 *
 * @param newest the writes that it holds
 * @param oldest the writes that it can no longer send one by one
 */
public record ClockMaps(ClockMap newest, ClockMap oldest) {}
