package tideline.sync.link;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.sync.Event;
import tideline.sync.State;
import tideline.sync.local.Context;
import tideline.sync.local.MemoKeeper;
import tideline.sync.local.Salvager;
import tideline.sync.wire.Message.Stance;

/**
 * Works out the replica's {@link State}. What it publishes is not a state but deadlines, so a reader on any thread gets
 * the truth for the moment of asking, even if the loop has been stopped since.
 */
public final class Standing {
    /** No chain of depots is longer, so by this radius every reachable depot has been counted. */
    private static final int WHOLE_FLEET_RADIUS = 64;

    /** What the replica tells all its peers. */
    record Report(State state, boolean cutOff, int newFleetRadius) {}

    private record Deadlines(boolean restoring, long offlineMillis, long behindMillis) {
        State at(long nowMillis) {
            if (restoring) {
                return State.RESTORING;
            }
            if (nowMillis >= offlineMillis) {
                return State.OFFLINE;
            }
            return nowMillis >= behindMillis ? State.CATCHING_UP : State.CURRENT;
        }
    }

    private final Context context;
    private final Fleet fleet;
    private final Salvager salvager;
    private volatile Deadlines deadlines;
    private boolean needsRestoring;
    private @Nullable State reported;
    private int newFleetRadius;
    private @Nullable Long currentAsOfMillis;

    public Standing(Context context, Fleet fleet, Salvager salvager, boolean restoring) {
        this.context = context;
        this.fleet = fleet;
        this.salvager = salvager;
        boolean alone = context.settings().peers().isEmpty();
        needsRestoring = restoring && !(isSoleDepot() && salvager.isComplete());
        deadlines = new Deadlines(
                needsRestoring || salvager.isPending(), alone ? Targets.NEVER : Long.MIN_VALUE, Targets.NEVER);
        if (isSoleDepot()) {
            fleet.found();
        }
    }

    /** From any thread. */
    public State state() {
        return deadlines.at(context.nowMillis());
    }

    /** What the memo should say. The state follows once it does, so that a crash cannot take the state back. */
    public boolean needsRestoring() {
        return needsRestoring;
    }

    /** Whether it has yet to catch up from a depot, and may hope to. */
    public boolean awaitsDepot() {
        return needsRestoring && !isSoleDepot();
    }

    public @Nullable Long currentAsOfMillis() {
        return currentAsOfMillis;
    }

    boolean isRestoring() {
        return deadlines.restoring();
    }

    void onOldDisk(String peer, Dialler dialler) {
        context.report(new Event.OldDisk(peer));
        needsRestoring |= dialler.hasPeers() || !context.isDepot();
    }

    Report report() {
        return new Report(state(), context.nowMillis() >= deadlines.offlineMillis(), newFleetRadius);
    }

    /** @param sessions all but those with neighbours, whose word says nothing about the fleet */
    void publish(List<Session> sessions, Dialler dialler, MemoKeeper memo) {
        long nowMillis = context.nowMillis();
        long offlineMillis = dialler.hasPeers() ? Long.MIN_VALUE : Targets.NEVER;
        long behindMillis = Targets.NEVER;
        long metMillis = Long.MIN_VALUE;
        boolean vouched = false;
        for (Session session : sessions) {
            behindMillis = Math.min(
                    behindMillis,
                    session.heard()
                            .dueMillis(
                                    session.isJudgedAsStreaming(),
                                    session.link().heardMillis()));
            if (session.isDepot()) {
                offlineMillis = Math.max(offlineMillis, session.link().heardMillis() + Link.SILENCE_MILLIS);
                metMillis = Math.max(metMillis, session.heard().targets().metMillis());
                vouched |= session.heard().targets().hasVouched();
            }
        }
        // A depot that knows of writes which it has lost knows that the fleet is not new. A train may bring them back.
        boolean mayBeNewFleet = isRestoring() && context.isDepot() && salvager.isComplete();
        newFleetRadius = mayBeNewFleet && dialler.hasHeardFromAll() ? radiusAmong(sessions) : 0;
        if (needsRestoring && mayBeNewFleet && (isSoleDepot() || newFleetRadius == WHOLE_FLEET_RADIUS)) {
            fleet.found();
            needsRestoring = false;
        }
        needsRestoring &= !(vouched
                && sessions.stream()
                        .allMatch(session -> session.heard().targets().dueMillis() > nowMillis));
        boolean restoring = needsRestoring || salvager.isPending() || (isRestoring() && memo.stillSaysRestoring());
        deadlines = new Deadlines(restoring, offlineMillis, behindMillis);

        State state = deadlines.at(nowMillis);
        if (state == State.CURRENT) {
            currentAsOfMillis = context.loop().wallMillis() - (metMillis == Long.MIN_VALUE ? 0 : nowMillis - metMillis);
        }
        if (state != reported) {
            reported = state;
            context.report(new Event.StateChanged(state));
            context.changed();
        }
    }

    private boolean isSoleDepot() {
        return context.isDepot() && context.settings().peers().isEmpty();
    }

    /** One more than the least of its neighbours', and 0 if any of them has something to restore from. */
    private static int radiusAmong(List<Session> sessions) {
        int radius = WHOLE_FLEET_RADIUS;
        for (Session session : sessions) {
            if (session.isDepot()) {
                if (!(session.heard().stance() instanceof Stance stance) || stance.state() != State.RESTORING) {
                    return 0;
                }
                radius = Math.min(radius, stance.newFleetRadius() + 1);
            }
        }
        return radius;
    }
}
