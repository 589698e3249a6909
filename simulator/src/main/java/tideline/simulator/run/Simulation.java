package tideline.simulator.run;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.MilestoneCounts;
import tideline.simulator.world.Fleet;

/** The kinds of random run. */
public enum Simulation {
    /** Many shapes of fleet, quickly, with a stand-in for the store. */
    PROTOCOL(200),
    /** The same fleets, in which somebody else's certificate is revoked now and then. */
    REVOCATIONS(200),
    /** The same fleets, in which logs are damaged and stores lost again and again. */
    DAMAGE(200),
    /** The same fleets, in which machines are reverted with their memory again and again. */
    REVERTS(200),
    /** The same fleets, whose clients also upload, read and remove files. */
    FILES(200),

    /** The same fleets, whose clients also change counters and sets. A third have reverts, and a third have damage. */
    COUNTERS(200),
    /** The shipped store as well. It needs a process to itself, in which the store's thresholds are shrunken. */
    STORE(1_000),

    /** The shipped store, with counters and sets. */
    STORE_WITH_COUNTERS(1_000);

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
    public final int enoughSeeds;

    Simulation(int enoughSeeds) {
        this.enoughSeeds = enoughSeeds;
    }

    /** @throws Violation if a check fails */
    public Fleet run(Fleet fleet) {
        return switch (this) {
            case PROTOCOL -> RandomRun.run(fleet);
            case REVOCATIONS -> RandomRun.runWithRevocations(fleet);
            case DAMAGE -> RandomRun.runWithDamage(fleet);
            case REVERTS -> RandomRun.runWithReverts(fleet);
            case FILES -> RandomRun.runWithFiles(fleet);
            case COUNTERS -> RandomRun.runWithCounters(fleet);
            case STORE -> StoreRun.run(fleet, false);
            case STORE_WITH_COUNTERS -> StoreRun.run(fleet, true);
        };
    }

    /** The milestones that this kind of run should reach, and that these runs did not. */
    public List<Milestone> missedBy(MilestoneCounts milestones) {
        return Stream.of(Milestone.values())
                .filter(this::shouldReach)
                .filter(milestone -> milestones.of(milestone) == 0)
                .toList();
    }

    private boolean shouldReach(Milestone milestone) {
        if (this == STORE_WITH_COUNTERS) {
            return STORE.shouldReach(milestone);
        }
        if (this == COUNTERS) {
            return REVERTS.shouldReach(milestone) || DAMAGE.shouldReach(milestone);
        }
        if (this == REVERTS) {
            return milestone == Milestone.FORK_REISSUED;
        }
        boolean isOfFiles = milestone == Milestone.FILE_HANDED_OVER || milestone == Milestone.FILE_RECLAIMED;
        if (isOfFiles || this == FILES) {
            return isOfFiles && this == FILES;
        }
        if (milestone == Milestone.BLIND_WRITE || this == DAMAGE) {
            return milestone == Milestone.BLIND_WRITE && this == DAMAGE;
        }
        return this == STORE
                ? milestone.needsShippedStore() || SHARED.contains(milestone)
                : !milestone.needsShippedStore();
    }

    String command() {
        return switch (this) {
            case PROTOCOL -> "bin/tideline simulate";
            case REVOCATIONS -> "bin/tideline simulate --revocations";
            case DAMAGE -> "bin/tideline simulate --damage";
            case REVERTS -> "bin/tideline simulate --reverts";
            case FILES -> "bin/tideline simulate --files";
            case COUNTERS -> "bin/tideline simulate --counters";
            case STORE -> "bin/tideline simulate --store";
            case STORE_WITH_COUNTERS -> "bin/tideline simulate --store --counters";
        };
    }
}
