package tideline.sync.refill;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.commit.Applier;
import tideline.sync.commit.GroupCommitter;
import tideline.sync.commit.RemoteBatch;
import tideline.sync.commit.Removals;
import tideline.sync.custody.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.wire.ParcelMessage.Unsettled;

/**
 * Pays the {@link Debt}s that {@code accept-loss} has left. A pass goes through them as soon as a write returns that was
 * given up, and the replica is restoring until readers see its removals. Passes are also repeated at leisure, since nothing
 * announces a delete that names only one twin. On the loop.
 */
public final class LateRemovals {
    /** Between passes, for each debt. */
    private static final long REST_MILLIS = 5_000;

    private final Environment env;
    private final GroupCommitter committer;
    private final Applier applier;
    private final Confirmations confirmations;
    private final CopyFinder copies;
    private final DebtFiles files;

    /** The rest of the present pass. */
    private final Deque<Map.Entry<String, Debt>> unpaid = new ArrayDeque<>();

    /** The given-up writes that were still missing as the last pass began, and how many they were. */
    private ClockMap awaited = ClockMap.EMPTY;

    private long missing;
    private boolean isUrgent;
    private boolean isWorking;
    private long removedThrough;
    private long passMillis = Long.MIN_VALUE;

    /** Blocks on the disk. */
    public LateRemovals(
            Environment env,
            GroupCommitter committer,
            Applier applier,
            Confirmations confirmations,
            CopyFinder copies) {
        this.env = env;
        this.committer = committer;
        this.applier = applier;
        this.confirmations = confirmations;
        this.copies = copies;
        files = new DebtFiles(env.outbox().folder());
        noteMissing();
    }

    /** Whether readers may meet values that have returned, and have yet to be removed. */
    public boolean areDue() {
        return isUrgent || haveAnyReturned();
    }

    /** @param isWhole whether the replica shows all its own writes, and is installing no snapshot */
    public void advance(boolean isWhole) {
        if (isWorking || !applier.hasApplied(removedThrough)) {
            return;
        }
        isUrgent &= !unpaid.isEmpty();
        if (!isWhole || files.all().isEmpty()) {
            return;
        }
        if (unpaid.isEmpty() && (env.nowMillis() >= passMillis || haveAnyReturned())) {
            isUrgent = haveAnyReturned();
            noteMissing();
            unpaid.addAll(files.all().entrySet());
            passMillis = env.nowMillis() + REST_MILLIS * unpaid.size();
        }
        if (unpaid.poll() instanceof Map.Entry<String, Debt> next) {
            pay(next.getKey(), next.getValue());
        }
    }

    /** On the commit lane. {@link #watchNewDebts} must follow. */
    void owe(Debt debt) {
        files.save(debt);
    }

    void watchNewDebts() {
        noteMissing();
        passMillis = Long.MIN_VALUE;
    }

    private void pay(String name, Debt debt) {
        isWorking = true;
        boolean isLast = debt.endsWith(applied());
        env.offloadRetryable(
                Lane.BULK,
                "looking for values that an accepted loss has left",
                () -> debt.due(env, copies),
                due -> due.ifPresentOrElse(removals -> log(name, removals, isLast), this::endStep));
    }

    private void log(String name, Removals removals, boolean isLast) {
        var batch = new RemoteBatch(() -> false, List.of(), Unsettled.NONE, false, outcome -> {
            if (outcome instanceof RemoteBatch.Logged logged) {
                confirmations.tookBack(confirmations.ownPartOf(logged.fresh()));
                removedThrough = logged.logEnd();
            }
            if (isLast && outcome instanceof RemoteBatch.Logged) {
                env.runRetryable(Lane.COMMIT, "deleting " + name, () -> files.delete(name), _ -> endStep());
            } else {
                endStep();
            }
        });
        committer.deliverBlind(batch, removals);
    }

    private void endStep() {
        isWorking = false;
        env.changed();
    }

    private void noteMissing() {
        CausalContext applied = applied();
        awaited = files.all().values().stream()
                .map(Debt::awaited)
                .reduce(ClockMap.EMPTY, ClockMap::union)
                .where(head -> !applied.covers(head));
        missing = applied.countMissing(awaited);
    }

    private boolean haveAnyReturned() {
        return !awaited.isEmpty() && !files.all().isEmpty() && applied().countMissing(awaited) != missing;
    }

    private CausalContext applied() {
        return env.causalContext(env.store().applied());
    }
}
