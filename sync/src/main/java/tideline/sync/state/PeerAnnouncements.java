package tideline.sync.state;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.commit.Applier;
import tideline.sync.commit.TrackedMap;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.MapAnnouncement;
import tideline.sync.wire.Message.MapAtHeartbeat;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.UpstreamLag;

/** What one peer has said about itself, and what follows from that for this replica's own state. */
public final class PeerAnnouncements {

    /**
     * How much of a depot's word counts. Only in a large fleet is that less than all.
     *
     * @param isFar see {@link PeerState#isFar}
     * @param isStraggler see {@link Stragglers}
     * @param isInFullMesh see {@link FullMesh}
     */
    record Regard(boolean isFar, boolean isStraggler, boolean isInFullMesh) {
        static final Regard FULL = new Regard(false, false, false);

        boolean takesLags() {
            return !isStraggler && !isInFullMesh;
        }
    }

    /** We promise 5 s. The rest is slack for a state that is read a moment after it is worked out. */
    private static final long GRACE_MILLIS = 4_500;

    /** A link that is still delivering this long after its last heartbeat left has the next one stuck in a queue. */
    private static final long QUEUED_MILLIS = 2_500;

    /** Time for two ticks, at which a depot can be found slow before its announcements fall due. */
    private static final long WARNING_MILLIS = 1_000;

    private final Environment env;
    private final Role role;
    private final TrackedMap logged;
    private final TrackedMap readable;
    private final Applier applier;
    private final long openedMillis;

    private final CatchUpDeadlines deadlines = new CatchUpDeadlines();
    private final CatchUpDeadlines shareDeadlines = new CatchUpDeadlines();
    private final DueMaps dueMaps = new DueMaps();
    private MapAnnouncement announcement;

    /** What was lacking of all the peer's shares, when the last came. */
    private ClockMap share = ClockMap.EMPTY;

    /** Whether that one is waiting for the heartbeat that dates it. */
    private boolean isShareUndated;

    private Regard regard = Regard.FULL;

    /** What was overdue as the peer became a straggler. Its target has usually the same, unless a namesake has ended that. */
    private ClockMap owedByStraggler = ClockMap.EMPTY;

    /** Whether the last heartbeat has been judged as a stream's. Its sender may have been put on standby only for its silence since. */
    private boolean wereLagsStreamed;

    /** The last named lag that this replica shared, until the writes that ended it at the peer have come here too. */
    private @Nullable UpstreamLag lastShared;

    /** The peer's map as it stopped telling that lag. */
    private ClockMap mapAfterLag = ClockMap.EMPTY;

    private long missingFromMap;
    private long recountMillis;
    private @Nullable Heartbeat heartbeat;
    private long heartbeatMillis;
    private long skewMillis;

    /** When the last heartbeat left, by this replica's clock. The first leaves as the link comes up. */
    private long sentMillis;

    /** The last heartbeat and all that follows it left no earlier than this. It is the link's opening until an echo dates one. */
    private long earliestSentMillis;

    /** That time, as of the last time that no map or position was missing, or that of the last share that was met by then. */
    private long completeMillis = Long.MIN_VALUE;

    /** The most that this replica's clock is known to be ahead of the peer's. */
    private @Nullable Long offsetMillis;

    private long assumedOffsetMillis;

    public PeerAnnouncements(
            Environment env,
            Role role,
            MapAnnouncement first,
            long openedMillis,
            TrackedMap logged,
            TrackedMap readable,
            Applier applier) {
        this.logged = logged;
        this.readable = readable;
        this.applier = applier;
        this.env = env;
        this.role = role;
        this.announcement = first;
        this.openedMillis = openedMillis;
        earliestSentMillis = openedMillis;
        sentMillis = env.nowMillis();
        on(new MapAnnouncement(first.newest(), first.restoring(), true, first.needsSnapshot()));
    }

