package tideline.sync.trust;

import java.util.List;
import java.util.stream.Stream;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.roster.Roster;
import tideline.sync.wire.Listing;

/**
 * Raises the {@link FeatureLevel} once every member that is not retired supports the next one. Only a depot that is bootstrapped
 * knows all the members. A writer that the roster lacks counts as a member that supports no level. On the loop.
 */
final class LevelReview {
    private static final long INTERVAL_MILLIS = 1_000;

    private final Environment env;
    private List<String> awaited = List.of();
    private long nextReviewMillis = Long.MIN_VALUE;

    LevelReview(Environment env) {
        this.env = env;
    }

    void review(Roster roster) {
        if (env.nowMillis() < nextReviewMillis) {
            return;
        }
        nextReviewMillis = env.nowMillis() + INTERVAL_MILLIS;
        awaited = List.of();
        for (int level = nextLevel(); level <= FeatureLevel.supported(env) && awaited.isEmpty(); level++) {
            awaited = membersBelow(level, roster);
            if (awaited.isEmpty()) {
                FeatureLevel.raise(env, level);
            }
        }
    }

    /** The members that the next level is waiting for, sorted. */
    List<String> awaited() {
        return awaited;
    }

    /**
     * A fleet that is known to be below the baseline is left for release 0.4.0 to raise, which first sees that no train
     * carries unsigned writes. A later level needs every member upgraded, and may skip the baseline.
     */
    private int nextLevel() {
        return FeatureLevel.isKnown(env)
                ? Math.max(FeatureLevel.reached(env), FeatureLevel.BASELINE) + 1
                : FeatureLevel.BASELINE;
    }

    private List<String> membersBelow(int level, Roster roster) {
        Stream<String> listed = roster.all().stream()
                .filter(listing -> listing.current().stream().anyMatch(disk -> disk.featureLevel() < level))
                .map(Listing::name);
        Stream<String> unlisted = env.lineage().writers().stream().filter(writer -> !roster.knows(writer));
        return Stream.concat(listed, unlisted).sorted().toList();
    }
}
