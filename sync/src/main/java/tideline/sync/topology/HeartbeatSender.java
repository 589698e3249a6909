package tideline.sync.topology;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.fleet.FleetTracker;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.link.Session.Lags;
import tideline.sync.metadata.Claim;
import tideline.sync.model.ReplicaState;
import tideline.sync.state.PeerAnnouncements;
import tideline.sync.state.ReplicaStateTracker;
import tideline.sync.state.Surroundings;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.UpstreamLag;

/** Decides what each peer is told about this replica, and when: heartbeats, what it still lacks, and its map. */
final class HeartbeatSender {
    private static final long MAP_INTERVAL_MILLIS = 1_000;

    /** A depot with many standby links sends its map down only this many of them at each tick. */
    private static final int STANDBY_MAPS_A_TICK = 3;

    /** A lag that is over sooner is worth no map. */
    private static final long LASTING_MILLIS = 1_000;

    private static final long NOT_BEHIND = Long.MAX_VALUE;

    /**
     * @param by null if it is owed by trains, or by a depot that is no longer linked
     * @param absent the depots that it is for, if they are no longer linked
     */
    private record Owed(@Nullable Session by, UpstreamLag lag, List<String> absent) {}

    private final Environment env;
    private final ReplicaStateTracker stateTracker;
    private final Surroundings around;

    /** Null on a train. */
    private final @Nullable AwaitedUploads uploads;

    private boolean toldRestoring;
    private long behindSinceMillis = NOT_BEHIND;

    HeartbeatSender(
            Environment env, ReplicaStateTracker stateTracker, Surroundings around, @Nullable FleetTracker fleet) {
        this.around = around;
        this.env = env;
        this.stateTracker = stateTracker;
        this.uploads = fleet == null ? null : new AwaitedUploads(env, fleet);
        this.toldRestoring = stateTracker.isRestoring();
    }

    /** Sends whatever is news, and the heartbeats that are due. */
    void announce(List<Session> sessions, int root) {
        if (toldRestoring != stateTracker.isRestoring()) {
            toldRestoring = stateTracker.isRestoring();
            sessions.forEach(session -> session.told().sendMap(true));
        }
        ReplicaStateTracker.Report report = stateTracker.report();
        if (uploads == null) {
            AskingRelay.relay(sessions, env.name(), stateTracker.asking());
            boolean isLate = isUploadLate(sessions);
            sessions.forEach(session -> session.sendHeartbeatIfDue(report, root, signalsFor(session, isLate)));
            return;
        }
        List<Owed> owed = owed(sessions);
        noteWhetherBehind(owed, sessions);
        boolean isInTouch = isInTouch(sessions);
        // What was uploaded is due there at once. A train learns that from the position in the heartbeat.
        uploads.review(sessions, behindSinceMillis != NOT_BEHIND).stream()
                .filter(Session::isDepot)
                .forEach(asker -> asker.told().sendMap(true));
        uploads.answer(sessions);
        List<Owed> owedForTrains = withRestoringFellows(owed, sessions, isInTouch);
        for (Session session : sessions) {
            List<Owed> toTell = withUploadsFor(session, session.isDepot() ? owed : owedForTrains);
            session.sendHeartbeatIfDue(report, root, lagsFor(session, toTell, isInTouch));
        }
    }

    /** Whether this is a depot that is offline, or behind one that it is linked to. */
    boolean isUnsound(List<Session> sessions) {
        return env.isDepot() && (behindSinceMillis != NOT_BEHIND || !isInTouch(sessions));
    }

