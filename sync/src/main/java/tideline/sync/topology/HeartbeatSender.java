package tideline.sync.topology;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.state.ReplicaStateTracker;
import tideline.sync.wire.UpstreamLag;

/** Decides what each peer is told about this replica, and when: heartbeats, what it still lacks, and its map. */
final class HeartbeatSender {
    private static final long MAP_INTERVAL_MILLIS = 1_000;

    /** A depot with many standby links sends its map down only this many of them at each tick. */
    private static final int STANDBY_MAPS_A_TICK = 3;

    private record Owed(Session by, UpstreamLag lag) {}

    private final Environment env;
    private final ReplicaStateTracker stateTracker;
    private boolean toldRestoring;

    HeartbeatSender(Environment env, ReplicaStateTracker stateTracker) {
        this.env = env;
        this.stateTracker = stateTracker;
        this.toldRestoring = stateTracker.isRestoring();
    }

    /** Sends whatever is news, and the heartbeats that are due. */
    void announce(List<Session> sessions, int root) {
        if (toldRestoring != stateTracker.isRestoring()) {
            toldRestoring = stateTracker.isRestoring();
            sessions.forEach(session -> session.told().sendMap(true));
        }
        List<Owed> owed = env.isDepot() ? owed(sessions) : List.of();
        ReplicaStateTracker.Report report = stateTracker.report();
        for (Session session : sessions) {
            session.sendHeartbeatIfDue(report, root, owed.isEmpty() ? List.of() : owedByOthers(owed, session));
        }
    }

    /** Positions say all that a streaming train needs, but depots need maps to find what the tree fails to bring. */
    void exchangeMaps(List<Session> sessions) {
        long dueMillis = env.nowMillis() - MAP_INTERVAL_MILLIS;
        List<Session> due = sessions.stream()
                .filter(session -> session.told().mapMillis() <= dueMillis)
                .sorted(Comparator.comparingLong(session -> session.told().mapMillis()))
                .toList();
        int standbyMaps = 0;
        for (Session session : due) {
            boolean wanted = session.isStreaming()
                    ? needsMapsBesideStream(session, sessions)
                    : standbyMaps < STANDBY_MAPS_A_TICK && !session.isFollower() && !session.isJudgedAsStreaming();
            if (wanted && !session.told().isMapCurrent()) {
                session.told().sendMap(false);
                standbyMaps += session.isStreaming() ? 0 : 1;
            }
        }
    }

    /** Neighbours must know that their logs still overlap. A fetcher's depot need not send what its children have brought. */
    private boolean needsMapsBesideStream(Session session, List<Session> sessions) {
        if (env.isDepot()) {
            return session.isDepot();
        }
        return session.link().isNeighbour()
                || (session.inbound().holdsPermit()
                        && sessions.stream().anyMatch(each -> NeighbourTree.isChild(each, env.name())));
    }

    private static List<Owed> owed(List<Session> sessions) {
        List<Owed> owed = new ArrayList<>();
        for (Session session : sessions) {
            if (session.heard().lag(session.isStreaming(), session.link().heardMillis()) instanceof UpstreamLag lag) {
                owed.add(new Owed(session, lag));
            }
        }
        owed.sort(Comparator.comparingInt(each -> each.lag().hops()));
        return owed;
    }

    /** No peer is told what it owes itself, or two depots would each wait for the other. */
    private static List<UpstreamLag> owedByOthers(List<Owed> owed, Session peer) {
        return owed.stream()
                .filter(each -> each.by() != peer)
                .limit(UpstreamLag.MOST_IN_A_HEARTBEAT)
                .map(Owed::lag)
                .toList();
    }
}
