package tideline.simulator.world;

/** What a {@link StolenTrain} tries. */
public enum Forgery {
    /** A write under the next tick of somebody else's clock. */
    NEXT_TICK,
    /** The same, after a map that covers it and that the thief has signed. */
    SELF_SIGNED_MAP,
    /** The same, after a map with a depot's certificate and a made-up signature. */
    BAD_SIGNATURE,
    /** The same write, in a parcel that the thief has signed. */
    PARCEL,
    /** The first write of a new clock, under another writer's name. */
    NEW_CLOCK,
    /** A write under the thief's own name, and the id that another writer might give its next clock. */
    TAKEN_CLOCK_ID,
    /** A change to a user, under the thief's own clock. */
    USER,
    /** The same, after a map that covers it and that the thief has signed. */
    USER_UNDER_OWN_SIGNATURE,
    /** The same, in a parcel that the thief has signed. */
    USER_IN_PARCEL,
    /** A snapshot whose map has ticks that are yet to be used. */
    SNAPSHOT,
    /** It calls itself a depot. */
    DEPOTS_ROLE,
    /** The same, with a certificate of release 0.3.0, which states no role. */
    DEPOT_WITH_NO_ROLE
}