    public void on(MapAnnouncement latest) {
        announcement = latest;
        long nowMillis = env.nowMillis();
        recountMillis = nowMillis;
        // It may have queued behind data, but it left before the next heartbeat did.
        long leftMillis = heartbeat == null ? nowMillis : Math.min(nowMillis, sentMillis + Heartbeat.INTERVAL_MILLIS);
        long dueMillis = latest.urgent() ? nowMillis : leftMillis + GRACE_MILLIS;
        deadlines.announce(latest.newest(), !latest.restoring(), earliestSentMillis, nowMillis, dueMillis);
        if (regard.isFar() && !latest.urgent()) {
            dueMaps.addFarMap(latest.newest(), dueMillis);
        } else {
            keepIfDue(latest.newest(), latest.urgent() ? DueMaps.AT_ONCE : dueMillis);
        }
    }

    /** For the heads of a depot's share that have moved. It counts from the heartbeat that follows it. */
    public void onShare(ClockMap heads) {
        share = share.where(head -> !readable.covers(head)).union(heads);
        isShareUndated = true;
    }

    public void on(MapAtHeartbeat named) {
        keepIfDue(named.map(), sentMillis + GRACE_MILLIS);
    }

    public void on(Heartbeat latest, boolean streaming) {
        long nowMillis = env.nowMillis();
        sentMillis = departureOf(latest);
        if (offsetMillis != null) {
            earliestSentMillis = Math.clamp(latest.sentMillis() + offsetMillis, earliestSentMillis, nowMillis);
        }
        if (isShareUndated) {
            isShareUndated = false;
            shareDeadlines.announce(share, false, earliestSentMillis, nowMillis, sentMillis + GRACE_MILLIS);
            dueMaps.addShare(share, sentMillis + GRACE_MILLIS);
        }
        if (streaming) {
            // What a depot has just caught up on is no fresh news, and gets no grace.
            boolean urgent = hasLags()
                    || (!env.isDepot() && (heartbeat == null || isCutOff() || (role == Role.DEPOT && saysRestoring())));
            deadlines.announce(latest.logEnd(), earliestSentMillis, urgent ? nowMillis : sentMillis + GRACE_MILLIS);
        }
        if (lastShared != null && (toldLagThatIsShared() != null || (streaming && hasLags()))) {
            mapAfterLag = announcement.newest();
        }
        heartbeat = latest;
        heartbeatMillis = nowMillis;
        skewMillis = latest.wallMillis() - env.loop().wallMillis();
        wereLagsStreamed = streaming;
        reviewLastShared(streaming);
    }

    void regardAs(Regard now) {
        if (now.isStraggler() && !regard.isStraggler() && hasYieldedTarget()) {
            owedByStraggler = deadlines.overdue(env.nowMillis()).union(shareDeadlines.overdue(env.nowMillis()));
        }
        regard = now;
        if (!regard.takesLags()) {
            lastShared = null;
            mapAfterLag = ClockMap.EMPTY;
        }
    }

    /** Crosses off what has become readable. */
    public void update(boolean streaming) {
        if (!streaming) {
            deadlines.forgetPositions();
        }
        deadlines.update(logged, readable, applier);
        shareDeadlines.update(logged, readable, applier);
        wereLagsStreamed |= streaming;
        reviewLastShared(streaming);
        if (heartbeat != null && deadlines.areAllMet()) {
            long metMillis = shareDeadlines.areAllMet() ? earliestSentMillis : shareDeadlines.metMillis();
            completeMillis = Math.max(completeMillis, metMillis);
        }
    }

    /** All that the peer had announced by then is readable here. It is the least long until its first map is. */
    long completeMillis() {
        return Math.max(completeMillis, deadlines.metMillis());
    }

    /** Whether all that the peer held as the link came up is readable here. */
    public boolean hasDeliveredAny() {
        return deadlines.hasMetAny();
    }

