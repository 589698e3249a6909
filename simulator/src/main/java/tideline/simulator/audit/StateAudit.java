package tideline.simulator.audit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tideline.simulator.audit.TappedMessage.Lacked;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;

/** Fails if one process ever claims a better state than the protocol allows. A worse one only has to end in time. */
public final class StateAudit {
    /** @param own this replica's own writes, which it lacked */
    private record Debt(PeerClaims link, WriteSet backlog, WriteSet own) {}

    /** For the news that a link has ended to reach another depot, and for that one's answer. */
    private static final long TELLING_MILLIS = 5_000;

    /** A heartbeat that came longer ago is not punctual. */
    private static final long PUNCTUAL_MILLIS = 2_500;

    /** Slowness is remembered for 30 s. */
    private static final long LATELY_MILLIS = 32_000;

    private final Ledger ledger;
    private final ReplicaSettings settings;
    private final List<PeerClaims> links = new ArrayList<>();
    private final List<PeerClaims> neighbours = new ArrayList<>();

    /** By the peer's name: what it held as its last link came up, which must be shown whatever becomes of that link. */
    private final Map<String, Debt> debts = new LinkedHashMap<>();

    private final Map<String, Long> lastUpMillis = new LinkedHashMap<>();
    private final Map<String, Long> stragglingSinceMillis = new TreeMap<>();
    private final Map<String, Long> lastLateMillis = new TreeMap<>();
    private boolean neverRestored;
    private final Set<String> peerDepots = new TreeSet<>();
    private final Set<String> retired;

    /** @param retired the replicas that an operator has so far said to be gone for good */
    public StateAudit(Ledger ledger, ReplicaSettings settings, boolean neverRestored, Set<String> retired) {
        this.retired = retired;
        peerDepots.addAll(settings.peers());
        this.ledger = ledger;
        this.settings = settings;
        this.neverRestored = neverRestored && !settings.newFleet();
    }

    public PeerClaims listenTo(
            String peerName, Role peerRole, BooleanSupplier mayHaveLapsed, Supplier<WriteSet> heldByPeer) {
        PeerClaims link = new PeerClaims(settings.role(), peerName, peerRole, mayHaveLapsed, heldByPeer);
        // What a neighbour says has no bearing on the state, but that it can restore a train which lists no depot.
        if (settings.role() == Role.DEPOT || peerRole == Role.DEPOT) {
            links.add(link);
        } else if (neverRestored && settings.peers().isEmpty()) {
            neighbours.add(link);
        }
        return link;
    }

    /** @param own this replica's writes that the peer holds, and that it does not */
    public void onLinkUp(PeerClaims link, WriteSet own) {
        if (!stragglingSinceMillis.containsKey(link.peerName())) {
            debts.put(link.peerName(), new Debt(link, link.isToDepot() ? link.backlog() : WriteSet.EMPTY, own));
        } else if (!own.isEmpty()) {
            // A straggler's new backlog is not owed, but the one that it had before still is.
            debts.merge(
                    link.peerName(),
                    new Debt(link, WriteSet.EMPTY, own),
                    (before, _) -> new Debt(before.link(), before.backlog(), own));
        }
        if (link.isToDepot()) {
            peerDepots.add(link.peerName());
        }
    }

    /** An operator has accepted the loss of these writes. */
    public void excuse(WriteSet lost) {
        debts.replaceAll((_, debt) ->
                new Debt(debt.link(), debt.backlog().minus(lost), debt.own().minus(lost)));
        neverRestored = false;
    }

    /** Whether the disk started empty, and has yet to catch up from a replica that is sound. */
    public boolean neverRestored() {
        return neverRestored;
    }

    public Lacked backlogOwedByOthersThan(PeerClaims excepted, WriteSet shown, long nowMillis) {
        for (PeerClaims link : links) {
            if (link != excepted
                    && !link.mayHaveLapsed()
                    && link.isToDepot()
                    && !link.isToStraggler()
                    && link.isUp(nowMillis)
                    && link.isOverdue(nowMillis)) {
                link.crossOff(shown);
                if (!link.backlog().isEmpty()) {
                    WriteSet lacked = link.backlog().minus(shown);
                    return new Lacked(link.peerName(), () -> link.notLostOf(lacked));
                }
            }
        }
        return Lacked.NOTHING;
    }

    /** An empty disk is restored once it shows a map that some peer has vouched for. */
    public void noteShown(WriteSet shown) {
        if (neverRestored) {
            List<PeerClaims> all =
                    Stream.concat(links.stream(), neighbours.stream()).toList();
            all.forEach(link -> link.crossOff(shown));
            neverRestored = all.stream().noneMatch(PeerClaims::hasVouched);
        }
    }

