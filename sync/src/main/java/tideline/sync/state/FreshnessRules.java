package tideline.sync.state;

import static tideline.sync.state.Pending.ALREADY;

import java.util.ArrayList;
import java.util.List;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;
import tideline.sync.state.FreshnessFacts.Backlog;
import tideline.sync.state.FreshnessFacts.Depot;
import tideline.sync.wire.Message.Heartbeat;

/** Decides from when a replica is {@code offline} or {@code catching-up}. It reads nothing but the facts, and changes nothing. */
final class FreshnessRules {
    /** @param offlineMillis when the replica is cut off from the fleet, unless it hears more */
    record Judgement(long offlineMillis, List<Pending> waits) {}

    private FreshnessRules() {}

    static Judgement judge(FreshnessFacts facts) {
        long offlineMillis = offlineMillis(facts);
        List<Pending> waits = new ArrayList<>();
        for (Wait reason : reasonsForIsolation(facts, offlineMillis)) {
            waits.add(new Pending(ReplicaState.OFFLINE, offlineMillis, () -> reason));
        }
        for (Backlog backlog : facts.backlogs()) {
            String holder = backlog.holder();
            waits.add(Pending.behind(
                    ALREADY, () -> backlog.isHolderLinked() ? Wait.forDelivery(holder) : Wait.forBacklog(holder)));
        }
        if (facts.depots().stream().allMatch(Depot::mayHoldOnlyTags)) {
            facts.depots().forEach(depot -> waits.add(Pending.behind(ALREADY, () -> Wait.forDelivery(depot.name()))));
        }
        boolean isAnyBriefed = facts.depots().stream().anyMatch(Depot::isBriefed);
        for (Depot depot : facts.depots()) {
            if (depot.mayBeUnableToServe()) {
                waits.add(Pending.behind(depot.dueMillis(), () -> Wait.behindDamagedStore(depot.name())));
            }
            waits.add(waitFor(depot, facts.isOfDepot(), isAnyBriefed));
        }
        return new Judgement(offlineMillis, waits);
    }

    /** One briefing is enough for a depot, or each new link would take it out of {@code current}. */
    private static Pending waitFor(Depot depot, boolean isOnDepot, boolean isAnyBriefed) {
        String name = depot.name();
        if (!depot.isBriefed() && !(isOnDepot && isAnyBriefed)) {
            return Pending.behind(ALREADY, () -> Wait.forDelivery(name));
        } else if (!isOnDepot && depot.isRestoring()) {
            return Pending.behind(ALREADY, () -> Wait.behindRestoring(name));
        } else if (depot.isBehind()) {
            return Pending.behind(ALREADY, () -> Wait.behind(name));
        }
        return Pending.behind(depot.dueMillis(), () -> Wait.forDelivery(name));
    }

    private static long offlineMillis(FreshnessFacts facts) {
        long offlineMillis = facts.isAlone() ? CatchUpDeadlines.NEVER : ALREADY;
        for (Depot depot : facts.depots()) {
            // A train that moves to another depot is not offline while it waits to hear how that one stands.
            if (depot.isBriefed()
                    ? endsIsolation(depot, facts)
                    : !facts.wasCutOff() && (facts.isOfDepot() || endsIsolation(depot, facts))) {
                offlineMillis = Math.max(offlineMillis, depot.heardMillis() + Heartbeat.SILENCE_MILLIS);
            }
        }
        return offlineMillis;
    }

    /** A train is no better off than its depot. A depot that is not bootstrapped has nothing to tell, but it does pass news on. */
    private static boolean endsIsolation(Depot depot, FreshnessFacts facts) {
        return facts.isOfDepot()
                ? depot.isBootstrapped() || facts.areAllDepotsInReach().getAsBoolean()
                : !depot.isCutOff();
    }

    private static List<Wait> reasonsForIsolation(FreshnessFacts facts, long offlineMillis) {
        List<Wait> reasons = new ArrayList<>();
        if (facts.nowMillis() >= offlineMillis) {
            for (Depot depot : facts.depots()) {
                if (depot.isBriefed()) {
                    reasons.add(
                            facts.isOfDepot() ? Wait.behindRestoring(depot.name()) : Wait.behindCutOff(depot.name()));
                }
            }
            if (facts.isOfDepot()) {
                facts.missingDepots().get().forEach(name -> reasons.add(Wait.forDepot(name)));
            }
        }
        return reasons.isEmpty() ? List.of(Wait.forAnyDepot()) : reasons;
    }
}
