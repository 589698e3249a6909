package tideline.sync.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tideline.clock.Tag;
import tideline.sync.custody.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.roster.PeerDepots;
import tideline.sync.state.Surroundings.LinkedPeer;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Target;
import tideline.sync.wire.UpstreamLag;

/** Gathers what the links to depots say about how fresh this replica is, for {@link FreshnessRules}. A train's writes make nobody wait. */
final class Freshness {
    private final Environment env;
    private final PeerDepots depots;
    private final Targets backlogs;
    private final FleetMembership fleet;
    private final Confirmations confirmations;

    /** When the replica is cut off from the fleet, unless it hears more. */
    private long offlineMillis = Pending.ALREADY;

    private List<String> heardDepots = List.of();

    /** By when this depot's peers will know that it has stopped hearing some depot, and so pass on that depot's targets. */
    private long relayedFromMillis = Long.MIN_VALUE;

    Freshness(
            Environment env, PeerDepots depots, Targets backlogs, FleetMembership fleet, Confirmations confirmations) {
        this.confirmations = confirmations;
        this.env = env;
        this.depots = depots;
        this.backlogs = backlogs;
        this.fleet = fleet;
    }

    long offlineMillis() {
        return offlineMillis;
    }

    void list(Surroundings around, List<Pending> waits) {
        noteLostDepots(around);
        FreshnessRules.Judgement judgement = FreshnessRules.judge(factsOf(around));
        offlineMillis = judgement.offlineMillis();
        waits.addAll(judgement.waits());
    }

    private void noteLostDepots(Surroundings around) {
        if (env.isDepot() && !depots.heard().equals(heardDepots)) {
            if (!depots.heard().containsAll(heardDepots)
                    || around.depots().stream().anyMatch(this::endsSilence)) {
                relayedFromMillis = env.nowMillis() + Heartbeat.INTERVAL_MILLIS;
            }
            heardDepots = depots.heard();
        }
    }

    private FreshnessFacts factsOf(Surroundings around) {
        return new FreshnessFacts(
                env.settings().role(),
                env.nowMillis(),
                env.nowMillis() >= offlineMillis,
                isAlone(around),
                depots::areAllInReach,
                () -> Stream.concat(around.unansweredPeers().stream(), depots.outOfReach().stream())
                        .toList(),
                backlogs.all().stream()
                        .map(target -> new FreshnessFacts.Backlog(target.holder(), around.isLinked(target.holder())))
                        .toList(),
                around.depots().stream().map(this::factsOf).toList());
    }

    private FreshnessFacts.Depot factsOf(LinkedPeer depot) {
        PeerAnnouncements heard = depot.heard();
        PeerState state = depot.state();
        boolean isBehind = heard.sharedLag() != null
                || heard.wasLastBehindBefore(relayedFromMillis)
                || (heard.hasLags() && depot.isJudgedAsStreaming());
        return new FreshnessFacts.Depot(
                depot.name(),
                state.isBriefed(),
                state.isBootstrapped(),
                depot.isRestoring(),
                heard.isCutOff(),
                isBehind,
                depot.mayHoldOnlyTags(),
                depot.mayBeUnableToServe(),
                depot.heardMillis(),
                heard.dueMillis(depot.heardMillis()));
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
        confirmations.lostAndKeptOnlyHere().heads().stream()
                .findFirst()
                .ifPresent(last -> lags.add(new Lag(Lag.Kind.PARKED, env.name(), UpstreamLag.firstHand(last))));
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
