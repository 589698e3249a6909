package tideline.sync.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.commit.Applier;
import tideline.sync.commit.TrackedMap;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.wire.Message.AbsentDepots;
import tideline.sync.wire.Message.DiskDoubted;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.MapAnnouncement;
import tideline.sync.wire.Message.MapAtHeartbeat;
import tideline.sync.wire.Message.Overdue;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.UpstreamLag;

/** What one peer has said about itself, and what follows from that for this replica's own state. */
public final class PeerAnnouncements {
    /** The grace that a replica has for what is announced to it, and the time between two announcements. */
    public static final long HOP_MILLIS = 6_000;

    /** We promise 5 s. The rest is slack for a state that is read a moment after it is worked out. */
    private static final long GRACE_MILLIS = 4_500;

    /** A link that is still delivering this long after its last heartbeat left has the next one stuck in a queue. */
    private static final long QUEUED_MILLIS = 2_500;

    /** A lag that is over sooner is no backlog, but only writes on their way. */
    private static final long LASTING_LAG_MILLIS = 2_000;

    /** By then a new link has brought the map of what its depot is late for, of which a lag names only one write. */
    private static final long FIRST_OVERDUE_MILLIS = 3_000;

    private final Environment env;
    private final long upMillis;
    private final Role role;
    private final TrackedMap logged;
    private final TrackedMap readable;
    private final Applier applier;
    private final CatchUpDeadlines deadlines = new CatchUpDeadlines();
    private final DueBacklog backlog = new DueBacklog();
    private final SharedLag peersLag;
    private MapAnnouncement announcement;
    private long missingFromMap;
    private long recountMillis;
    private @Nullable Heartbeat heartbeat;
    private long heartbeatMillis;
    private long skewMillis;
    private long doubtedWallMillis;

    /** When the first of the heartbeats came since which a lag has been shared without a break. */
    private long sharedSinceMillis = CatchUpDeadlines.NEVER;

    private boolean hasFreshLags;
    private boolean hasUnnamedUpload;
    private long uploadRounds;

    /** The peer's position in the first heartbeat that left after this round began. */
    private long roundEnd = Long.MAX_VALUE;

    private long roundBeganMillis = Long.MIN_VALUE;

    /** When the last heartbeat left, by this replica's clock. */
    private long sentMillis;

    /** The most that this replica's clock is known to be ahead of the peer's. */
    private @Nullable Long offsetMillis;

    public PeerAnnouncements(
            Environment env,
            Role role,
            MapAnnouncement first,
            TrackedMap logged,
            TrackedMap readable,
            Applier applier) {
        this.logged = logged;
        this.readable = readable;
        this.applier = applier;
        this.env = env;
        upMillis = env.nowMillis();
        this.role = role;
        this.announcement = first;
        peersLag = new SharedLag(readable);
        on(first);
    }

    public void on(MapAnnouncement latest) {
        announcement = latest;
        long nowMillis = env.nowMillis();
        recountMillis = nowMillis;
        // It may have queued behind data, but it left before the next heartbeat did.
        long leftMillis = heartbeat == null ? nowMillis : Math.min(nowMillis, sentMillis + Heartbeat.INTERVAL_MILLIS);
        long dueMillis = latest.urgent() ? nowMillis : leftMillis + GRACE_MILLIS;
        deadlines.announce(latest.newest(), !latest.restoring(), nowMillis, dueMillis);
        keepIfDue(latest.newest(), latest.urgent() ? Long.MIN_VALUE : dueMillis);
    }

    public void on(MapAtHeartbeat named) {
        keepIfDue(named.map(), sentMillis + GRACE_MILLIS);
    }

    public void on(DiskDoubted doubted) {
        doubtedWallMillis = doubted.wallMillis();
    }

    /** 0 if it has not said, as an older release does not. */
    long doubtedWallMillis() {
        return doubtedWallMillis;
    }

    public void on(Overdue overdue) {
        peersLag.onOverdue(overdue.map());
    }

    public void on(AbsentDepots absent) {
        peersLag.onAbsent(absent.names());
    }

    public void on(Heartbeat latest, boolean streaming) {
        long nowMillis = env.nowMillis();
        sentMillis = departureOf(latest);
        if (streaming) {
            // What a depot has just caught up on is no fresh news, and gets no grace.
            boolean urgent = heartbeat == null || isBehind() || isCutOff();
            deadlines.announce(latest.logEnd(), sentMillis, urgent ? nowMillis : sentMillis + GRACE_MILLIS);
        }
        heartbeat = latest;
        heartbeatMillis = nowMillis;
        skewMillis = latest.wallMillis() - env.loop().wallMillis();
        hasFreshLags = true;
        peersLag.onHeartbeat(role == Role.DEPOT ? latest.status().lags() : List.of());
    }

    /** Crosses off what has become readable. */
    public void update(boolean streaming) {
        if (!streaming) {
            deadlines.forgetPositions();
        }
        deadlines.update(logged, readable, applier);
        if (streaming) {
            peersLag.updateStreaming(deadlines.positionsDueMillis() <= env.nowMillis());
        } else {
            peersLag.updateOnStandby(announcement.newest());
        }
    }

