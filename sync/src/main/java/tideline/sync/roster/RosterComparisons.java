package tideline.sync.roster;

import tideline.sync.host.Environment;

/**
 * Paces the comparisons of rosters that a depot of a large fleet begins with other depots. When all start together, each has
 * a new entry, so nearly every bucket differs, and every link would carry nearly the whole roster. A few comparisons spread
 * those entries, and the rest then find nothing.
 */
public final class RosterComparisons {
    private static final long APART_MILLIS = 400;

    /** If no depot's entry has changed for this long, the peers probably have the same ones. */
    private static final long QUIET_MILLIS = 1_000;

    private final Environment env;
    private final Roster roster;
    private long revisionSeen = -1;
    private long changedMillis;
    private long nextMillis = Long.MIN_VALUE;

    public RosterComparisons(Environment env, Roster roster) {
        this.env = env;
        this.roster = roster;
    }

    /** Whether one may begin now. */
    public boolean takeTurn() {
        long nowMillis = env.nowMillis();
        if (revisionSeen != roster.depotsRevision()) {
            revisionSeen = roster.depotsRevision();
            changedMillis = nowMillis;
        }
        if (nowMillis < nextMillis && nowMillis - changedMillis < QUIET_MILLIS) {
            return false;
        }
        nextMillis = nowMillis + APART_MILLIS;
        return true;
    }
}
