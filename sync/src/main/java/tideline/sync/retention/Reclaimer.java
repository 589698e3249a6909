package tideline.sync.retention;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.retention.ReclaimCheckpoints.Checkpoint;
import tideline.sync.wire.Message.HoldReclaiming;

/**
 * Moves the store's reclaimed map up to what was applied {@code --reclaim-after} ago. A depot goes no further than
 * what some peer holds, and every depot heard from of late; a train no further than its depot has gone. So one replica
 * cannot force whole snapshots on the fleet by running ahead, and a train that is away holds nothing back. On the loop.
 */
public final class Reclaimer {
    private static final String FILE = "reclaim";
    private static final long DEPOT_MEMORY_MILLIS = 30L * 24 * 60 * 60_000;

    /** Each that is reclaimed costs a pass over the store, and a tombstone outstays its time by up to two intervals. */
    private static final int CHECKPOINTS_A_PERIOD = 4;

    /** Of those that are old enough but held back. The oldest stays, since it will be the first to be let go. */
    private static final int MOST_OVERDUE = 4;

    private static final long LEAST_GRACE_MILLIS = 30_000;

    /** The most running time that a crash can lose, which only puts reclaiming off by as much. */
    private static final long SAVE_INTERVAL_MILLIS = 5 * 60_000;

    /** The age, in periods, beyond which no transfer holds a checkpoint back. Any member can ask for that. */
    private static final int MOST_PERIODS_HELD = 10;

    private static final int RENEWALS_A_PERIOD = 8;
    private static final long LONGEST_RENEWAL_MILLIS = 60_000;

    private final Environment env;
    private final Supplier<ClockMap> heldByDepots;
    private final long afterMillis;
    private final ReclaimCheckpoints checkpoints;
    private final long runningOffsetMillis;
    private ClockMap reclaimedByDepot = ClockMap.EMPTY;
    private long nextCheckpointMillis;

    /** The last one, unless the map has been raised since. */
    private @Nullable TraceSurvey survey;

    private boolean raising;
    private boolean saving;
    private boolean unsaved;

    public Reclaimer(Environment env, Supplier<ClockMap> heldByDepots) {
        this.env = env;
        this.heldByDepots = heldByDepots;
        afterMillis = env.settings().reclaimAfterMillis();
        checkpoints = ReclaimCheckpoints.parse(env.storage().disk().readIfAble(FILE));
        runningOffsetMillis = checkpoints.savedMillis() - env.nowMillis();
        // A store that was rebuilt after damage may hold less than it did.
        CausalContext applied = env.causalContext(env.store().applied());
        checkpoints.removeIf(checkpoint -> !isOn() || !applied.covers(checkpoint.map()));
        List<Checkpoint> pending = checkpoints.pending();
        nextCheckpointMillis =
                pending.isEmpty() ? Long.MIN_VALUE : pending.getLast().takenMillis() + intervalMillis();
    }

    /** How often peers should be asked what they hold, while there is anything to reclaim. */
    public long intervalMillis() {
        return afterMillis / CHECKPOINTS_A_PERIOD;
    }

    public boolean hasPending() {
        return !checkpoints.pending().isEmpty();
    }

    public void noteHeld(String peer, boolean isDepot, CausalContext held) {
        if (isOn() && env.isDepot()) {
            unsaved |= checkpoints.noteHeld(peer, isDepot, held, runningMillis());
        }
    }

    /** How often a transfer that is advancing should say so. */
    public long renewalMillis() {
        return isOn() ? Math.min(afterMillis / RENEWALS_A_PERIOD, LONGEST_RENEWAL_MILLIS) : LONGEST_RENEWAL_MILLIS;
    }

    public void on(HoldReclaiming hold) {
        if (isOn() && env.isDepot()) {
            unsaved |= checkpoints
                    .holds()
                    .extend(
                            checkpoints.firstBeyond(env.causalContext(hold.map())),
                            hold.map(),
                            runningMillis()
                                    + afterMillis * Math.min(hold.thousandths(), 1000L * MOST_PERIODS_HELD) / 1000,
                            afterMillis / RENEWALS_A_PERIOD);
        }
    }

    /**
     * Gives a peer depot the holds that are news to it, since the transfer may go on there.
     *
     * @param told what the last call for that link returned, or 0
     */
    public long passHoldsOn(long told, Consumer<HoldReclaiming> peerDepot) {
        checkpoints.holds().since(told, runningMillis(), afterMillis).forEach(peerDepot);
        return checkpoints.holds().revision();
    }

    /** A depot that is revoked comes back only on a new disk, if it was ever a depot at all. */
    public void forgetDepot(String name) {
        unsaved |= checkpoints.forgetDepot(name);
    }

    public void noteReclaimedByDepot(ClockMap map) {
        reclaimedByDepot = map;
    }