    /** Whether this train may be bringing writes that its maps do not name, and so has delivered nothing yet. */
    public void noteUnnamedUpload(boolean hasOne) {
        hasUnnamedUpload = hasOne;
    }

    /** Whether all that a train held as the link came up is readable here. */
    boolean hasDeliveredAny() {
        return deadlines.hasMetAny() && !hasUnnamedUpload;
    }

    public CatchUpDeadlines deadlines() {
        return deadlines;
    }

    public MapAnnouncement announcement() {
        return announcement;
    }

    /** The earliest of the peer's maps that is not yet readable here. Its latest may be too fresh for others to have. */
    public ClockMap awaited() {
        return deadlines.firstUnmetMap().orElse(announcement.newest());
    }

    /** How many writes of the peer's last map the log lacked, when they were counted within the last heartbeat. */
    public long missingFromMap() {
        if (env.nowMillis() >= recountMillis) {
            recountMillis = env.nowMillis() + Heartbeat.INTERVAL_MILLIS;
            missingFromMap = env.causalContext(env.newest()).countMissing(announcement.newest());
        }
        return missingFromMap;
    }

    public @Nullable Heartbeat heartbeat() {
        return heartbeat;
    }

    public @Nullable PeerStatus status() {
        return heartbeat == null ? null : heartbeat.status();
    }

    public long skewMillis() {
        return skewMillis;
    }

    /** The peer's own clock, as well as it can be told from its last heartbeat; never later than the truth. */
    public long echoMillis() {
        return heartbeat == null ? Long.MAX_VALUE : heartbeat.sentMillis() + env.nowMillis() - heartbeatMillis;
    }

    /** Whether the peer is a depot that can reach none of the others. */
    public boolean isCutOff() {
        return role == Role.DEPOT
                && status() instanceof PeerStatus status
                && (status.cutOff() || status.state() == ReplicaState.OFFLINE);
    }

    /** One that is restoring says that instead. An older depot that only others dial never says offline itself. */
    boolean isOffline() {
        return isCutOff() && status() instanceof PeerStatus status && status.state() != ReplicaState.RESTORING;
    }

    /** The depots, no longer linked, whose backlogs are all that the peer says that it lacks. */
    public List<String> absentDepots() {
        return peersLag.absent();
    }

    /** What the peer is late for, if this replica lacks some of that too. */
    public ClockMap sharedOverdue() {
        return peersLag.overdue();
    }

    /** Whether all that the peer has announced is here or not yet due, and no linked depot's backlog is behind it. */
    public boolean isLevel(long nowMillis) {
        return deadlines.dueMillis() > nowMillis
                && (!sharesLag() || !absentDepots().isEmpty());
    }

    /** Whether the peer is a depot whose trains may be bringing writes that this replica has lost, or has yet to say. */
    boolean mayAwaitUploads() {
        return role == Role.DEPOT
                && (!(status() instanceof PeerStatus status) || status.lags().contains(UpstreamLag.UPLOADS));
    }

    /** Whether this train would be current, but that its depot has a fellow which is restoring. */
    boolean isOnlyBehindRestoringFellow() {
        return tellsOnlyOfRestoringFellow() && deadlines.metMillis() > env.nowMillis() - HOP_MILLIS;
    }

    /** That lag goes after all others, and so hides none. */
    private boolean tellsOnlyOfRestoringFellow() {
        return status() instanceof PeerStatus status
                && status.state() != ReplicaState.RESTORING
                && !absentDepots().isEmpty()
                && status.lags().stream().allMatch(UpstreamLag.RESTORING_FELLOW::equals);
    }

    /** A train has no lags of its own, and uses their place for a signal. */
    public boolean signals(UpstreamLag signal) {
        return role == Role.TRAIN
                && status() instanceof PeerStatus status
                && status.lags().contains(signal);
    }

    boolean sharesLag() {
        return peersLag.shared() != null;
    }

    /** Whether this replica holds a map that the peer gave while it was sound, and the peer is sound still. */
    boolean hasGivenWord() {
        return deadlines.hasVouched()
                && !announcement.restoring()
                && status() instanceof PeerStatus status
                && status.state() != ReplicaState.RESTORING
                && !isCutOff()
                && !peersLag.isPeerBehindLinkedDepot();
    }

    /**
     * What is known of a lasting lag that this replica shares, which is empty once it shares none. Null if no heartbeat has
     * said either since the last call, and what an earlier link told must stand.
     */
    @Nullable
    ClockMap takeRelayed() {
        if (!hasFreshLags) {
            return null;
        }
        hasFreshLags = false;
        sharedSinceMillis = sharesLag() ? Math.min(sharedSinceMillis, heartbeatMillis) : CatchUpDeadlines.NEVER;
        if (!sharesLag() || tellsOnlyOfRestoringFellow()) {
            boolean awaitsMap = peersLag.isAnyTold() && heartbeatMillis - upMillis < FIRST_OVERDUE_MILLIS;
            return awaitsMap ? null : ClockMap.EMPTY;
        }
        // A lag that names no write may be hiding one that does.
        ClockMap named = peersLag.named();
        return sharedSinceMillis <= heartbeatMillis - LASTING_LAG_MILLIS && !named.isEmpty() ? named : null;
    }

