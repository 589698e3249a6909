package tideline.simulator.world;

import java.util.List;
import java.util.stream.Stream;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.WriteSet;

/**
 * Tells the writes that faults have destroyed from those that Tideline has lost. It looks at every disk just before and just
 * after each fault, so a write that goes missing at any other moment has no excuse.
 */
record LossAudit(Fleet fleet, Ledger ledger) {
    /** Runs a fault that takes data from one machine, and notes the writes of which it took the last copy. */
    void watch(Machine victim, Runnable fault) {
        WriteSet before = copiesOn(Stream.of(victim));
        fault.run();
        ledger.noteFault(before, copiesOn(Stream.concat(Stream.of(victim), fleet.machines().stream())));
    }

    /** The machine has left the fleet for good. */
    void noteScrapped(Machine machine) {
        ledger.noteFault(copiesOn(Stream.of(machine)), copiesOn(fleet.machines().stream()));
    }

    /** The writes that some log holds, and those that could join them from any disk without an operator. */
    WriteSet recoverable() {
        List<KeptWrites> kept = keptAnywhere();
        WriteSet writes = fleet.storedAnywhere();
        WriteSet before;
        do {
            before = writes;
            for (KeptWrites each : kept) {
                writes = each.canFollow(writes) ? writes.plus(each.writes()) : writes;
            }
        } while (!writes.equals(before));
        return writes;
    }

    /**
     * Each of these writes, or a reissued copy of it, must be in a log, or have been destroyed by a fault, or be kept on some disk
     * behind a write that is gone.
     */
    void requireAccountedFor(WriteSet writes, String problem) {
        WriteSet stranded = KeptWrites.writesOf(keptAnywhere()).minus(recoverable());
        ledger.requireWithin(
                writes, ledger.withCopies(fleet.storedAnywhere().plus(stranded)).plus(ledger.destroyed()), problem);
    }

    /** A depot that has just reissued some of the train's writes may not have admitted the copies yet. */
    void requireStrandedByAFault(Machine train) {
        requireAccountedFor(train.held().minus(ledger.withCopies(recoverable())), train + " is stranded by no fault");
    }

    private List<KeptWrites> keptAnywhere() {
        return fleet.machines().stream()
                .flatMap(machine -> KeptWrites.on(machine, ledger).stream())
                .toList();
    }

    private WriteSet copiesOn(Stream<Machine> machines) {
        return WriteSet.union(machines.distinct().map(this::copiesOn).toList());
    }

    /** A scoped train may drop any settled write that it still has, and its store is no copy. */
    private WriteSet copiesOn(Machine machine) {
        WriteSet kept = KeptWrites.writesOf(KeptWrites.on(machine, ledger));
        return machine.isScoped() ? ledger.needingParcels(kept) : kept.plus(machine.inLogOrStore());
    }
}
