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
    /** The first three kinds of run, in fleets where most trains have a scope. */
    SCOPES(200),
    SCOPES_AND_REVOCATIONS(200),
    SCOPES_AND_DAMAGE(200),
    /** The first three kinds of run, each with a {@link WiderFault} added. */
    WIDER(200),
    /** The same fleets, whose clients also upload, read and remove files. */
    FILES(200),
    SCOPES_AND_FILES(200),

    /** The shipped store as well. It needs a process to itself, in which the store's thresholds are shrunken. */
    STORE(1_000),
    SCOPES_AND_STORE(1_000);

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

    private static final Set<Simulation> WITH_SCOPES =
            EnumSet.of(SCOPES, SCOPES_AND_REVOCATIONS, SCOPES_AND_DAMAGE, SCOPES_AND_STORE);

    /** With this many, a milestone that was never reached means that the simulator has lost its teeth. */
    public final int enoughSeeds;

    Simulation(int enoughSeeds) {
        this.enoughSeeds = enoughSeeds;
    }

    /** @throws Violation if a check fails, or the run exceeds its {@link SeedLimit} */
    public Fleet run(Fleet fleet) {
        return SeedLimit.USUAL.run(fleet, this::runUnlimited);
    }

    private Fleet runUnlimited(Fleet fleet) {
        return switch (this) {
            case PROTOCOL -> RandomRun.run(fleet);
            case REVOCATIONS -> RandomRun.runWithRevocations(fleet);
            case DAMAGE -> RandomRun.runWithDamage(fleet);
            case SCOPES -> RandomRun.runWithScopes(fleet, false, false);
            case SCOPES_AND_REVOCATIONS -> RandomRun.runWithScopes(fleet, true, false);
            case SCOPES_AND_DAMAGE -> RandomRun.runWithScopes(fleet, false, true);
            case WIDER -> RandomRun.runWithWiderFault(fleet);
            case FILES -> RandomRun.runWithFiles(fleet, false);
            case SCOPES_AND_FILES -> RandomRun.runWithFiles(fleet, true);
            case STORE -> StoreRun.run(fleet, false);
            case SCOPES_AND_STORE -> StoreRun.run(fleet, true);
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
        boolean isOfFiles = milestone == Milestone.FILE_HANDED_OVER || milestone == Milestone.FILE_RECLAIMED;
        if (isOfFiles || this == FILES || this == SCOPES_AND_FILES) {
            return isOfFiles && (this == FILES || this == SCOPES_AND_FILES);
        }
        if (milestone.needsScopes() || WITH_SCOPES.contains(this)) {
            return this == SCOPES
                    ? milestone.needsScopes()
                    : this == SCOPES_AND_DAMAGE && milestone == Milestone.BLIND_WRITE;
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
            case SCOPES -> "bin/tideline simulate --scopes";
            case SCOPES_AND_REVOCATIONS -> "bin/tideline simulate --scopes --revocations";
            case SCOPES_AND_DAMAGE -> "bin/tideline simulate --scopes --damage";
            case WIDER -> "bin/tideline simulate --wider";
            case FILES -> "bin/tideline simulate --files";
            case SCOPES_AND_FILES -> "bin/tideline simulate --scopes --files";
            case STORE -> "bin/tideline simulate --store";
            case SCOPES_AND_STORE -> "bin/tideline simulate --scopes --store";
        };
    }
}
