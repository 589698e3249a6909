package tideline.sync.link;

import java.util.List;
import tideline.sync.local.Context;
import tideline.sync.local.KnownDepots;

/**
 * Decides whether a depot takes a snapshot that a peer offers. An install raises its cutoff, which forces a snapshot on
 * each of its trains in turn, so it first tries every hope of a delta.
 */
final class SnapshotPolicy {
    /** A train can bring news from one depot a moment sooner than the links between depots do. */
    private static final long TRAIN_LEAD_MILLIS = 5_000;

    private final Context context;
    private final Dialler dialler;
    private final KnownDepots depots;
    private final long startedMillis;
    private long firstUpMillis;

    SnapshotPolicy(Context context, Dialler dialler, KnownDepots depots) {
        this.context = context;
        this.dialler = dialler;
        this.depots = depots;
        startedMillis = context.nowMillis();
    }

    /** @param before the sessions that were up already */
    void onLinkUp(List<Session> before) {
        firstUpMillis = before.stream().anyMatch(Session::isDepot) ? firstUpMillis : context.nowMillis();
    }

    /** @param offeredMillis since when this peer has had nothing but a snapshot to offer */
    boolean accepts(Session offering, long offeredMillis, List<Session> sessions, boolean restoring) {
        if (!context.isDepot()) {
            return true;
        }
        long nowMillis = context.nowMillis();
        List<Session> fellows = sessions.stream()
                .filter(other -> other != offering && other.isDepot())
                .toList();
        if (!offering.isDepot() && !restoring) {
            boolean mayBeOnItsWay = !fellows.isEmpty() && nowMillis - offeredMillis < TRAIN_LEAD_MILLIS;
            if (mayBeOnItsWay || awaitsAFellow()) {
                return false;
            }
        }
        boolean othersMayYetAnswer = !dialler.hasHeardFromAll() && nowMillis - firstUpMillis < Tree.GRAFT_MILLIS;
        return !othersMayYetAnswer
                && fellows.stream()
                        .filter(other ->
                                !offering.isDepot() || !other.heard().holding().needsSnapshot())
                        .noneMatch(other -> other.heard().targets().overdueWrite(nowMillis) != null);
    }

    /**
     * A train that had a compacted transfer at a depot beyond a partition can pass those writes on only as a snapshot.
     * That depot will give them as a delta, if it is back while its log still has them.
     */
    private boolean awaitsAFellow() {
        long sinceMillis = context.nowMillis() - context.log().limits().retentionMillis();
        return depots.isAnyAbsent() || (!dialler.hasHeardFromAll() && startedMillis > sinceMillis);
    }
}
