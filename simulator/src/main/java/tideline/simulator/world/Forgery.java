package tideline.simulator.world;

/** What a {@link StolenTrain} tries. */
public enum Forgery {
    /** A write under the next tick of somebody else's clock. */
    NEXT_TICK,
    /** The same, with the thief's own seal. */
    SELF_SEALED,
    /** The same, with a depot's certificate and a made-up signature. */
    BAD_SIGNATURE,
    /** The same, with the seal that a depot gave the real write of that tag. */
    MOVED_SEAL,
    /** The same, passed off as a part of the real block that a depot sealed. */
    ALTERED_PART,
    /** A parcel with a write of the thief's own, and false contents under a tag that the victim holds and may pass on. */
    HELD_TAG_IN_PARCEL,
    /** A delete of the thief's own, which names ticks that another writer has yet to use. */
    UNUSED_TICKS,
    /** A write of the thief's own, among the users. */
    USER,
    /** The same, in a parcel. */
    USER_IN_PARCEL,
    /** The same write, in a parcel that the thief has signed. */
    PARCEL,
    /** The first write of a new clock, under another writer's name. */
    NEW_CLOCK,
    /** A write under the thief's own name, and the id that another writer might give its next clock. */
    TAKEN_CLOCK_ID,
    /** A snapshot whose map has ticks that are yet to be used. */
    SNAPSHOT,
    /** The same, after a map that covers it and that the thief has signed. */
    SELF_SIGNED_MAP,
    /** The same, after a map with a depot's certificate and a made-up signature. */
    BADLY_SIGNED_MAP,
    /** It calls itself a depot. */
    DEPOTS_ROLE,
    /** The same, with a certificate of the previous release, which states no role. */
    DEPOT_WITH_NO_ROLE
}
