package tideline.simulator;

import java.util.EnumSet;
import java.util.Set;

/** The two kinds of random run. */
enum Simulation {
    /** Many shapes of fleet, quickly, with a stand-in for the store. */
    PROTOCOL(200),
    /** The shipped store as well. It needs a process to itself, in which the store's thresholds are shrunken. */
    STORE(1_000);

    private static final Set<Milestone> SHARED = EnumSet.of(
            Milestone.SNAPSHOT_INSTALLED,
            Milestone.SNAPSHOT_RESUMED,
            Milestone.COMPACTED_INSTALLED,
            Milestone.TRANSFER_CONTINUED,
            Milestone.TAIL_FETCHED,
            Milestone.RECLAIMED,
            Milestone.SNAPSHOT_JOINED,
            Milestone.TRANSFER_STALE,
            Milestone.POWER_CUT_MID_WRITE,
            Milestone.WRITE_REFUSED);

    /** With this many, a milestone that was never reached means that the simulator has lost its teeth. */
    final int enoughSeeds;

    Simulation(int enoughSeeds) {
        this.enoughSeeds = enoughSeeds;
    }

    /** @throws Violation if a check fails */
    Fleet run(Fleet fleet) {
        return this == STORE ? StoreRun.run(fleet) : RandomRun.run(fleet);
    }

    boolean shouldReach(Milestone milestone) {
        return this == STORE
                ? milestone.needsShippedStore() || SHARED.contains(milestone)
                : !milestone.needsShippedStore();
    }

    String command() {
        return this == STORE ? "bin/tideline simulate --store" : "bin/tideline simulate";
    }
}