    /** Whether all that the peer had announced by that time is readable here. */
    public boolean hasDeliveredAsOf(long millis) {
        return (deadlines.areAllMet() && shareDeadlines.areAllMet()) || completeMillis() >= millis;
    }

    public CatchUpDeadlines deadlines() {
        return deadlines;
    }

    /** Announced writes that have not even reached the log, if there are any. */
    public @Nullable StallDetector stallDetector() {
        StallDetector ofMaps = deadlines.stallDetector();
        StallDetector ofShares = shareDeadlines.stallDetector();
        return ofMaps == null || (ofShares != null && ofShares.sinceMillis() < ofMaps.sinceMillis())
                ? ofShares
                : ofMaps;
    }

    /** An overdue write that is not yet readable, if there is one. */
    @Nullable
    Tag overdueWrite() {
        if (regard.isStraggler()) {
            return null;
        }
        return deadlines.overdueWrite(env.nowMillis()) instanceof Tag late
                ? late
                : shareDeadlines.overdueWrite(env.nowMillis());
    }

    /** If not, the peer's heartbeats and routine maps can do no more than set a {@linkplain #dueMillis deadline}. */
    public boolean takesLags() {
        return regard.takesLags();
    }

    boolean isStraggler() {
        return regard.isStraggler();
    }

