package tideline.simulator.run;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tideline.clock.Verdict;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;

/**
 * The one excuse for a replica that does not become current while writes go on: its source's log is so small that it
 * overflows during each snapshot, and then the writes since that snapshot are gone too.
 */
final class LogOverflowWatch {
    /** A second or two of a run's writes. */
    static final int TINY_LOG_BYTES = 3_000;

    private static final long RECENT_MILLIS = 20_000;

    private record Transfer(Machine source, String receiver) {}

    private final Fleet fleet;
    private final Set<Transfer> snapshots = new HashSet<>();
    private final Map<String, Long> overflowedMillis = new HashMap<>();

    /** Watches from now on. */
    LogOverflowWatch(Fleet fleet) {
        this.fleet = fleet;
        fleet.listen(this::note);
    }

    /** Whether each replica that is not current is a victim, or may be waiting for a depot that is. */
    boolean explainAllLag() {
        List<Machine> lagging = fleet.machines().stream()
                .filter(machine -> !machine.isUp() || machine.state() != ReplicaState.CURRENT)
                .toList();
        return lagging.stream().allMatch(this::isVictim)
                || lagging.stream().anyMatch(machine -> machine.settings().role() == Role.DEPOT && isVictim(machine));
    }

    private boolean isVictim(Machine machine) {
        return overflowedMillis.getOrDefault(machine.settings().name(), Long.MIN_VALUE)
                > fleet.nowMillis() - RECENT_MILLIS;
    }

    private void note(Machine source, ReplicaEvent event) {
        if (event instanceof ReplicaEvent.SnapshotOffered offer
                && source.limits().maxBytes() == TINY_LOG_BYTES) {
            snapshots.add(new Transfer(source, offer.peer()));
        } else if (event instanceof ReplicaEvent.VerdictGiven(String peer, Verdict verdict)
                && verdict.kind() == Verdict.Kind.BELOW_CUTOFF
                && snapshots.contains(new Transfer(source, peer))) {
            overflowedMillis.put(peer, fleet.nowMillis());
        }
    }
}
