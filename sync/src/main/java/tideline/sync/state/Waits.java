package tideline.sync.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tideline.sync.host.Environment;
import tideline.sync.metadata.Claim;
import tideline.sync.metadata.KnownDepots;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;
import tideline.sync.state.Surroundings.LinkedPeer;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.UpstreamLag;

/** Tells an operator what a replica is waiting for. A backlog that is on its way is left to the links' own figures. */
record Waits(Environment env, KnownGaps gaps, KnownDepots depots, Restoration restoration, GapWitnesses witnesses) {
    private static final int MOST_LISTED = 20;

    List<Wait> list(Surroundings around, boolean isOffline) {
        List<Wait> waits = new ArrayList<>();
        witnesses.awaited().stream()
                .limit(MOST_LISTED / 2)
                .forEach(name -> waits.add(Wait.forWitness(name, env.isDepot())));
        boolean lacksSoundDepot =
                gaps.needsRestoring() && around.linked().stream().noneMatch(Waits::isSoundDepot);
        if (restoration.knowsOfLoss() && (lacksSoundDepot || isAnyLost())) {
            waits.add(Wait.forLostWrites());
        } else if (gaps.needsRestoring()
                && env.settings().hasNeighbours()
                && env.settings().peers().isEmpty()) {
            waits.add(waitForRelayedWord(around));
        } else if (gaps.needsRestoring() && !(restoration.hasCaughtUp() && !lacksSoundDepot)) {
            waits.add(
                    !env.isDepot() || !lacksSoundDepot
                            ? Wait.forSoundDepot()
                            : gaps.mayFound() ? Wait.forFounding() : Wait.forSoundReplica());
        }
        if (!env.isDepot() && gaps.needsRestoring() && restoration.hasCaughtUp()) {
            restoration.awaitedTrains().forEach(name -> waits.add(Wait.forBacklog(name)));
        }
        for (Claim claim : gaps.open()) {
            String holder = claim.holder().name();
            if (claim.kind() == Claim.Kind.OWN) {
                waits.add(Wait.forOwnWrites(holder));
            } else if (claim.kind() != Claim.Kind.LOST && !around.isLinked(holder)) {
                waits.add(Wait.forBacklog(holder));
            }
        }
        if (env.isDepot() && (lacksSoundDepot || isOffline)) {
            Set<String> missing = new TreeSet<>(around.unansweredPeers());
            missing.addAll(restoration.depotsOutOfReach(around));
            missing.forEach(name -> waits.add(Wait.forDepot(name)));
        }
        restoration.awaitedDepots(around).forEach(name -> waits.add(Wait.forDepot(name)));
        if (env.isDepot() && depots.isAnyLinked()) {
            boolean isWordWithheld = gaps.needsRestoring()
                    && around.linked().stream()
                            .filter(Waits::isSoundDepot)
                            .anyMatch(depot ->
                                    depot.heard().announcement().restoring() || around.lacksSoundFellow(depot));
            (isWordWithheld ? restoration.missingDepots(around) : restoration.awaitedBeforeGivingWord(around))
                    .forEach(name -> waits.add(Wait.forDepot(name)));
        }
        around.linked().stream()
                .filter(LinkedPeer::mayBeUnableToServe)
                .forEach(peer -> waits.add(Wait.behindDamagedStore(peer.holder().name())));
        around.linked().stream().filter(LinkedPeer::isDepot).forEach(depot -> addWaitsOf(depot, waits));
        return waits.stream().distinct().limit(MOST_LISTED).toList();
    }

    private Wait waitForRelayedWord(Surroundings around) {
        return around.onlySource() instanceof LinkedPeer parent
                        && restoration.radius() > 0
                        && restoration.asking() instanceof Long asking
                        && !parent.hasAnswered(asking)
                ? Wait.forAnswer(parent.holder().name())
                : Wait.forCurrentNeighbour();
    }

    private void addWaitsOf(LinkedPeer depot, List<Wait> waits) {
        String name = depot.holder().name();
        if (gaps.needsRestoring()
                && depot.heard().status() != null
                && depot.heard().mayAwaitUploads()) {
            waits.add(Wait.behindUploads(name));
        }
        if (depot.isJudgedAsStreaming() && depot.heard().status() instanceof PeerStatus status) {
            if (status.state() == ReplicaState.RESTORING) {
                waits.add(Wait.behindRestoring(name));
            } else if (!env.isDepot() && depot.heard().isCutOff()) {
                waits.add(Wait.behindCutOff(name));
            }
        }
        if (depot.isJudgedAsStreaming() || depot.heard().sharesLag()) {
            boolean namesNoWrite = depot.heard().status() instanceof PeerStatus status
                    && status.lags().stream().allMatch(lag -> lag.witness().equals(UpstreamLag.UNNAMED));
            depot.heard()
                    .absentDepots()
                    .forEach(holder ->
                            waits.add(namesNoWrite ? Wait.behindRestoring(holder) : Wait.behind(name, holder)));
        }
    }

    private boolean isAnyLost() {
        return gaps.open().stream().anyMatch(claim -> claim.kind() == Claim.Kind.LOST);
    }

    static boolean isSoundDepot(LinkedPeer peer) {
        return peer.isDepot()
                && peer.heard().status() instanceof PeerStatus status
                && status.state() != ReplicaState.RESTORING;
    }
}