    /** Whether its last heartbeat left a moment ago. */
    boolean isPunctual() {
        return wasAliveAfter(env.nowMillis() - QUEUED_MILLIS);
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

    /** Of the last heartbeat and the one that it echoed, with their waits for both loops. */
    public long roundTripMillis() {
        return heartbeat == null || heartbeat.echoMillis() > heartbeatMillis
                ? 0
                : heartbeatMillis - heartbeat.echoMillis();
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

    /** By its last heartbeat. A depot that is bootstrapped still says so while its roll call is open. */
    public boolean saysRestoring() {
        return status() instanceof PeerStatus status && status.state() == ReplicaState.RESTORING;
    }

    public void makeLatestMapDue() {
        keepIfDue(announcement.newest(), DueMaps.AT_ONCE);
    }

    long openedMillis() {
        return openedMillis;
    }

    boolean hasYieldedTarget() {
        return dueMaps.hasYieldedAny();
    }

    /** See {@link DueMaps#take}. What a straggler has announced waits until it has recovered. */
    DueMaps.@Nullable Due takeTarget(long heardMillis, long sequence, boolean hasTargets) {
        return regard.isStraggler() ? null : dueMaps.take(heardMillis, sequence, hasTargets);
    }

    /** When a depot's announcements stop this replica from being current, unless more arrives. */
    public long dueMillis(long heardMillis) {
        if (regard.isStraggler()) {
            if (readable.firstMissing(owedByStraggler, 0) == owedByStraggler.size()) {
                owedByStraggler = ClockMap.EMPTY;
            }
            return owedByStraggler.isEmpty() ? CatchUpDeadlines.NEVER : Pending.ALREADY;
        }
        return earliestDueMillis(heardMillis);
    }

    /**
     * Whether counting a depot's word is about to take this replica out of {@code current}, or has done. One that has been silent
     * for the whole grace will come back with a backlog.
     */
    public boolean isHoldingUp(long heardMillis) {
        boolean saysBehind = status() instanceof PeerStatus status
                && (status.state() != ReplicaState.CURRENT || !status.lags().isEmpty());
        return earliestDueMillis(heardMillis) <= env.nowMillis() + WARNING_MILLIS
                || heardMillis <= env.nowMillis() - GRACE_MILLIS
                || (saysBehind && !regard.isInFullMesh());
    }

    private long earliestDueMillis(long heardMillis) {
        return Math.min(Math.min(deadlines.dueMillis(), shareDeadlines.dueMillis()), queuedDueMillis(heardMillis));
    }

    /**
     * The nearest of a depot's lags that this replica shares. A train shares all. A depot shares only what it really lacks,
     * or one late depot would mark a whole mesh. A lag that has ended at the peer lasts while its writes cross the link.
     */
    public @Nullable UpstreamLag sharedLag() {
        if (toldLagThatIsShared() instanceof UpstreamLag told) {
            return told;
        }
        int at = readable.firstMissing(mapAfterLag, 0);
        return lastShared == null || at == mapAfterLag.size()
                ? lastShared
                : new UpstreamLag(new Tag(mapAfterLag.clock(at), mapAfterLag.tick(at)), lastShared.hops());
    }

    /** It never waits for the witness itself, since the lag may have ended because that write is lost. */
    private void reviewLastShared(boolean streaming) {
        if (!env.isDepot()) {
            return;
        }
        if (toldLagThatIsShared() instanceof UpstreamLag told) {
            // An urgent map follows a lag that has no name.
            lastShared = told.witness().equals(UpstreamLag.UNNAMED) ? lastShared : told;
        } else if (lastShared != null && streaming && hasLags() && heartbeat != null) {
            // The hops must go on growing, so that a lag which has found a loop dies out.
            int hops = heartbeat.status().lags().getFirst().hops();
            lastShared = new UpstreamLag(lastShared.witness(), Math.max(hops, lastShared.hops()));
        } else if (lastShared != null
                && deadlines.dueMillis() > env.nowMillis()
                && readable.firstMissing(mapAfterLag, 0) == mapAfterLag.size()) {
            lastShared = null;
            mapAfterLag = ClockMap.EMPTY;
        }
    }

    private @Nullable UpstreamLag toldLagThatIsShared() {
        return heartbeat == null
                        || role != Role.DEPOT
                        || regard.isStraggler()
                        || heartbeat.status().lags().isEmpty()
                ? null
                : heartbeat.status().lags().stream()
                        .filter(lag -> regard.takesLags() || lag.isFirstHand())
                        .filter(lag -> !env.isDepot()
                                || (lag.witness().equals(UpstreamLag.UNNAMED)
                                        ? wereLagsStreamed
                                        : !readable.covers(lag.witness())))
                        .min(Comparator.comparingInt(UpstreamLag::hops))
                        .orElse(null);
    }

    /** Whether the peer is a depot whose heartbeats are stuck behind data, so that it may hold more than anyone can name. */
    public boolean isQueued(long heardMillis) {
        return role == Role.DEPOT && !regard.isStraggler() && queuedDueMillis(heardMillis) <= env.nowMillis();
    }

    private void keepIfDue(ClockMap map, long dueMillis) {
        if (role == Role.DEPOT) {
            dueMaps.addMap(map, dueMillis);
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
        // Until the first echo, the peer's own clock says how long after its first heartbeat each later one left.
        if (heartbeat == null) {
            assumedOffsetMillis = sentMillis - latest.sentMillis();
        }
        long leftMillis = latest.sentMillis() + (offsetMillis == null ? assumedOffsetMillis : offsetMillis);
        return Math.clamp(leftMillis, nowMillis - Heartbeat.SILENCE_MILLIS, nowMillis);
    }

    /** A depot that is overdue with a position in its peer's log can name no lag, but it does say that it is catching up. */
    boolean hasLags() {
        return role == Role.DEPOT
                && regard.takesLags()
                && status() instanceof PeerStatus status
                && (!status.lags().isEmpty() || (!env.isDepot() && status.state() == ReplicaState.CATCHING_UP));
    }

    boolean wasAliveAfter(long millis) {
        return heartbeat != null && sentMillis > millis;
    }

    boolean wasLastSentBefore(long millis) {
        return heartbeat != null && sentMillis < millis;
    }

    /** Whether the last heartbeat left before then, and said that the peer was catching up. */
    boolean wasLastBehindBefore(long millis) {
        return regard.takesLags()
                && wasLastSentBefore(millis)
                && status() instanceof PeerStatus status
                && status.state() == ReplicaState.CATCHING_UP;
    }
}
