package tideline.sync.topology;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tideline.sync.fleet.FleetTracker;
import tideline.sync.fleet.FleetTracker.Upload;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.state.PeerAnnouncements;
import tideline.sync.wire.Message.Heartbeat;

/**
 * As {@link AwaitedUploads}, for the trains at other depots, which the view of the fleet tells of. In a large fleet some
 * train is always arriving, so an asker waits only for those that were uploading as it asked, or as a depot came into reach. No map comes with that news,
 * so it then waits until their writes must either be here, or have made some depot on the way say that it is behind.
 */
final class DistantUploads {
    /** An asker whose link keeps breaking must not begin again each time. */
    private static final long REMEMBERED_MILLIS = 600_000;

    /** Without certificates a caller can make up names. An asker that is forgotten only waits once more. */
    private static final int MOST_ASKERS = 16_384;

    /** The round that is under way as an asker asks may have begun before the train had the asker's writes. */
    private static final int ROUNDS = 2;

    private static final class Asker {
        final String name;
        final boolean isDepot;
        boolean mayHaveLost;

        /** For each train that it waits for, the round that this was in at first. */
        final Map<String, Long> rounds = new HashMap<>();

        /** Or when this depot had caught up, if it was behind then, since the news of an upload queues behind a backlog. */
        long askedMillis;

        long heldUntilMillis = Long.MIN_VALUE;
        long linkedMillis;

        Asker(String name, long askedMillis, boolean mayHaveLost, boolean isDepot) {
            this.name = name;
            this.isDepot = isDepot;
            this.askedMillis = askedMillis;
            this.mayHaveLost = mayHaveLost;
        }
    }

    private final Environment env;
    private final FleetTracker fleet;

    /** By run. */
    private final Map<String, Asker> askers = new LinkedHashMap<>();

    private long reviewedMillis;
    private long reachedMillis;

    DistantUploads(Environment env, FleetTracker fleet) {
        this.env = env;
        this.fleet = fleet;
    }

    /** @param isBehind whether this depot is, or one that it is linked to */
    void review(Set<Session> restoring, boolean isBehind) {
        reviewedMillis = env.nowMillis();
        askers.values().removeIf(asker -> asker.linkedMillis < reviewedMillis - REMEMBERED_MILLIS);
        if (askers.size() > MOST_ASKERS) {
            askers.clear();
        }
        for (Session session : restoring) {
            askers.computeIfAbsent(session.link().process(), _ -> newAsker(session)).linkedMillis = reviewedMillis;
        }
        if (!restoring.isEmpty() && reachedMillis != fleet.lastReachedMillis()) {
            reachedMillis = fleet.lastReachedMillis();
            // A depot that has just come into reach may know a train that was a stranger here.
            for (Asker asker : askers.values()) {
                if (!asker.mayHaveLost && fleet.isKnownElsewhere(asker.name)) {
                    asker.mayHaveLost = true;
                    asker.askedMillis = reviewedMillis;
                }
            }
        }
        if (isBehind) {
            // A queue takes so long to show. One that begins later can hold no news from before the asking.
            askers.values().stream()
                    .filter(asker -> reviewedMillis < asker.askedMillis + PeerAnnouncements.HOP_MILLIS)
                    .forEach(asker -> asker.askedMillis = reviewedMillis);
        }
        if (askers.values().stream().anyMatch(this::isWatching)) {
            List<Upload> uploads = fleet.uploadsElsewhere();
            askers.values().stream().filter(this::isWatching).forEach(asker -> follow(asker, uploads));
        }
    }

    /** It has stopped asking, and may begin again. */
    void forget(Session session) {
        askers.remove(session.link().process());
    }

    /** As of the last review. */
    boolean holdsUp(Session restoring) {
        return askers.get(restoring.link().process()) instanceof Asker asker && reviewedMillis < asker.heldUntilMillis;
    }

    /** A train that is new has lost nothing, and need not wait for the slowest link in the fleet. */
    private Asker newAsker(Session session) {
        String name = session.link().name();
        boolean mayHaveLost = session.isDepot()
                || !fleet.isStranger(session)
                || env.lineage().writers().contains(name);
        return new Asker(name, reviewedMillis, mayHaveLost, session.isDepot());
    }

    private boolean isWatching(Asker asker) {
        return asker.mayHaveLost
                && (asker.linkedMillis > reviewedMillis - Heartbeat.REDIAL_MILLIS || !asker.rounds.isEmpty());
    }

    private void follow(Asker asker, List<Upload> uploads) {
        Set<String> unfinished = new HashSet<>();
        // A depot that has run before waits for all the others, perhaps for hours, and so asks afresh as each is back.
        // Only it can tell whether it has, since a run of the oldest version leaves no report.
        long askedMillis = asker.isDepot ? Math.max(asker.askedMillis, fleet.lastReachedMillis()) : asker.askedMillis;
        for (Upload upload : uploads) {
            boolean isAdmitted =
                    reviewedMillis < Math.max(askedMillis, upload.reachedMillis()) + Heartbeat.REDIAL_MILLIS
                            && !upload.train().equals(asker.name);
            // A new link counts its rounds afresh.
            if ((isAdmitted || asker.rounds.containsKey(upload.train()))
                    && upload.round() - asker.rounds.merge(upload.train(), upload.round(), Math::min) < ROUNDS) {
                unfinished.add(upload.train());
                long arrivalMillis = reviewedMillis + upload.links() * PeerAnnouncements.HOP_MILLIS;
                asker.heldUntilMillis = Math.max(asker.heldUntilMillis, arrivalMillis);
            }
        }
        asker.rounds.keySet().retainAll(unfinished);
    }
}
