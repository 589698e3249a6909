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

    /** News can queue afresh at each link on its way. A depot that falls behind more often than this is only unsteady. */
    private static final int MOST_QUEUES = 4;

    /** How far one asker has got. */
    private static final class Wait {
        final String name;
        final boolean isDepot;
        boolean mayHaveLost;

        /** For each train that it waits for, the round that this was in at first. */
        final Map<String, Long> rounds = new HashMap<>();

        /** Or when this depot had caught up, if it was behind then, since the news of an upload queues behind a backlog. */
        long askedMillis;

        /** How often this depot has fallen behind since the asking. */
        int queues;

        long heldUntilMillis = Long.MIN_VALUE;
        long linkedMillis;

        Wait(String name, long askedMillis, boolean mayHaveLost, boolean isDepot) {
            this.name = name;
            this.isDepot = isDepot;
            this.askedMillis = askedMillis;
            this.mayHaveLost = mayHaveLost;
        }

        void askAfresh(long atMillis) {
            askedMillis = atMillis;
            queues = 0;
        }
    }

    private final Environment env;
    private final FleetTracker fleet;

    /** By {@link Asker#id}. */
    private final Map<String, Wait> waits = new LinkedHashMap<>();

    private long reviewedMillis;
    private long reachedMillis;
    private boolean wasBehind;

    DistantUploads(Environment env, FleetTracker fleet) {
        this.env = env;
        this.fleet = fleet;
    }

    /** @param isBehind whether this depot is, or one that it is linked to */
    void review(Set<Asker> askers, boolean isBehind) {
        reviewedMillis = env.nowMillis();
        waits.values().removeIf(wait -> wait.linkedMillis < reviewedMillis - REMEMBERED_MILLIS);
        if (waits.size() > MOST_ASKERS) {
            waits.clear();
        }
        for (Asker asker : askers) {
            waits.computeIfAbsent(asker.id(), _ -> newWait(asker)).linkedMillis = reviewedMillis;
        }
        if (!askers.isEmpty()) {
            noteDepotsInReach();
        }
        if (isBehind) {
            waits.values().forEach(this::postpone);
        }
        wasBehind = isBehind;
        if (waits.values().stream().anyMatch(this::isWatching)) {
            List<Upload> uploads = fleet.uploadsElsewhere();
            waits.values().stream().filter(this::isWatching).forEach(wait -> follow(wait, uploads));
        }
    }

    /** For a peer that is not restoring. It may have finished at another depot, and may have to ask again. */
    void forget(Session session) {
        if (!waits.isEmpty() && !session.isSuperseded()) {
            waits.remove(Asker.peerOf(session).id());
        }
    }

    /** As of the last review. */
    boolean holdsUp(Asker asker) {
        return waits.get(asker.id()) instanceof Wait wait && reviewedMillis < wait.heldUntilMillis;
    }

    /** A train that is new has lost nothing, and need not wait for the slowest link in the fleet. */
    private Wait newWait(Asker asker) {
        Session session = asker.session();
        // No depot sees a train that lists none, so nothing tells whether that is new.
        boolean mayHaveLost = session.isDepot()
                || asker.asking() != null
                || !fleet.isStranger(session)
                || env.lineage().writers().contains(asker.name());
        return new Wait(asker.name(), reviewedMillis, mayHaveLost, session.isDepot());
    }

    private void noteDepotsInReach() {
        if (reachedMillis != fleet.lastReachedMillis()) {
            reachedMillis = fleet.lastReachedMillis();
            // A depot that has just come into reach may know a train that was a stranger here.
            for (Wait wait : waits.values()) {
                if (!wait.mayHaveLost && fleet.isKnownElsewhere(wait.name)) {
                    wait.mayHaveLost = true;
                    wait.askAfresh(reviewedMillis);
                }
            }
        }
        // A depot that has run before waits for all the others, perhaps for hours, and so asks afresh as each is back.
        long returnedMillis = fleet.lastReturnedMillis();
        waits.values().stream()
                .filter(wait -> wait.isDepot && wait.askedMillis < returnedMillis)
                .forEach(wait -> wait.askAfresh(returnedMillis));
    }

    /** A queue takes so long to show. One that begins later can hold no news from before the asking. */
    private void postpone(Wait wait) {
        if (reviewedMillis < wait.askedMillis + PeerAnnouncements.HOP_MILLIS) {
            wait.queues += wasBehind ? 0 : 1;
            wait.askedMillis = wait.queues <= MOST_QUEUES ? reviewedMillis : wait.askedMillis;
        }
    }

    private boolean isWatching(Wait wait) {
        return wait.mayHaveLost
                && (wait.linkedMillis > reviewedMillis - Heartbeat.REDIAL_MILLIS || !wait.rounds.isEmpty());
    }

    private void follow(Wait wait, List<Upload> uploads) {
        Set<String> unfinished = new HashSet<>();
        for (Upload upload : uploads) {
            boolean isAdmitted = !upload.isGone()
                    && upload.depot().hasYetToReportAfter(wait.askedMillis)
                    && !upload.train().equals(wait.name);
            // A new link counts its rounds afresh.
            if ((isAdmitted || wait.rounds.containsKey(upload.train()))
                    && upload.round() - wait.rounds.merge(upload.train(), upload.round(), Math::min) < ROUNDS) {
                unfinished.add(upload.train());
                long arrivalMillis = reviewedMillis + upload.links() * PeerAnnouncements.HOP_MILLIS;
                wait.heldUntilMillis = Math.max(wait.heldUntilMillis, arrivalMillis);
            }
        }
        wait.rounds.keySet().retainAll(unfinished);
    }
}
