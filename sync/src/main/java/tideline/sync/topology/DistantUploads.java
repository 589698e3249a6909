package tideline.sync.topology;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import tideline.sync.fleet.FleetTracker;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.state.PeerAnnouncements;
import tideline.sync.wire.Message.Heartbeat;

/**
 * As {@link AwaitedUploads}, for the trains at other depots, which the view of the fleet tells of. In a large fleet some
 * train is always arriving, so an asker waits only for those that were uploading as it asked. No map comes with that news,
 * so it then waits until their writes must either be here, or have made some depot on the way say that it is behind.
 */
final class DistantUploads {
    /** An asker whose link keeps breaking must not begin again each time. */
    private static final long REMEMBERED_MILLIS = 600_000;

    /** Without certificates a caller can make up names. An asker that is forgotten only waits once more. */
    private static final int MOST_ASKERS = 16_384;

    private static final class Asker {
        final String name;

        /** Uploads that are first seen after this are not waited for. */
        final long admitsUntilMillis;

        final Set<String> trains = new HashSet<>();
        long heldUntilMillis = Long.MIN_VALUE;
        long linkedMillis;

        Asker(String name, long admitsUntilMillis) {
            this.name = name;
            this.admitsUntilMillis = admitsUntilMillis;
        }
    }

    private final Environment env;
    private final FleetTracker fleet;

    /** By run. */
    private final Map<String, Asker> askers = new LinkedHashMap<>();

    private long reviewedMillis;

    DistantUploads(Environment env, FleetTracker fleet) {
        this.env = env;
        this.fleet = fleet;
    }

    void review(Set<Session> restoring) {
        reviewedMillis = env.nowMillis();
        askers.values().removeIf(asker -> asker.linkedMillis < reviewedMillis - REMEMBERED_MILLIS);
        if (askers.size() > MOST_ASKERS) {
            askers.clear();
        }
        for (Session session : restoring) {
            askers.computeIfAbsent(session.link().process(), _ -> newAsker(session)).linkedMillis = reviewedMillis;
        }
        if (askers.values().stream().anyMatch(this::isWatching)) {
            Map<String, Integer> uploads = fleet.uploadsElsewhere();
            askers.values().stream().filter(this::isWatching).forEach(asker -> follow(asker, uploads));
        }
    }

    /** As of the last review. */
    boolean holdsUp(Session restoring) {
        return askers.get(restoring.link().process()) instanceof Asker asker && reviewedMillis < asker.heldUntilMillis;
    }

    /** A train that is new has lost nothing, and need not wait for the slowest link in the fleet. */
    private Asker newAsker(Session session) {
        String name = session.link().name();
        boolean mayHaveLost = session.isDepot()
                || fleet.hasSeenRestored(name)
                || env.lineage().writers().contains(name);
        return new Asker(name, mayHaveLost ? reviewedMillis + Heartbeat.REDIAL_MILLIS : Long.MIN_VALUE);
    }

    private boolean isWatching(Asker asker) {
        return reviewedMillis < asker.admitsUntilMillis || !asker.trains.isEmpty();
    }

    private void follow(Asker asker, Map<String, Integer> uploads) {
        if (reviewedMillis < asker.admitsUntilMillis) {
            asker.trains.addAll(uploads.keySet());
            asker.trains.remove(asker.name);
        }
        asker.trains.retainAll(uploads.keySet());
        for (String train : asker.trains) {
            long arrivalMillis = reviewedMillis + uploads.getOrDefault(train, 0) * PeerAnnouncements.HOP_MILLIS;
            asker.heldUntilMillis = Math.max(asker.heldUntilMillis, arrivalMillis);
        }
    }
}
