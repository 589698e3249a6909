package tideline.sync.topology;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.state.ReplicaStateTracker.Report;

/** Decides when each peer is sent a heartbeat, and when this replica's map. */
final class HeartbeatSender {
    private static final long MAP_INTERVAL_MILLIS = 1_000;

    /** A depot with many standby links sends its map down only this many of them at each tick. */
    private static final int STANDBY_MAPS_A_TICK = 3;

    /** Far links announce shares, and need maps only to find what else the tree fails to bring. */
    private static final int FAR_MAPS_A_TICK = 1;

    /** A depot may have thousands of trains, so unless it has news for them it looks at them only this often. */
    private static final long TRAINS_MILLIS = 50;

    private final Environment env;
    private @Nullable List<Object> toldTrains;
    private long nextTrainsMillis = Long.MIN_VALUE;

    HeartbeatSender(Environment env) {
        this.env = env;
    }

    /** Sends whatever is news, and the heartbeats that are due. */
    void announce(LinkTable links, Report report, int root) {
        List<Object> news = List.of(
                report.state(), report.serving(), report.cutOff(), report.lags().isEmpty());
        boolean visitsAll = !env.isDepot() || !news.equals(toldTrains) || env.nowMillis() >= nextTrainsMillis;
        if (visitsAll) {
            toldTrains = news;
            nextTrainsMillis = env.nowMillis() + TRAINS_MILLIS;
        }
        (visitsAll ? links.sessions() : links.depots()).forEach(session -> session.sendHeartbeatIfDue(report, root));
    }

    /** Positions say all that a streaming train needs, but depots need maps to find what the tree fails to bring. */
    void onTimer(List<Session> sessions) {
        nextTrainsMillis = Long.MIN_VALUE;
        long dueMillis = env.nowMillis() - MAP_INTERVAL_MILLIS;
        List<Session> due = sessions.stream()
                .filter(session -> session.told().mapMillis() <= dueMillis)
                .sorted(Comparator.comparingLong(session -> session.told().mapMillis()))
                .toList();

        due.stream()
                .filter(session -> session.state().isFar() && !session.told().isMapCurrent())
                .limit(FAR_MAPS_A_TICK)
                .forEach(session -> session.told().sendMap(false));
        int standbyMaps = 0;
        for (Session session : due) {
            boolean wanted = session.isStreaming()
                    ? needsMapsBesideStream(session, sessions)
                    : !session.isJudgedAsStreaming()
                            && standbyMaps < STANDBY_MAPS_A_TICK
                            && !session.isFollower()
                            && !session.state().isFar();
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
}
