package tideline.simulator.run;

import java.util.HashMap;
import java.util.Map;
import tideline.clock.ClockMap;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.sync.metadata.Memo;
import tideline.sync.metadata.ReplicaMetadata;

/**
 * The one excuse for a fork in a fleet with no reverted machine. A disk that was copied before a depot had confirmed some of
 * its writes is just like the disk of a machine that made those writes after a revert, and then restarted. Only a peer's
 * log can tell the two apart.
 */
final class CopiedDisks {
    private final Fleet fleet;
    private final Ledger ledger;
    private final Map<Machine, WriteSet> ownWritesWhenCopied = new HashMap<>();
    private boolean hasExplainedOne;

    CopiedDisks(Fleet fleet) {
        this.fleet = fleet;
        ledger = fleet.ledger();
    }

    /** The machine has just been started on a copy. */
    void add(Machine machine) {
        if (machine.isUp()) {
            WriteSet inOutbox = WriteSet.of(
                    machine.process().outbox().lastTags().heads().stream().mapToInt(ledger::numberOf));
            ownWritesWhenCopied.put(
                    machine, ledger.writtenBy(machine.toString(), machine.held().plus(inOutbox)));
        } else {
            fleet.timeline().after(1, () -> add(machine));
        }
    }

    /** A fork that one replica has found is real for the others, which hear of it. */
    boolean explainForkAt(Machine machine, boolean mayReplaceDisks) {
        ClockMap delivered =
                Memo.load(machine.disk()) instanceof ReplicaMetadata saved ? saved.delivered() : ClockMap.EMPTY;
        WriteSet unconfirmed =
                ownWritesWhenCopied.getOrDefault(machine, WriteSet.EMPTY).minus(ledger.claimedBy(delivered));
        hasExplainedOne |= !unconfirmed.isEmpty() && (mayReplaceDisks || hasAnyLeftAPeersLog(unconfirmed, machine));
        return hasExplainedOne;
    }

    private boolean hasAnyLeftAPeersLog(WriteSet writes, Machine writer) {
        return fleet.machines().stream()
                .filter(peer -> peer.isUp() && !peer.equals(writer))
                .anyMatch(peer -> !writes.within(
                                ledger.claimedBy(peer.process().log().extent().oldest()))
                        .isEmpty());
    }
}
