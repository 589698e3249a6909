package tideline.sync.state;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import tideline.clock.ClockMap;
import tideline.sync.custody.LostWrites;
import tideline.sync.host.Environment;
import tideline.sync.metadata.SavedState;
import tideline.sync.metadata.SavedState.Losses;
import tideline.sync.model.Wait;

/** What damage has taken from this disk. The replica is restoring until it holds its shown map again, and has imported what was salvaged. */
public final class Damage {
    private final Environment env;
    private final LostWrites lost;
    private final BooleanSupplier owesRemovals;
    private final Supplier<Optional<Wait>> salvageChore;
    private final ClockMap forgiven;
    private final long doubtedWallMillis;

    /** @param owesRemovals whether blind writes of the previous release have yet to replace what they should have */
    public Damage(
            Environment env,
            LostWrites lost,
            BooleanSupplier owesRemovals,
            Supplier<Optional<Wait>> salvageChore,
            SavedState saved) {
        this.salvageChore = salvageChore;
        this.env = env;
        this.lost = lost;
        this.owesRemovals = owesRemovals;
        forgiven = saved.losses().forgiven();
        doubtedWallMillis = saved.isRestoring() || lacksWrites()
                ? env.loop().wallMillis()
                : saved.losses().doubtedWallMillis();
    }

    public Losses saved() {
        return new Losses(lacksWrites(), forgiven, doubtedWallMillis);
    }

    /** Writes that this disk once held, and may have confirmed to their writers. */
    public ClockMap lost() {
        return lost.lost();
    }

    boolean lacksWrites() {
        return !lost.areAllBack()
                || owesRemovals.getAsBoolean()
                || salvageChore.get().isPresent();
    }

    /** Those of these own writes that the disk is not known to have held or parked. Only they are a sign that it is old. */
    ClockMap unexplained(ClockMap own) {
        return lost.areAllBack() ? own : own.notPlainlyIn(own.headsIn(env.causalContext(lost.needs())));
    }

    void list(List<Pending> waits) {
        salvageChore.get().ifPresent(chore -> waits.add(Pending.restoring(() -> chore)));
        if (!lost.areAllBack() || owesRemovals.getAsBoolean()) {
            waits.add(Pending.restoring(lost.lost().isEmpty() ? Wait::forBlindWrites : Wait::forLostWrites));
        }
    }
}
