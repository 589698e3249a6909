package tideline.sync.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tideline.clock.Tag;
import tideline.sync.host.Environment;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;
import tideline.sync.roster.PeerDepots;
import tideline.sync.state.Surroundings.LinkedPeer;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Target;
import tideline.sync.wire.UpstreamLag;

/** What the links to depots say about how fresh this replica is. A train's writes make nobody wait. */
final class Freshness {
    private final Environment env;
    private final PeerDepots depots;
    private final Targets backlogs;
    private final FleetMembership fleet;

    /** When the replica is cut off from the fleet, unless it hears more. */
    private long offlineMillis = Pending.ALREADY;

    private List<String> heardDepots = List.of();

    /** By when this depot's peers will know that it has stopped hearing some depot, and so pass on that depot's targets. */
    private long relayedFromMillis = Long.MIN_VALUE;

    Freshness(Environment env, PeerDepots depots, Targets backlogs, FleetMembership fleet) {
        this.env = env;
        this.depots = depots;
        this.backlogs = backlogs;
        this.fleet = fleet;
    }

    long offlineMillis() {
        return offlineMillis;
    }

    void list(Surroundings around, List<Pending> waits) {
        listIsolation(around, waits);
        if (env.isDepot() && !depots.heard().equals(heardDepots)) {
            if (!depots.heard().containsAll(heardDepots)
                    || around.depots().stream().anyMatch(this::endsSilence)) {
                relayedFromMillis = env.nowMillis() + Heartbeat.INTERVAL_MILLIS;
            }
            heardDepots = depots.heard();
        }
        for (Target target : backlogs.all()) {
            String holder = target.holder();
            boolean isLinked = around.isLinked(holder);
            waits.add(Pending.behind(
                    Pending.ALREADY, () -> isLinked ? Wait.forDelivery(holder) : Wait.forBacklog(holder)));
        }
        if (around.depots().stream().allMatch(LinkedPeer::mayHoldOnlyTags)) {
            around.depots().stream()
                    .map(LinkedPeer::name)
                    .forEach(name -> waits.add(Pending.behind(Pending.ALREADY, () -> Wait.forDelivery(name))));
        }
        boolean isBriefed =
                around.depots().stream().anyMatch(depot -> depot.state().isBriefed());
        for (LinkedPeer depot : around.depots()) {
            String name = depot.name();
            if (depot.mayBeUnableToServe()) {
                waits.add(Pending.behind(
                        depot.heard().dueMillis(depot.heardMillis()), () -> Wait.behindDamagedStore(name)));
            }
            if (!depot.state().isBriefed() && !(env.isDepot() && isBriefed)) {
                waits.add(Pending.behind(Pending.ALREADY, () -> Wait.forDelivery(name)));
            } else if (!env.isDepot() && depot.isRestoring()) {
                waits.add(Pending.behind(Pending.ALREADY, () -> Wait.behindRestoring(name)));
            } else if (depot.heard().sharedLag() != null
                    || depot.heard().wasLastBehindBefore(relayedFromMillis)
                    || (depot.isJudgedAsStreaming() && depot.heard().hasLags())) {
                waits.add(Pending.behind(Pending.ALREADY, () -> Wait.behind(name)));
            } else {
                waits.add(Pending.behind(depot.heard().dueMillis(depot.heardMillis()), () -> Wait.forDelivery(name)));
            }
        }
    }

    /** What a depot must tell those who rely on it, the nearest first. */
    List<Lag> lags(Surroundings around) {
        if (!env.isDepot()) {
            return List.of();
        }
        List<String> undated = around.depots().stream()
                .filter(depot -> !depot.state().isDated())
                .map(LinkedPeer::name)
                .toList();
        List<Lag> lags = new ArrayList<>();
        for (Target target : backlogs.all()) {
            Lag.Kind kind = (undated.contains(target.holder()) || backlogs.hasLapsed(target))
                    ? Lag.Kind.UNDATED
                    : Lag.Kind.NAMED;
            lags.add(new Lag(kind, target.holder(), new UpstreamLag(backlogs.witnessOf(target), 1)));
        }
        for (LinkedPeer depot : around.depots()) {
            PeerAnnouncements heard = depot.heard();
            if (!backlogs.isAnyHeldBy(depot.name()) && heard.overdueWrite() instanceof Tag late) {
                lags.add(new Lag(Lag.Kind.NAMED, depot.name(), new UpstreamLag(late, 1)));
            }
            if (heard.isQueued(depot.heardMillis())) {
                lags.add(new Lag(Lag.Kind.QUEUED, depot.name(), new UpstreamLag(UpstreamLag.UNNAMED, 1)));
            }
            if (heard.sharedLag() instanceof UpstreamLag shared) {
                lags.add(new Lag(Lag.Kind.RELAYED, depot.name(), new UpstreamLag(shared.witness(), shared.hops() + 1)));
            }
        }
        lags.sort(Comparator.comparingInt(lag -> lag.told().hops()));
        return lags;
    }

    /** What held up its heartbeats may have held up this depot's news of a lost link too. */
    private boolean endsSilence(LinkedPeer depot) {
        return depots.heard().contains(depot.name())
                && !heardDepots.contains(depot.name())
                && depot.heard().wasLastSentBefore(relayedFromMillis);
    }

    private void listIsolation(Surroundings around, List<Pending> waits) {
        boolean wasCutOff = env.nowMillis() >= offlineMillis;
        offlineMillis = isAlone(around) ? CatchUpDeadlines.NEVER : Pending.ALREADY;
        for (LinkedPeer depot : around.depots()) {
            // A train that moves to another depot is not offline while it waits to hear how that one stands.
            if (depot.state().isBriefed()
                    ? endsIsolation(depot)
                    : !wasCutOff && (env.isDepot() || endsIsolation(depot))) {
                offlineMillis = Math.max(offlineMillis, depot.heardMillis() + Heartbeat.SILENCE_MILLIS);
            }
        }
        List<Wait> reasons = env.nowMillis() >= offlineMillis ? reasonsForIsolation(around) : List.of();
        reasons.forEach(reason -> waits.add(new Pending(ReplicaState.OFFLINE, offlineMillis, () -> reason)));
        if (reasons.isEmpty()) {
            waits.add(new Pending(ReplicaState.OFFLINE, offlineMillis, Wait::forAnyDepot));
        }
    }

    /** A train is no better off than its depot. A depot that is not level has nothing to tell, but it does pass news on. */
    private boolean endsIsolation(LinkedPeer depot) {
        return env.isDepot()
                ? depot.state().isLevel() || depots.areAllInReach()
                : !depot.heard().isCutOff();
    }

    private List<Wait> reasonsForIsolation(Surroundings around) {
        List<Wait> reasons = new ArrayList<>();
        for (LinkedPeer depot : around.depots()) {
            if (depot.state().isBriefed()) {
                reasons.add(env.isDepot() ? Wait.behindRestoring(depot.name()) : Wait.behindCutOff(depot.name()));
            }
        }
        if (env.isDepot()) {
            around.unansweredPeers().forEach(name -> reasons.add(Wait.forDepot(name)));
            depots.outOfReach().forEach(name -> reasons.add(Wait.forDepot(name)));
        }
        return reasons;
    }

    /** A train that has had only neighbours has joined no depot, but holds others' writes. */
    private boolean isAlone(Surroundings around) {
        if (!depots.isEmpty() || env.settings().hasNeighbours() || around.hasPeers()) {
            return false;
        }
        return env.isDepot()
                || (fleet.membership().depots().isEmpty()
                        && env.lineage().writers().stream().allMatch(env.name()::equals));
    }
}
