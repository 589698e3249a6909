package tideline.sync.topology;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.sync.catchup.Inbound;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.model.CatchUpMethod;
import tideline.sync.wire.Upstream;

/**
 * What this train is worth to its neighbours at one moment.
 *
 * @param asRoot what it would offer them if it followed nobody
 * @param canServe false while a child would get nothing from it, or nothing but a gap that its log no longer covers
 * @param isDeepInSnapshot whether following a neighbour that is still behind would throw away more than it saves
 */
record FetcherFitness(Upstream asRoot, boolean canServe, boolean isDeepInSnapshot) {
    /** Far longer than any healthy commit, or any wait for the store to apply a batch. */
    private static final long STALL_MILLIS = 3_000;

    /** The first train into a yard may begin a compacted transfer just before the others arrive. */
    private static final long YOUNG_LINK_MILLIS = 15_000;

    /**
     * @param depot null unless one is linked and answering
     * @param restoring false once it has had all that its depot will bring, since a child may have the rest
     */
    static FetcherFitness of(
            Environment env, boolean takesWrites, List<Session> sessions, @Nullable Session depot, boolean restoring) {
        boolean canLog = takesWrites && !isStalled(sessions);
        List<String> self = List.of(env.name());
        if (depot == null) {
            return new FetcherFitness(new Upstream(Upstream.NO_DEPOT, false, false, self), canLog, false);
        }
        Inbound inbound = depot.inbound();
        boolean isYoung = depot.link().ageMillis() < YOUNG_LINK_MILLIS;
        long missing = Math.max(inbound.missingWrites(), depot.heard().missingFromMap());
        // The greeting spares a whole yard from finding out, one after another, that each needs a snapshot.
        boolean takesSnapshot = inbound.method() == null
                ? isYoung && missing > 0 && depot.heard().announcement().needsSnapshot()
                : depot.isStreaming() && inbound.method() != CatchUpMethod.DELTA;
        boolean isKeptWaiting = depot.link().isInLongFrame() || inbound.queued() != null;
        long backlogs = Math.max(missing / env.tuning().liveWrites(), isKeptWaiting ? 1 : 0);
        int backlog = Long.SIZE - Long.numberOfLeadingZeros(backlogs);
        boolean uploading = depot.outbound().missingWrites() > env.tuning().liveWrites();
        return new FetcherFitness(
                new Upstream(backlog, inbound.isTakingDelta(), uploading, self),
                canLog && !takesSnapshot && !restoring,
                takesSnapshot && !isYoung);
    }

    /**
     * Whether, following nobody, it should join this tree. One that cannot serve gives up its depot only for a root that
     * has its delta already, or trains that all need snapshots would take turns at following each other for ever.
     */
    boolean yieldsTo(Upstream other) {
        if (canServe) {
            return other.outranks(asRoot);
        }
        return !asRoot.reachesDepot() || (other.fetching() && (other.backlog() == 0 || !isDeepInSnapshot));
    }

    /** On a busy train a child's upload may queue for seconds, and that costs the others nothing while the log moves. */
    private static boolean isStalled(List<Session> sessions) {
        return sessions.stream()
                .filter(session -> session.inbound().stalledMillis() >= STALL_MILLIS)
                .anyMatch(stalled -> stalled.isWanted()
                        || sessions.stream().noneMatch(other -> other.inbound().hasLoggedWithin(STALL_MILLIS)));
    }
}