    /** See {@link DueBacklog#take}. */
    @Nullable
    ClockMap takeBacklog(long heardMillis) {
        return backlog.take(heardMillis);
    }

    /** When this peer stops the replica from being current, unless more arrives. */
    public long dueMillis(boolean streaming, long heardMillis) {
        if (heartbeat == null || (streaming && isBehind()) || sharesLag()) {
            return Long.MIN_VALUE;
        }
        return Math.min(deadlines.dueMillis(), queuedDueMillis(heardMillis));
    }

    /**
     * All that a train had announced by this time is readable here. What it has written since it linked can have gone
     * nowhere else, and so does not count, unless it has neighbours.
     */
    public long deliveredMillis(boolean hasNeighbours, long heardMillis) {
        if (hasUnnamedUpload) {
            return Long.MIN_VALUE;
        }
        boolean hidesNews =
                hasNeighbours && heartbeat != null && queuedDueMillis(heardMillis) != CatchUpDeadlines.NEVER;
        return hidesNews ? deadlines.metMillis() : deadlines.deliveredMillis(hasNeighbours, env.nowMillis());
    }

    /** See {@link tideline.sync.wire.Sighting#isUploading}. 0 while a train keeps up. */
    public long uploadRound(boolean hasNeighbours, long heardMillis) {
        long deliveredMillis = deliveredMillis(hasNeighbours, heardMillis);
        if (hasDeliveredAny() && !(hasNeighbours && deliveredMillis <= env.nowMillis() - QUEUED_MILLIS)) {
            roundBeganMillis = Long.MIN_VALUE;
            return 0;
        }
        // The deadlines keep too few positions to follow a train that is far behind.
        if (heartbeat != null && sentMillis >= roundBeganMillis && !hasUnnamedUpload) {
            roundEnd = Math.min(roundEnd, heartbeat.logEnd());
        }
        if (deliveredMillis >= roundBeganMillis || deadlines.isReadableThrough(roundEnd)) {
            roundBeganMillis = env.nowMillis();
            roundEnd = Long.MAX_VALUE;
            uploadRounds++;
        }
        return uploadRounds;
    }

    /** The peer's own backlog, if it is a depot and that is overdue. */
    public @Nullable UpstreamLag ownLag(long heardMillis) {
        long nowMillis = env.nowMillis();
        if (role == Role.DEPOT && deadlines.overdueWrite(nowMillis) instanceof Tag witness) {
            return new UpstreamLag(witness, 1);
        }
        return isQueued(heardMillis) ? new UpstreamLag(UpstreamLag.UNNAMED, 1) : null;
    }

    /** Whether the peer is a depot whose heartbeats are stuck behind data, so that it may hold more than anyone can name. */
    private boolean isQueued(long heardMillis) {
        return role == Role.DEPOT && heartbeat != null && queuedDueMillis(heardMillis) <= env.nowMillis();
    }

    /** A third depot's backlog that this replica is owed through the peer, with one more hop, which may be one too many. */
    public @Nullable UpstreamLag relayedLag() {
        return peersLag.shared() instanceof UpstreamLag shared
                ? new UpstreamLag(shared.witness(), shared.hops() + 1)
                : null;
    }

    /** Likewise, for writes that are queued behind all that can be named, here or further up. */
    public @Nullable UpstreamLag unnamedLag(long heardMillis) {
        if (isQueued(heardMillis)) {
            return new UpstreamLag(UpstreamLag.UNNAMED, 1);
        }
        return peersLag.unnamed() instanceof UpstreamLag told ? new UpstreamLag(told.witness(), told.hops() + 1) : null;
    }

    private void keepIfDue(ClockMap map, long dueMillis) {
        if (role == Role.DEPOT) {
            backlog.add(map, dueMillis);
        }
    }

    /** What a queued heartbeat announces is unknown, so it must be taken to be something. */
    private long queuedDueMillis(long heardMillis) {
        return heardMillis - sentMillis >= QUEUED_MILLIS ? sentMillis + GRACE_MILLIS : CatchUpDeadlines.NEVER;
    }

    /** An echo errs early by however long it queued on the way out, so the best one counts, fading for drift. */
    private long departureOf(Heartbeat latest) {
        long nowMillis = env.nowMillis();
        if (latest.echoMillis() <= nowMillis) {
            long offset = latest.echoMillis() - latest.sentMillis();
            offsetMillis = offsetMillis == null ? offset : Math.max(offset, offsetMillis - 1);
        }
        return offsetMillis == null
                ? nowMillis
                : Math.clamp(latest.sentMillis() + offsetMillis, nowMillis - Heartbeat.SILENCE_MILLIS, nowMillis);
    }

    /** Whether the peer is a depot that is restoring, or lacks a third depot's backlog. */
    private boolean isBehind() {
        return role == Role.DEPOT
                && status() instanceof PeerStatus status
                && (status.state() == ReplicaState.RESTORING || !status.lags().isEmpty());
    }
}
