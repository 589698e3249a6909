package tideline.sync.topology;

import tideline.sync.host.Environment;

/**
 * Paces a depot's reviews of all its links. It may settle two hundred times a second, and nearly every commit changes
 * nothing but the log. So the more links it has, the longer it rests between reviews.
 */
final class LinkReviews {
    /** A review of so few costs about as much as the commit that led to it. */
    private static final int FEW_LINKS = 12;

    private static final long MILLIS_A_LINK = 1;
    private static final long LONGEST_REST_MILLIS = 100;

    private final Environment env;
    private long nextMillis = Long.MIN_VALUE;
    private boolean isOwed;

    LinkReviews(Environment env) {
        this.env = env;
    }

    /** Whether to review them now. If not, the replica settles again when it is time. */
    boolean takeTurn(int links, boolean isLargeFleet) {
        long nowMillis = env.nowMillis();
        if (nowMillis >= nextMillis) {
            boolean rests = env.isDepot() && (links > FEW_LINKS || isLargeFleet);
            nextMillis = nowMillis + (rests ? Math.clamp(links * MILLIS_A_LINK, FEW_LINKS, LONGEST_REST_MILLIS) : 0);
            return true;
        }
        if (!isOwed) {
            isOwed = true;
            env.loop().schedule(nextMillis - nowMillis, () -> {
                isOwed = false;
                env.changed();
            });
        }
        return false;
    }
}
