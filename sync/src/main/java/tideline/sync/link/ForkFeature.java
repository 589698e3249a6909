package tideline.sync.link;

import tideline.clock.TickRanges;

/** What a {@link Session} needs of the feature that exchanges fingerprints on its link. */
public interface ForkFeature extends LinkFeature {
    /** The peer's stream has brought these writes. */
    default void noteBrought(TickRanges ranges) {}

    /** Some of those were dropped unread, since their tags were held already. */
    default void noteDuplicates() {}

    /** For when the scrub has found that the two ends differ. */
    default void compareRecords() {}
}
