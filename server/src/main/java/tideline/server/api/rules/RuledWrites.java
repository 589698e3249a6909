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
import tideline.record.origin.TooMuchToReplaceException;
import tideline.record.update.WrongTypeException;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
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

    /** A salvaged line obeys none, since it copies a write that was checked when it was made. */
    public Map<String, CollectionRules> rulesFor(List<Edit> edits) {
        return edits.getFirst().salvaged() == null ? directory.all() : Map.of();
    }

    /** As {@link BlockingReplica#write}, for edits whose records are held, as far as these rules need them. */
    public Result write(
            List<Edit> edits,
            Map<String, CollectionRules> rules,
            Function<EntryPlaces, @Nullable String> identity,
            Call call)
            throws IOException {
        if (rules.isEmpty()
                || edits.stream().noneMatch(edit -> rules.containsKey(edit.key().collection()))) {
            return new Result(replica.write(edits, identity.apply(EntryPlaces.NONE)), EntryPlaces.NONE);
        }
        Set<Key> checked = edits.stream()
                .filter(in(rules, CollectionRules::checks))
                .map(Edit::key)
                .collect(Collectors.toSet());
        try (var _ = turns.await(checked)) {
            return writeWithHistory(edits, checked.isEmpty() ? edits : admit(edits, rules, call), rules, identity);
        } catch (RuleCheck.UnmetCondition unmet) {
            return new Result(new WriteOutcome.PreconditionFailed(unmet.index), EntryPlaces.NONE);
        } catch (WrongTypeException | TooMuchToReplaceException refusal) {
            return new Result(new WriteOutcome.Failed(refusal), EntryPlaces.NONE);
        }
    }

    private static Predicate<Edit> in(Map<String, CollectionRules> rules, Predicate<CollectionRules> test) {
        return edit -> test.test(rules.getOrDefault(edit.key().collection(), CollectionRules.NONE));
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
            return new RuleCheck(rules, view, replica.storage().store().updatedFields(), requireTime, requireSize)
                    .admit(edits);
        }
    }

    private static void requireLight(boolean isLight) {
        if (!isLight) {
            throw new TooHeavy();
        }
    }

    /** An entry describes what its client asked for. */
    private Result writeWithHistory(
            List<Edit> edits,
            List<Edit> admitted,
            Map<String, CollectionRules> rules,
            Function<EntryPlaces, @Nullable String> identity)
            throws IOException {
        Predicate<Edit> hasEntry = in(rules, CollectionRules::keepsHistory);
        List<Edit> all = new ArrayList<>();
        for (int i = 0; i < edits.size(); i++) {
            if (hasEntry.test(edits.get(i))) {
                all.add(HistoryEntries.describing(
                        edits.get(i), replica.storage().lineage()));
            }
            all.add(admitted.get(i));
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
