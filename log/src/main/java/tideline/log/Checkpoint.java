package tideline.log;

import tideline.clock.ClockMap;

/** A position in the log, and the map of all that was held when the log ended there. */
public record Checkpoint(long position, ClockMap held) {}