    /** A depot that holds a lag's witness may still lack the rest, and only a map can tell it. */
    void tellOverdue(List<Session> sessions) {
        if (behindSinceMillis <= env.nowMillis() - LASTING_MILLIS) {
            List<Tag> heads = new ArrayList<>();
            stateTracker.gaps().open().stream()
                    .filter(claim -> claim.kind() == Claim.Kind.BACKLOG
                            && around.isLinked(claim.holder().name()))
                    .forEach(claim -> heads.addAll(claim.writes().heads()));
            sessions.forEach(
                    session -> heads.addAll(session.heard().sharedOverdue().heads()));
            ClockMap overdue = ClockMap.of(heads).notPlainlyIn(env.store().applied());
            sessions.stream()
                    .filter(Session::isDepot)
                    .forEach(depot -> depot.gaps().tellOverdue(overdue));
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
                    : session.isJudgedAsStreaming()
                            ? isUploadHiddenFrom(session, sessions)
                            : standbyMaps < STANDBY_MAPS_A_TICK && !session.isFollower();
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

    /** A follower's depot cannot see its stream to its parent, and must know of a slow one before it gives its word to anybody. */
    private boolean isUploadHiddenFrom(Session depot, List<Session> sessions) {
        return isUploadLate(sessions)
                && !env.newest()
                        .notPlainlyIn(depot.heard().announcement().newest())
                        .isEmpty();
    }

    private static boolean isUploadLate(List<Session> sessions) {
        return sessions.stream()
                .filter(each -> each.link().isNeighbour() && each.isWanted())
                .anyMatch(parent -> parent.told().isPeerLate() || parent.heard().signals(UpstreamLag.LATE_ABOVE));
    }

    /** A train that lists no depot cannot tell one that its upload is late, so those below it do. */
    private Lags signalsFor(Session peer, boolean isLate) {
        return isLate && NeighbourTree.isChild(peer, env.name())
                ? new Lags(List.of(UpstreamLag.LATE_ABOVE), List.of(), true)
                : Lags.NONE;
    }

    private List<Owed> owed(List<Session> sessions) {
        List<Owed> owed = new ArrayList<>();
        for (Session session : sessions) {
            PeerAnnouncements heard = session.heard();
            if (heard.ownLag(session.heardMillis()) instanceof UpstreamLag lag) {
                owed.add(new Owed(session, lag, List.of()));
            } else if (heard.relayedLag() instanceof UpstreamLag lag) {
                owed.add(new Owed(session, lag, heard.absentDepots()));
            } else if (session.isDepot()
                    && stateTracker.relayedBy(session.link().name()) instanceof Tag witness) {
                // A new link has yet to say whether that is over.
                owed.add(new Owed(
                        session,
                        new UpstreamLag(witness, 1),
                        List.of(session.link().name())));
            }
        }
        stateTracker
                .absentBacklogs(around)
                .forEach(backlog ->
                        owed.add(new Owed(null, new UpstreamLag(backlog.witness(), 1), List.of(backlog.depot()))));
        owed.sort(Comparator.comparingInt(each -> each.lag().hops()));
        // Whoever comes to hold what those name still lacks what is queued. These go last, since few are told.
        for (Owed named : List.copyOf(owed)) {
            if (named.by() instanceof Session by
                    && by.heard().unnamedLag(by.heardMillis()) instanceof UpstreamLag unnamed
                    && !named.lag().witness().equals(UpstreamLag.UNNAMED)) {
                owed.add(new Owed(by, unnamed, List.of()));
            }
        }
        return owed;
    }

    /**
     * A depot that streams with a restoring one is catching up, and its trains must not be more hopeful. That is told as if
     * the fellow were absent, so that it keeps no train restoring.
     */
    private static List<Owed> withRestoringFellows(List<Owed> owed, List<Session> sessions, boolean isInTouch) {
        Stream<Owed> fellows = sessions.stream()
                .filter(session -> session.isDepot() && session.isStreaming())
                .filter(depot ->
                        depot.heard().status() instanceof PeerStatus status && status.state() == ReplicaState.RESTORING)
                .map(depot -> new Owed(
                        depot,
                        isInTouch ? UpstreamLag.RESTORING_FELLOW : new UpstreamLag(UpstreamLag.UNNAMED, 1),
                        List.of(depot.link().name())));
        return Stream.concat(owed.stream(), fellows).toList();
    }

    private List<Owed> withUploadsFor(Session peer, List<Owed> owed) {
        return uploads != null && uploads.holdsUp(peer)
                ? Stream.concat(Stream.of(new Owed(null, UpstreamLag.UPLOADS, List.of())), owed.stream())
                        .toList()
                : owed;
    }

    /** A depot on standby learns from a map whether a lag was withdrawn because its writes have come, or are gone. */
    private void noteWhetherBehind(List<Owed> owed, List<Session> sessions) {
        boolean isBehind = owed.stream().anyMatch(each -> each.absent().isEmpty());
        if (!isBehind && behindSinceMillis <= env.nowMillis() - LASTING_MILLIS) {
            sessions.stream()
                    .filter(session -> session.isDepot()
                            && !session.isStreaming()
                            && !session.told().isMapCurrent())
                    .forEach(session -> session.told().sendMap(false));
        }
        behindSinceMillis = isBehind ? Math.min(behindSinceMillis, env.nowMillis()) : NOT_BEHIND;
    }

    /** Until a depot's first heartbeat, nobody knows what it is missing itself. */
    private boolean isInTouch(List<Session> sessions) {
        return !stateTracker.report().cutOff()
                && !stateTracker.mayHaveMissedWrites(around)
                && sessions.stream()
                        .noneMatch(
                                session -> session.isDepot() && session.heard().heartbeat() == null);
    }

    /**
     * No peer is told what it owes itself, or two depots would each wait for the other. Lags for absent depots do not
     * hold up a replica that is restoring, so they are told only when they can hide no other.
     */
    private static Lags lagsFor(Session peer, List<Owed> owed, boolean isInTouch) {
        if (owed.isEmpty() && isInTouch) {
            return Lags.NONE;
        }
        // A lag dies out at so many hops, in case it has found a loop. No loop goes through a train.
        List<Owed> toTell = owed.stream()
                .filter(each ->
                        each.by() != peer && (!peer.isDepot() || each.lag().hops() <= UpstreamLag.MAX_HOPS))
                .toList();
        boolean isBehindLinked = toTell.stream().anyMatch(each -> each.absent().isEmpty());
        List<Owed> told = toTell.stream()
                .filter(each -> each.absent().isEmpty() == isBehindLinked)
                .limit(UpstreamLag.MOST_IN_A_HEARTBEAT)
                .toList();
        return new Lags(
                told.stream()
                        .map(Owed::lag)
                        .map(lag -> new UpstreamLag(lag.witness(), Math.min(lag.hops(), UpstreamLag.MAX_HOPS)))
                        .toList(),
                told.stream().limit(1).flatMap(each -> each.absent().stream()).toList(),
                isInTouch && !isBehindLinked);
    }
}
