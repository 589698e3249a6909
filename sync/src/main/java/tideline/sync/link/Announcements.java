package tideline.sync.link;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.Role;
import tideline.sync.State;
import tideline.sync.local.Context;
import tideline.sync.local.Held;
import tideline.sync.wire.Lack;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.Holding;
import tideline.sync.wire.Message.Stance;

/** What one peer has said about itself, and what follows from that for this replica's own state. */
final class Announcements {
    /** We promise 5 s. The rest is slack for a state that is read a moment after it is worked out. */
    private static final long GRACE_MILLIS = 4_500;

    /** A link that is still delivering this long after its last heartbeat left has the next one stuck in a queue. */
    private static final long QUEUED_MILLIS = 2_500;

    private final Context context;
    private final Role role;
    private final Targets targets = new Targets();
    private Holding holding;
    private long missingFromMap;
    private long recountMillis;
    private @Nullable Heartbeat heartbeat;
    private long heartbeatMillis;
    private long skewMillis;

    /** When the last heartbeat left, by this replica's clock. */
    private long sentMillis;

    /** The most that this replica's clock is known to be ahead of the peer's. */
    private @Nullable Long offsetMillis;

    /** The peer's lack, for as long as this replica shares it. */
    private @Nullable Lack sharedLack;

    Announcements(Context context, Role role, Holding first) {
        this.context = context;
        this.role = role;
        this.holding = first;
        on(first);
    }

    void on(Holding latest) {
        holding = latest;
        long nowMillis = context.nowMillis();
        recountMillis = nowMillis;
        // It may have queued behind data, but it left before the next heartbeat did.
        long leftMillis = heartbeat == null ? nowMillis : Math.min(nowMillis, sentMillis + Session.HEARTBEAT_MILLIS);
        boolean vouches = role == Role.DEPOT && !latest.restoring();
        targets.announce(latest.newest(), vouches, nowMillis, latest.urgent() ? nowMillis : leftMillis + GRACE_MILLIS);
    }

    void on(Heartbeat latest, boolean streaming, Held readable) {
        long nowMillis = context.nowMillis();
        sentMillis = departureOf(latest);
        if (streaming) {
            // What a depot has just caught up on is no fresh news, and gets no grace.
            boolean urgent = heartbeat == null || isBehind();
            targets.announce(latest.logEnd(), sentMillis, urgent ? nowMillis : sentMillis + GRACE_MILLIS);
        }
        heartbeat = latest;
        heartbeatMillis = nowMillis;
        skewMillis = latest.wallMillis() - context.loop().wallMillis();
        latest.stance().lacks().stream()
                .filter(lack -> sharedLack != null || !readable.covers(lack.witness()))
                .min(Comparator.comparing((Lack lack) -> readable.covers(lack.witness()))
                        .thenComparingInt(Lack::hops))
                .ifPresent(lack -> sharedLack = lack);
    }

    Targets targets() {
        return targets;
    }

    Holding holding() {
        return holding;
    }

    /** The earliest of the peer's maps that is not yet readable here. Its latest may be too fresh for others to have. */
    ClockMap awaited() {
        return targets.firstUnmetMap().orElse(holding.newest());
    }

    /** How many writes of the peer's last map the log lacked, when they were counted within the last heartbeat. */
    long missingFromMap() {
        if (context.nowMillis() >= recountMillis) {
            recountMillis = context.nowMillis() + Session.HEARTBEAT_MILLIS;
            missingFromMap = context.coverage(context.newest()).countMissing(holding.newest());
        }
        return missingFromMap;
    }

    @Nullable
    Heartbeat heartbeat() {
        return heartbeat;
    }

    @Nullable
    Stance stance() {
        return heartbeat == null ? null : heartbeat.stance();
    }

    long skewMillis() {
        return skewMillis;
    }

    /** The peer's own clock, as well as it can be told from its last heartbeat; never later than the truth. */
    long echoMillis() {
        return heartbeat == null ? Long.MAX_VALUE : heartbeat.sentMillis() + context.nowMillis() - heartbeatMillis;
    }

    /** When this peer stops the replica from being current, unless more arrives. */
    long dueMillis(boolean streaming, long heardMillis) {
        if (heartbeat == null || (streaming && isBehind())) {
            return Long.MIN_VALUE;
        }
        return Math.min(targets.dueMillis(), queuedDueMillis(heardMillis));
    }

    /** The depot's backlog that this replica is owed through this peer, if there is one. */
    @Nullable
    Lack lack(boolean streaming, long heardMillis) {
        long nowMillis = context.nowMillis();
        if (!streaming || (!isBehind() && targets.positionsDueMillis() > nowMillis)) {
            sharedLack = null;
        }
        if (role == Role.DEPOT && targets.overdueWrite(nowMillis) instanceof Tag witness) {
            return new Lack(witness, 1);
        }
        if (role == Role.DEPOT && streaming && heartbeat != null && queuedDueMillis(heardMillis) <= nowMillis) {
            return new Lack(Lack.UNNAMED, 1);
        }
        return sharedLack == null || sharedLack.hops() == Lack.MAX_HOPS
                ? null
                : new Lack(sharedLack.witness(), sharedLack.hops() + 1);
    }

    /** What a queued heartbeat announces is unknown, so it must be taken to be something. */
    private long queuedDueMillis(long heardMillis) {
        return heardMillis - sentMillis >= QUEUED_MILLIS ? sentMillis + GRACE_MILLIS : Targets.NEVER;
    }

    /** An echo errs early by however long it queued on the way out, so the best one counts, fading for drift. */
    private long departureOf(Heartbeat latest) {
        long nowMillis = context.nowMillis();
        if (latest.echoMillis() <= nowMillis) {
            long offset = latest.echoMillis() - latest.sentMillis();
            offsetMillis = offsetMillis == null ? offset : Math.max(offset, offsetMillis - 1);
        }
        return offsetMillis == null
                ? nowMillis
                : Math.clamp(latest.sentMillis() + offsetMillis, nowMillis - Link.SILENCE_MILLIS, nowMillis);
    }

    /** Whether the peer is a depot that is restoring, or lacks a third depot's backlog. */
    private boolean isBehind() {
        return role == Role.DEPOT
                && stance() instanceof Stance stance
                && (stance.state() == State.RESTORING || !stance.lacks().isEmpty());
    }
}
