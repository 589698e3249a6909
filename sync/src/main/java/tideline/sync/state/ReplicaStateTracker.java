package tideline.sync.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.sync.commit.Salvager;
import tideline.sync.host.Environment;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.metadata.KnownDepots;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.PeerStatus;

/**
 * Works out the replica's {@link ReplicaState}. What it publishes is not a state but deadlines, so a reader on any thread gets
 * the truth for the moment of asking, even if the loop has been stopped since.
 */
public final class ReplicaStateTracker {
    /** No chain of depots is longer, so by this radius every reachable depot has been counted. */
    private static final int WHOLE_FLEET_RADIUS = 64;

    /** A link that is up, as far as it bears on the state. */
    public interface LinkedPeer {
        boolean isDepot();

        PeerAnnouncements heard();

        /** When any byte last came. */
        long heardMillis();

        /** Whether this replica must keep up with the positions that the peer announces, as well as with its maps. */
        boolean isJudgedAsStreaming();
    }

    /** The peers in the settings. */
    public interface ConfiguredPeers {
        /** Whether there is any, other than this replica itself. */
        boolean hasPeers();

        boolean hasHeardFromAll();
    }

    /** What the replica tells all its peers. */
    public record Report(ReplicaState state, boolean cutOff, int newFleetRadius) {}

    private record Deadlines(boolean restoring, long offlineMillis, long behindMillis) {
        ReplicaState at(long nowMillis) {
            if (restoring) {
                return ReplicaState.RESTORING;
            }
            if (nowMillis >= offlineMillis) {
                return ReplicaState.OFFLINE;
            }
            return nowMillis >= behindMillis ? ReplicaState.CATCHING_UP : ReplicaState.CURRENT;
        }
    }

    private final Environment env;
    private final FleetMembership fleet;
    private final KnownDepots fellows;
    private final Salvager salvager;
    private volatile Deadlines deadlines;
    private boolean needsRestoring;
    private @Nullable ReplicaState reported;
    private int newFleetRadius;
    private @Nullable Long currentAsOfMillis;

    public ReplicaStateTracker(
            Environment env, FleetMembership fleet, KnownDepots fellows, Salvager salvager, boolean restoring) {
        this.env = env;
        this.fleet = fleet;
        this.fellows = fellows;
        this.salvager = salvager;
        boolean alone = env.settings().peers().isEmpty() && !env.settings().hasNeighbours();
        needsRestoring = restoring && !(isSoleDepot() && salvager.isComplete());
        deadlines = new Deadlines(
                needsRestoring || salvager.isPending(),
                alone ? CatchUpDeadlines.NEVER : Long.MIN_VALUE,
                CatchUpDeadlines.NEVER);
        if (isSoleDepot()) {
            fleet.found();
        }
    }

    /** From any thread. */
    public ReplicaState state() {
        return deadlines.at(env.nowMillis());
    }

    /** What the saved metadata should say. The state follows once it does, so that a crash cannot take the state back. */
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

    public boolean isRestoring() {
        return deadlines.restoring();
    }

    public void onOldDisk(String peer, ConfiguredPeers configured) {
        env.report(new ReplicaEvent.OldDisk(peer));
        needsRestoring |= configured.hasPeers() || !env.isDepot();
    }

    public Report report() {
        // A depot that only the others dial has no peers, and so is never offline.
        boolean cutOff = env.nowMillis() >= deadlines.offlineMillis() || fellows.areAllAbsent();
        return new Report(state(), cutOff, newFleetRadius);
    }

    /** @param linked all but those with neighbours, whose word says nothing about the fleet */
    public void publish(List<? extends LinkedPeer> linked, ConfiguredPeers configured, boolean savedAsRestoring) {
        long nowMillis = env.nowMillis();
        boolean alone = !configured.hasPeers() && !env.settings().hasNeighbours();
        long offlineMillis = alone ? CatchUpDeadlines.NEVER : Long.MIN_VALUE;
        long behindMillis = CatchUpDeadlines.NEVER;
        long metMillis = Long.MIN_VALUE;
        boolean vouched = false;
        for (LinkedPeer each : linked) {
            behindMillis =
                    Math.min(behindMillis, each.heard().dueMillis(each.isJudgedAsStreaming(), each.heardMillis()));
            if (each.isDepot()) {
                offlineMillis = Math.max(offlineMillis, each.heardMillis() + Heartbeat.SILENCE_MILLIS);
                metMillis = Math.max(metMillis, each.heard().deadlines().metMillis());
                vouched |= each.heard().deadlines().hasVouched();
            }
        }
        // A depot that knows of writes which it has lost knows that the fleet is not new. A train may bring them back.
        boolean mayBeNewFleet = isRestoring() && env.isDepot() && salvager.isComplete();
        newFleetRadius = mayBeNewFleet && configured.hasHeardFromAll() ? radiusAmong(linked) : 0;
        if (needsRestoring && mayBeNewFleet && (isSoleDepot() || newFleetRadius == WHOLE_FLEET_RADIUS)) {
            fleet.found();
            needsRestoring = false;
        }
        needsRestoring &= !(vouched
                && linked.stream().allMatch(each -> each.heard().deadlines().dueMillis() > nowMillis));
        boolean restoring = needsRestoring || salvager.isPending() || (isRestoring() && savedAsRestoring);
        deadlines = new Deadlines(restoring, offlineMillis, behindMillis);

        ReplicaState state = deadlines.at(nowMillis);
        if (state == ReplicaState.CURRENT) {
            currentAsOfMillis = env.loop().wallMillis() - (metMillis == Long.MIN_VALUE ? 0 : nowMillis - metMillis);
        }
        if (state != reported) {
            reported = state;
            env.report(new ReplicaEvent.StateChanged(state));
            env.changed();
        }
    }

    private boolean isSoleDepot() {
        return env.isDepot() && env.settings().peers().isEmpty();
    }

    /** One more than the least of its neighbours', and 0 if any of them has something to restore from. */
    private static int radiusAmong(List<? extends LinkedPeer> linked) {
        int radius = WHOLE_FLEET_RADIUS;
        for (LinkedPeer each : linked) {
            if (each.isDepot()) {
                if (!(each.heard().status() instanceof PeerStatus status) || status.state() != ReplicaState.RESTORING) {
                    return 0;
                }
                radius = Math.min(radius, status.newFleetRadius() + 1);
            }
        }
        return radius;
    }
}
