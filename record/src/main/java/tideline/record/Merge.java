package tideline.record;

/** What happens when a write meets a concurrent one in the same field. */
public enum Merge {
    /** Both values survive, one of them as a conflict. */
    KEEP,
    /** The higher stamp hides everything older, for good. */
    LATEST
}