    /**
     * @param mayMove false while a transfer is staged, which has been rid only of the entries that were held at its start
     * @param isSendingSnapshot if this passed the map at which that transfer began, its receiver might have to start again
     */
    public void onTimer(boolean mayMove, boolean isSendingSnapshot) {
        if (!isOn()) {
            return;
        }
        long runningMillis = runningMillis();
        checkpoints.holds().expire(runningMillis);
        if (runningMillis >= nextCheckpointMillis) {
            nextCheckpointMillis = runningMillis + intervalMillis();
            takeCheckpoint(runningMillis);
        }
        if (mayMove && !raising) {
            long graceMillis = isSendingSnapshot ? Math.max(afterMillis / 2, LEAST_GRACE_MILLIS) : 0;
            olderThan(afterMillis + graceMillis).reversed().stream()
                    .filter(each -> heldBackBy(each) == null)
                    .findFirst()
                    .ifPresent(this::advanceTowards);
        }
        long unsavedMillis = runningMillis - checkpoints.savedMillis();
        unsaved |= hasPending() && unsavedMillis >= Math.min(intervalMillis(), SAVE_INTERVAL_MILLIS);
        save();
    }

    public ReplicaStatus.Reclaiming describe() {
        List<Checkpoint> due = due();
        long overdueMillis = due.isEmpty()
                ? 0
                : runningMillis() - afterMillis - due.getFirst().takenMillis();
        return new ReplicaStatus.Reclaiming(
                isOn() ? afterMillis / 1000 : null,
                overdueMillis / 1000,
                due.isEmpty() ? null : heldBackBy(due.getFirst()));
    }

    private long runningMillis() {
        return runningOffsetMillis + env.nowMillis();
    }

    private boolean isOn() {
        return afterMillis > 0;
    }

    private void takeCheckpoint(long runningMillis) {
        ClockMap applied = env.store().applied();
        CausalContext reclaimed = env.causalContext(env.store().reclaimed());
        unsaved |= checkpoints.removeIf(checkpoint -> reclaimed.covers(checkpoint.map()));
        checkpoints.forgetDepotsSilentSince(runningMillis - DEPOT_MEMORY_MILLIS);
        if (!reclaimed.covers(applied)
                && !(hasPending() && checkpoints.pending().getLast().map().equals(applied))) {
            checkpoints.add(runningMillis, applied);
            unsaved = true;
        }
        List<Checkpoint> due = due();
        if (due.size() > MOST_OVERDUE) {
            checkpoints.removeIf(due.get(1)::equals);
        }
    }

    private List<Checkpoint> due() {
        return olderThan(afterMillis);
    }

    private List<Checkpoint> olderThan(long ageMillis) {
        long runningMillis = runningMillis();
        return checkpoints.pending().stream()
                .filter(checkpoint -> runningMillis - checkpoint.takenMillis() >= ageMillis)
                .toList();
    }

    /** In words; null if nothing holds it back. */
    private @Nullable String heldBackBy(Checkpoint checkpoint) {
        if (!env.isDepot() && env.settings().peers().isEmpty()) {
            // No depot tells it how far to go, so it leaves them a period's lead.
            return (runningMillis() - checkpoint.takenMillis()) / 2 >= afterMillis
                            && env.causalContext(heldByDepots.get()).covers(checkpoint.map())
                    ? null
                    : "it lists no depot, so it waits twice as long, and until a depot holds the writes";
        }
        if (!env.isDepot()) {
            return env.causalContext(reclaimedByDepot).covers(checkpoint.map())
                    ? null
                    : "its depot has not reclaimed so far";
        }
        if (checkpoints.holds().holds(checkpoint.number())
                && (runningMillis() - checkpoint.takenMillis()) / MOST_PERIODS_HELD < afterMillis) {
            return "a transfer that began before then may yet go on";
        }
        if (checkpoints.depotLacking(checkpoint) instanceof String depot) {
            return depot + " is not known to hold the writes";
        }
        return checkpoints.isHeldBySomePeer(checkpoint) ? null : "no peer is known to hold the writes";
    }

    /** Blind writes are admitted by depots, as a rule, so a train spares itself the survey. */
    private void advanceTowards(Checkpoint allowed) {
        if (!env.isDepot() || env.storeHealth().damage() != null) {
            raiseTo(allowed);
        } else if (survey != null && survey.checkpoint().number() <= allowed.number()) {
            raiseTo(survey.checkpoint());
        } else {
            raising = true;
            survey = new TraceSurvey(env, allowed);
            survey.run(() -> raising = false);
        }
    }

    private void raiseTo(Checkpoint checkpoint) {
        survey = null;
        raising = true;
        Runnable raise = () -> env.store().reclaim(checkpoint.map());
        env.runRetryable(Lane.UPKEEP, "reclaiming", raise, raised -> {
            raising = false;
            if (raised) {
                unsaved |= checkpoints.removeIf(each -> each.number() <= checkpoint.number());
                env.report(new ReplicaEvent.Reclaimed(runningMillis() - checkpoint.takenMillis()));
            }
        });
    }

    private void save() {
        if (unsaved && !saving) {
            byte[] bytes = checkpoints.toBytes(runningMillis());
            unsaved = false;
            saving = true;
            Runnable save = () -> env.storage().disk().replace(FILE, bytes);
            env.runRetryable(Lane.UPKEEP, "noting what to reclaim", save, saved -> {
                saving = false;
                unsaved |= !saved;
            });
        }
    }
}
