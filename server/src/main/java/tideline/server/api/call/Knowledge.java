package tideline.server.api.call;

/**
 * What a replica's store can say about a record. The store shows a record that it lacks just as it shows one that does not
 * exist, so whoever would act on what is not there asks {@link Holdings#knowledgeOf} first.
 */
public enum Knowledge {
    /** The store has all of it that has ever reached this replica. */
    HELD,

    /** The replica is restoring, so the store may lack any part of it. */
    RESTORING,

    /** It is in a range that a new store is being filled with, and that no client has yet been able to read here. */
    ARRIVING,

    /** It is in a range that has been added to the scope, and that the store does not keep yet. */
    AWAITED,

    /** It is outside the scope. */
    OUTSIDE
}