    /**
     * A depot of a large fleet may stop waiting for a peer that has lately been late, while it hears a majority on time.
     *
     * @param depots how many its roster has, with itself
     */
    public void checkStragglers(List<String> stragglers, IntSupplier depots, long nowMillis) {
        for (PeerClaims link : links) {
            if (settings.role() == Role.DEPOT && link.isToDepot() && link.isLate(nowMillis)) {
                lastLateMillis.put(link.peerName(), nowMillis);
            }
        }
        if (stragglers.isEmpty() && stragglingSinceMillis.isEmpty()) {
            return;
        }
        for (String name : stragglers) {
            Violation.unless(
                    stragglingSinceMillis.containsKey(name)
                            || lastLateMillis.getOrDefault(name, Long.MIN_VALUE) > nowMillis - LATELY_MILLIS,
                    "it takes %s for a straggler, which has not been late",
                    name);
        }
        if (!stragglingSinceMillis.keySet().containsAll(stragglers)) {
            Violation.unless(
                    depots.getAsInt() >= settings.tuning().largeFleetDepots(),
                    "it has the stragglers %s in a small fleet",
                    stragglers);
            Set<String> punctual = new TreeSet<>();
            for (PeerClaims link : links) {
                if (link.isToDepot() && link.hasHadHeartbeatAfter(nowMillis - PUNCTUAL_MILLIS)) {
                    punctual.add(link.peerName());
                }
            }
            punctual.removeAll(stragglers);
            Violation.unless(
                    settings.role() == Role.DEPOT && 2 * (punctual.size() + 1) > depots.getAsInt(),
                    "it has the stragglers %s, but hears only %s on time",
                    stragglers,
                    punctual);
        }
        stragglingSinceMillis.keySet().retainAll(stragglers);
        stragglers.forEach(name -> stragglingSinceMillis.putIfAbsent(name, nowMillis));
        links.forEach(link -> link.noteStraggling(stragglingSinceMillis.get(link.peerName())));
    }

    public void check(ReplicaState state, WriteSet shown, long nowMillis) {
        noteShown(shown);
        boolean linkedToDepot = false;
        for (PeerClaims link : links) {

            if (link.isUp(nowMillis)) {
                linkedToDepot |= link.isToDepot() && (settings.role() == Role.DEPOT || !link.isPeerOffline());
                lastUpMillis.put(link.peerName(), nowMillis);
                if (state == ReplicaState.CURRENT && link.isToDepot()) {
                    checkCurrent(link, shown, nowMillis);
                }
            }
        }
        links.removeIf(PeerClaims::hasEnded);
        if (state == ReplicaState.CURRENT || state == ReplicaState.CATCHING_UP) {
            boolean isAlone = settings.role() == Role.DEPOT
                    ? retired.containsAll(peerDepots)
                    : settings.peers().isEmpty();
            Violation.unless(linkedToDepot || isAlone, "it says %s while it is cut off from the depots", state);
        }
        if (state != ReplicaState.RESTORING) {
            checkDebts(state, shown);
        }
        if (neverRestored) {
            Violation.unless(state == ReplicaState.RESTORING, "it says %s, but has not been restored", state);
        }
    }

    private void checkDebts(ReplicaState state, WriteSet shown) {
        debts.values()
                .removeIf(debt -> (shown.containsAll(debt.backlog()) && shown.containsAll(debt.own()))
                        || debt.link().mayHaveLapsed()
                        || retired.contains(debt.link().peerName()));
        debts.forEach((peer, debt) -> {
            ledger.requireWithin(debt.own(), shown, "it is not restoring, but lacks own writes that " + peer + " has");
            if (state == ReplicaState.CURRENT) {
                ledger.requireWithin(debt.backlog(), shown, "it says current, but lacks the backlog of " + peer);
            }
        });
    }

    private void checkCurrent(PeerClaims link, WriteSet shown, long nowMillis) {
        Violation.unless(!link.isToOwnDepotThatIsRestoring(), "it says current while its depot is restoring");
        Lacked lacked = link.lackedByDepot();
        // A depot that hears the holder itself is held to what that has announced to it. Clones share one target.
        boolean hearsHolder = settings.role() == Role.DEPOT
                && (lastUpMillis.getOrDefault(lacked.holder(), Long.MIN_VALUE) > nowMillis - TELLING_MILLIS
                        || stragglingSinceMillis.containsKey(lacked.holder())
                        || link.mayHaveLapsed());
        if (!hearsHolder) {
            ledger.requireWithin(lacked.writes().get(), shown, "it says current while its depot lacks a backlog");
        }
        if (link.isOverdue(nowMillis)) {
            link.crossOff(shown);
            ledger.requireWithin(link.overdue(nowMillis), shown, "it says current, but lacks overdue writes");
        }
    }
}
