package tideline.simulator.world;

/** What a {@code StoreRun} is bent towards. The worst faults need five or six things at once, which chance alone brings together too seldom. */
public enum StoreRunFocus {
    NONE,
    /** Trains come back just in time for a prepared snapshot, and are cut off in it. */
    PREPARED_SNAPSHOTS,
    /** Trains stay away beyond the reclaimed map, while large records are deleted. */
    JOINS,
    /** Logs are damaged while the depots are cut off from each other. */
    SALVAGE
}
