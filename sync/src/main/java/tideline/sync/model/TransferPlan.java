package tideline.sync.model;

/** What a source will send a requester that has told it its {@code TransferProgress}. */
public enum TransferPlan {
    /** The log's writes, to be logged as ever. */
    DELTA,
    /** A snapshot that starts at the next key, and leaves out the floor. */
    SNAPSHOT,
    /** The log's writes from the floor on, to be staged. */
    TAIL,
    /** Nothing, since the source lacks some of the ceiling, and so could never complete the transfer. */
    DIVERGED
}
