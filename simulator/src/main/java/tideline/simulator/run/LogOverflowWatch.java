package tideline.simulator.run;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tideline.clock.Verdict;
import tideline.simulator.model.WriteSet;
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

    /** A log stays above its limit until its replica's next tick. */
    private static final long SAMPLE_MILLIS = 10;

    private record Transfer(Machine source, String receiver) {}

    private final Fleet fleet;

    /** For each pair that has had a snapshot, whether the source's log has passed its size limit since the last was offered. */
    private final Map<Transfer, Boolean> snapshots = new HashMap<>();

    /** What the source held at that offer. */
    private final Map<Transfer, WriteSet> offered = new HashMap<>();

    private final Map<String, Long> overflowedMillis = new HashMap<>();

    /** Watches from now on. */
    LogOverflowWatch(Fleet fleet) {
        this.fleet = fleet;
        fleet.listen(this::note);
        measureLogs();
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
        if (event instanceof ReplicaEvent.SnapshotOffered offer) {
            snapshots.put(new Transfer(source, offer.peer()), false);
            offered.put(new Transfer(source, offer.peer()), source.held());
        } else if (event instanceof ReplicaEvent.VerdictGiven(String peer, Verdict verdict)
                && verdict.kind() == Verdict.Kind.BELOW_CUTOFF
                && snapshots.getOrDefault(new Transfer(source, peer), false)
                && (source.limits().maxBytes() == TINY_LOG_BYTES || wasInstalled(new Transfer(source, peer)))) {
            overflowedMillis.put(peer, fleet.nowMillis());
        }
    }

    private void measureLogs() {
        snapshots.replaceAll((transfer, hasOverflowed) -> hasOverflowed || isAboveLimit(transfer.source()));
        fleet.timeline().after(SAMPLE_MILLIS, this::measureLogs);
    }

    private static boolean isAboveLimit(Machine source) {
        return source.isUp()
                && source.process().log().extent().sizeBytes() > source.limits().maxBytes();
    }

    /** A snapshot that is offered again and again, and never installed, is no excuse. */
    private boolean wasInstalled(Transfer transfer) {
        return offered.get(transfer) instanceof WriteSet writes
                && fleet.machines().stream()
                        .anyMatch(machine -> machine.toString().equals(transfer.receiver())
                                && machine.held().containsAll(writes));
    }
}
