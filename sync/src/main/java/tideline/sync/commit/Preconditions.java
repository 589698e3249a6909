package tideline.sync.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.LimitExceededException;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.record.entry.StoredRecord;
import tideline.record.origin.UpdateExpander;
import tideline.record.range.RangeSet;
import tideline.record.update.RepeatedEditException;
import tideline.record.update.WrongTypeException;
import tideline.store.api.TooHeavyException;
import tideline.store.api.View;
import tideline.sync.model.BlindConditionException;
import tideline.sync.model.WriteOutcome;

/**
 * Decides which of the requests in one commit may be saved, as if they came one at a time. The store does not show
 * the edits that come earlier in the commit, but it need not: after a delete the record is gone, and after any other
 * edit it exists, with an entity tag that no client can have seen.
 */
final class Preconditions {
    private static final int ALL_HOLD = -1;

    private final List<List<Edit>> requests;

    /** For each request, the index of the first edit whose precondition failed. */
    private final List<Integer> failures = new ArrayList<>();

    /** Whether a record exists, for those that the admitted requests have edited. */
    private final Map<Key, Boolean> edited = new HashMap<>();

    /** By the number of the request, for those with an update that does not suit its field. */
    private final Map<Integer, RuntimeException> refusals = new HashMap<>();

    private @Nullable UpdateExpander updates;
    private ClockMap seen = ClockMap.EMPTY;
    private RangeSet held = RangeSet.ALL;
    private boolean isBlind;

    Preconditions(List<List<Edit>> requests) {
        this.requests = requests;
    }

    /**
     * The edits of the requests whose preconditions all hold, with their updates expanded.
     *
     * @param maxReadBytes of the records that are read for their counters and sets
     * @throws TooHeavyException if those are larger
     */
    List<Edit> admit(View view, UpdateExpander.Writer writer, long maxReadBytes) {
        Map<Key, Long> weights = new HashMap<>();
        long[] readBytes = {0};
        var expander = new UpdateExpander(requests, writer, view.scope().held()::contains, key -> {
            StoredRecord record = view.find(key);
            weights.put(key, record.sizeBytes());
            readBytes[0] += record.sizeBytes();
            if (readBytes[0] > maxReadBytes) {
                throw new TooHeavyException(weights);
            }
            return record;
        });
        updates = expander;
        List<Edit> admitted = new ArrayList<>();
        checkAll(view, number -> {
            try {
                admitted.addAll(expander.expand(requests.get(number)));
            } catch (WrongTypeException | RepeatedEditException | LimitExceededException refusal) {
                refusals.put(number, refusal);
            }
        });
        held = view.scope().held();
        seen = view.applied();
        isBlind = !held.isAll() && admitted.stream().anyMatch(edit -> !held.contains(edit.key()));
        return admitted;
    }

    /** Whether an admitted edit lies outside the scope, so that a depot must find the values that it replaces. */
    boolean isBlind() {
        return isBlind;
    }

    /** The writes that the admitted edits have seen. A depot must replace no others. */
    ClockMap seen() {
        return seen;
    }

    /** Once the admitted edits are durable. */
    void noteSaved() {
        if (updates != null) {
            updates.noteSaved();
        }
    }

    /** Whether a later view admits the same requests. A peer's write may have come to their records since. */
    boolean stillHoldIn(View later) {
        var again = new Preconditions(requests);
        again.refusals.putAll(refusals);
        again.checkAll(later, _ -> {});
        return again.failures.equals(failures) && later.scope().held().equals(held);
    }

    /** The answer to each request, given the tags of the admitted edits. */
    List<WriteOutcome> outcomes(List<Tag> tags) {
        List<WriteOutcome> outcomes = new ArrayList<>();
        int from = 0;
        for (int i = 0; i < requests.size(); i++) {
            if (refusals.get(i) instanceof RuntimeException refusal) {
                outcomes.add(new WriteOutcome.Failed(refusal));
            } else if (failures.get(i) == ALL_HOLD) {
                int to = from + requests.get(i).size();
                outcomes.add(new WriteOutcome.Saved(tags.subList(from, to)));
                from = to;
            } else {
                outcomes.add(new WriteOutcome.PreconditionFailed(failures.get(i)));
            }
        }
        return outcomes;
    }

    /** @param onHolding is given the number of each request whose preconditions hold, and may yet refuse it */
    private void checkAll(View view, IntConsumer onHolding) {
        boolean anyToCheck = requests.stream()
                .flatMap(List::stream)
                .anyMatch(edit -> !(edit.precondition() instanceof Precondition.None));
        for (int number = 0; number < requests.size(); number++) {
            Map<Key, Boolean> editedByRequest = new HashMap<>();
            failures.add(anyToCheck ? check(requests.get(number), view, editedByRequest) : ALL_HOLD);
            if (readsOutside(view.scope().held(), requests.get(number))) {
                refusals.put(number, new BlindConditionException());
            } else if (failures.getLast() == ALL_HOLD) {
                onHolding.accept(number);
                if (!refusals.containsKey(number)) {
                    edited.putAll(editedByRequest);
                }
            }
        }
    }

    private int check(List<Edit> request, View view, Map<Key, Boolean> editedByRequest) {
        for (int i = 0; i < request.size(); i++) {
            Edit edit = request.get(i);
            boolean holds = editedByRequest.getOrDefault(edit.key(), edited.get(edit.key())) instanceof Boolean exists
                    ? holdsAfterEdit(edit.precondition(), exists)
                    : holdsIn(view, edit);
            if (!holds) {
                return i;
            }
            editedByRequest.put(edit.key(), edit.op() != Op.DELETE);
        }
        return ALL_HOLD;
    }

    /** The API refuses such a request, but the scope may have been narrowed since. */
    private static boolean readsOutside(RangeSet held, List<Edit> request) {
        return !held.isAll()
                && request.stream()
                        .anyMatch(edit -> !(edit.precondition() instanceof Precondition.None
                                        && edit.resolves().isEmpty())
                                && !held.contains(edit.key()));
    }

    private static boolean holdsAfterEdit(Precondition precondition, boolean exists) {
        return switch (precondition) {
            case Precondition.None _ -> true;
            case Precondition.Absent _ -> !exists;
            case Precondition.Present _ -> exists;
            case Precondition.Unchanged _ -> false;
        };
    }

    private static boolean holdsIn(View view, Edit edit) {
        return edit.precondition() instanceof Precondition.None
                || Precondition.holds(edit.precondition(), view.get(edit.key()));
    }
}
