package tideline.server.api.rules;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.origin.TooMuchToReplaceException;
import tideline.record.update.WrongTypeException;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.PartialAnswers;
import tideline.server.api.call.ReadScheduler;
import tideline.store.api.View;
import tideline.sync.model.WriteOutcome;

/**
 * Saves edits under their collections' rules. The check runs before the commit, where it holds up only the requests that
 * write the same records. A peer's write that arrives in between is merged like any concurrent one. Thread-safe.
 */
public final class RuledWrites {
    /** A check that needs more than these starts again on a thread of its own, one at a time. */
    private static final long LIGHT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int LIGHT_BYTES = 32 << 10;

    private static final class TooHeavy extends RuntimeException {
        private static final long serialVersionUID = 1;

        TooHeavy() {
            super(null, null, false, false);
        }
    }

    private final BlockingReplica replica;
    private final RuleDirectory directory;
    private final ReadScheduler scheduler;
    private final RecordTurns turns = new RecordTurns();
    private final Semaphore heavy = new Semaphore(1, true);

    public RuledWrites(BlockingReplica replica, RuleDirectory directory, ReadScheduler scheduler) {
        this.replica = replica;
        this.directory = directory;
        this.scheduler = scheduler;
    }

    /** As {@link BlockingReplica#write}, except that the tags include those of the history: see {@link #ownTags}. */
    public WriteOutcome write(List<Edit> edits, @Nullable String identity, Call call) throws IOException {
        Map<String, CollectionRules> rules = directory.all();
        // A salvaged line copies a write that was checked when it was made.
        if (rules.isEmpty()
                || edits.getFirst().salvaged() != null
                || edits.stream().noneMatch(edit -> rules.containsKey(edit.key().collection()))) {
            return replica.write(edits, identity);
        }
        edits.forEach(edit -> requireCheckable(edit, rules.get(edit.key().collection()), call));
        Set<Key> checked = edits.stream()
                .filter(in(rules, CollectionRules::checks))
                .map(Edit::key)
                .collect(Collectors.toSet());
        try (var _ = turns.await(checked)) {
            return writeWithHistory(checked.isEmpty() ? edits : admit(edits, rules, call), rules, identity);
        } catch (RuleCheck.UnmetCondition unmet) {
            return new WriteOutcome.PreconditionFailed(unmet.index);
        } catch (WrongTypeException | TooMuchToReplaceException refusal) {
            return new WriteOutcome.Failed(refusal);
        }
    }

    /**
     * The tag of each edit, among all that its request was given now or at an earlier attempt. If the rules have changed since
     * then, and only some edits had entries, their places are unknown, and each edit gets a tag that is no earlier than its own.
     */
    public List<Tag> ownTags(List<Edit> edits, List<Tag> all) {
        int entries = all.size() - edits.size();
        if (entries <= 0 || edits.getFirst().salvaged() != null) {
            return all;
        }
        Predicate<Edit> hasEntry =
                entries == edits.size() ? _ -> true : in(directory.all(), CollectionRules::keepsHistory);
        if (edits.stream().filter(hasEntry).count() != entries) {
            return all.subList(entries, all.size());
        }
        List<Tag> own = new ArrayList<>(edits.size());
        int next = 0;
        for (Edit edit : edits) {
            next += hasEntry.test(edit) ? 2 : 1;
            own.add(all.get(next - 1));
        }
        return own;
    }

    private static Predicate<Edit> in(Map<String, CollectionRules> rules, Predicate<CollectionRules> test) {
        return edit -> test.test(rules.getOrDefault(edit.key().collection(), CollectionRules.NONE));
    }

    /** A put leaves its own body, whatever the record had. */
    private void requireCheckable(Edit edit, @Nullable CollectionRules rules, Call call) {
        if (rules == null || edit.op() == Op.PUT) {
            return;
        }
        call.scope().require(edit.key(), "Its collection has rules, so only a put can be saved. Send this to a depot.");
        if (rules.checks()
                && !RuleCheck.standsAlone(edit, rules)
                && PartialAnswers.areWithheld(replica.state(), call)) {
            throw PartialAnswers.refusal(
                    replica, "so it cannot check this write against its record, and nothing was saved.");
        }
    }

    private List<Edit> admit(List<Edit> edits, Map<String, CollectionRules> rules, Call call) throws IOException {
        long startNanos = System.nanoTime();
        try {
            return admit(
                    edits,
                    rules,
                    () -> requireLight(System.nanoTime() - startNanos <= LIGHT_NANOS),
                    bytes -> requireLight(bytes <= LIGHT_BYTES));
        } catch (TooHeavy _) {
            try {
                call.request().acquire(heavy);
                return scheduler.onPlatformThread(() -> admit(edits, rules, new CheckTime()::requireLeft, _ -> {}));
            } finally {
                call.request().release(heavy);
            }
        }
    }

    private List<Edit> admit(
            List<Edit> edits, Map<String, CollectionRules> rules, Runnable requireTime, LongConsumer requireSize) {
        try (View view = replica.storage().store().view()) {
            return new RuleCheck(rules, view, requireTime, requireSize).admit(edits);
        }
    }

    private static void requireLight(boolean isLight) {
        if (!isLight) {
            throw new TooHeavy();
        }
    }

    private WriteOutcome writeWithHistory(
            List<Edit> edits, Map<String, CollectionRules> rules, @Nullable String identity) throws IOException {
        Predicate<Edit> hasEntry = in(rules, CollectionRules::keepsHistory);
        List<Edit> all = new ArrayList<>();
        for (Edit edit : edits) {
            if (hasEntry.test(edit)) {
                all.add(HistoryEntries.describing(edit, replica.storage().lineage()));
            }
            all.add(edit);
        }
        WriteOutcome outcome = replica.write(all, identity);
        return outcome instanceof WriteOutcome.PreconditionFailed(int index)
                ? new WriteOutcome.PreconditionFailed((int) all.subList(0, index).stream()
                        .filter(edit -> !edit.key().collection().equals(Key.HISTORY))
                        .count())
                : outcome;
    }
}
