package tideline.server.api.rules;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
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

    /** @param outcome if it is saved, its tags include those of the entries */
    public record Result(WriteOutcome outcome, EntryPlaces entries) {}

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

    /** As {@link BlockingReplica#write}. */
    public Result write(List<Edit> edits, Function<EntryPlaces, @Nullable String> identity, Call call)
            throws IOException {
        Map<String, CollectionRules> rules = directory.all();
        // A salvaged line copies a write that was checked when it was made.
        if (rules.isEmpty()
                || edits.getFirst().salvaged() != null
                || edits.stream().noneMatch(edit -> rules.containsKey(edit.key().collection()))) {
            return new Result(replica.write(edits, identity.apply(EntryPlaces.NONE)), EntryPlaces.NONE);
        }
        edits.forEach(edit -> requireCheckable(edit, rules.get(edit.key().collection()), call));
        Set<Key> checked = edits.stream()
                .filter(in(rules, CollectionRules::checks))
                .map(Edit::key)
                .collect(Collectors.toSet());
        try (var _ = turns.await(checked)) {
            return writeWithHistory(checked.isEmpty() ? edits : admit(edits, rules, call), rules, identity);
        } catch (RuleCheck.UnmetCondition unmet) {
            return new Result(new WriteOutcome.PreconditionFailed(unmet.index), EntryPlaces.NONE);
        } catch (WrongTypeException | TooMuchToReplaceException refusal) {
            return new Result(new WriteOutcome.Failed(refusal), EntryPlaces.NONE);
        }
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

    private Result writeWithHistory(
            List<Edit> edits, Map<String, CollectionRules> rules, Function<EntryPlaces, @Nullable String> identity)
            throws IOException {
        Predicate<Edit> hasEntry = in(rules, CollectionRules::keepsHistory);
        List<Edit> all = new ArrayList<>();
        for (Edit edit : edits) {
            if (hasEntry.test(edit)) {
                all.add(HistoryEntries.describing(edit, replica.storage().lineage()));
            }
            all.add(edit);
        }
        var entries = EntryPlaces.of(edits.size(), place -> hasEntry.test(edits.get(place)));
        WriteOutcome outcome = replica.write(all, identity.apply(entries));
        return new Result(
                outcome instanceof WriteOutcome.PreconditionFailed(int index)
                        ? new WriteOutcome.PreconditionFailed(entries.ownPlace(index))
                        : outcome,
                entries);
    }
}
