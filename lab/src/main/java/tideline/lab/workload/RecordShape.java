package tideline.lab.workload;

/** What the records look like. Each variant departs from the railway workload in one way, to expose any tuning to it. */
public enum RecordShape {
    RAILWAY,
    /** Ids are random UUIDs, so a writer's walk along the track has no locality. */
    UUID_IDS,
    /** A reading is one field, which holds objects and arrays. */
    NESTED,
    /** A reading's values are doubles at full precision. */
    FLOATS,
    /** Every reading carries a remark of 8 to 30 words. */
    FREE_TEXT,
    /** Every reading carries a report of 100 KB. */
    LARGE_BODIES,
    /** Readings merge by {@code keep} too. */
    ALL_KEEP,
    /** Every defect has a line and a time of logging, for queries. */
    LOCATED_DEFECTS,
    /** The same, with random UUIDs for ids. */
    LOCATED_UUIDS,
    /** Each reading is a new record, named after its asset and its time, so little is ever overwritten. */
    APPEND_ONLY,
    /** Ids begin with their line, writers keep to regions of 20 lines, and the fleet also raises a few alerts. */
    LINES;

    boolean locatesDefects() {
        return this == LOCATED_DEFECTS || this == LOCATED_UUIDS;
    }
}
