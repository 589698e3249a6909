package tideline.simulator.run;

import java.util.List;

/**
 * The faults that only {@code simulate --wider} injects, one kind in each seed. They still find bugs too often for CI's fresh seeds.
 * Each joins the other runs once its bugs are fixed, and the option goes with the last of them.
 */
enum WiderFault {
    /** Damage spares no depot. */
    DAMAGE_ANYWHERE(Simulation.DAMAGE),
    DAMAGED_OUTBOXES(Simulation.DAMAGE, Fault.DAMAGE_OUTBOX),
    LOST_OUTBOXES(Simulation.PROTOCOL, Fault.LOSE_OUTBOX),
    REVERTS_AMONG_NEIGHBOURS(Simulation.PROTOCOL, Fault.REVERT_MACHINE),
    COPIES_AMID_REVOCATIONS(Simulation.REVOCATIONS, Fault.RESTORE_DISK, Fault.CLONE_DISK),
    /** Every disk has little room from the start, and gains none when the faults end. */
    SMALL_DISKS(Simulation.PROTOCOL),
    DISTANT_FLAPPING(Simulation.PROTOCOL, Fault.FLAPPING_DISTANT_ROUTES),
    /** The fleet always has certificates. */
    BACKUPS_UNDER_LOAD(Simulation.PROTOCOL, Fault.RESTORE_BACKUP);

    /** The kind of run that it is added to. */
    final Simulation base;

    @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
    final List<Fault> added;

    WiderFault(Simulation base, Fault... added) {
        this.base = base;
        this.added = List.of(added);
    }

    /** Consecutive seeds take the kinds in turn, so a failing seed's number tells its kind. */
    static WiderFault of(long seed) {
        return values()[Math.floorMod(seed, values().length)];
    }
}
