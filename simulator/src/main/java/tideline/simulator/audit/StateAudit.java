package tideline.simulator.audit;

import java.util.ArrayList;
import java.util.List;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;

/** Fails if one process ever claims a better state than the protocol allows. A worse one only has to end in time. */
public final class StateAudit {
    private final Ledger ledger;
    private final ReplicaSettings settings;
    private final List<PeerClaims> links = new ArrayList<>();
    private boolean neverRestored;

    public StateAudit(Ledger ledger, ReplicaSettings settings, boolean neverRestored) {
        this.ledger = ledger;
        this.settings = settings;
        this.neverRestored = neverRestored;
    }

    public PeerClaims listenTo(Role peerRole) {
        PeerClaims link = new PeerClaims(settings.role(), peerRole);
        // What a neighbour says has no bearing on the state.
        if (settings.role() == Role.DEPOT || peerRole == Role.DEPOT) {
            links.add(link);
        }
        return link;
    }

    /** Whether the disk started empty, and has yet to catch up from a depot that is not restoring. */
    public boolean neverRestored() {
        return neverRestored;
    }

    public WriteSet backlogOwedByOthersThan(PeerClaims excepted, WriteSet shown, long nowMillis) {
        for (PeerClaims link : links) {
            if (link != excepted && link.isToDepot() && link.isUp(nowMillis) && link.isOverdue(nowMillis)) {
                link.crossOff(shown);
                if (!link.backlog().isEmpty()) {
                    return link.backlog().minus(shown);
                }
            }
        }
        return WriteSet.EMPTY;
    }

    public void check(ReplicaState state, WriteSet shown, long nowMillis) {
        boolean linkedToDepot = false;
        for (PeerClaims link : links) {
            if (neverRestored) {
                link.crossOff(shown);
                neverRestored = !link.hasVouched();
            }
            if (link.isUp(nowMillis)) {
                linkedToDepot |= link.isToDepot();
                if (state == ReplicaState.CURRENT) {
                    checkCurrent(link, shown, nowMillis);
                }
            }
        }
        links.removeIf(PeerClaims::hasEnded);
        if (state == ReplicaState.CURRENT || state == ReplicaState.CATCHING_UP) {
            Violation.unless(linkedToDepot || settings.peers().isEmpty(), "it says %s with no depot in reach", state);
        }
        // A depot may also leave it in a new fleet, which no one process can judge. The scripted tests cover that.
        if (neverRestored && settings.role() == Role.TRAIN) {
            Violation.unless(state == ReplicaState.RESTORING, "it says %s, but has not been restored", state);
        }
    }

    private void checkCurrent(PeerClaims link, WriteSet shown, long nowMillis) {
        Violation.unless(!link.streamsFromRestoringDepot(), "it says current while its depot is restoring");
        if (!link.lackedByDepot().isEmpty()) {
            ledger.requireWithin(link.lackedByDepot(), shown, "it says current while its depot lacks a backlog");
        }
        if (link.isOverdue(nowMillis)) {
            link.crossOff(shown);
            ledger.requireWithin(link.overdue(nowMillis), shown, "it says current, but lacks overdue writes");
        }
    }
}
