package tideline.sync.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tideline.base.budget.Limit;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Precondition;
import tideline.store.api.View;
import tideline.sync.model.WriteOutcome;

/** Decides which of the requests in one commit may be saved, as if they came one at a time. */
final class Preconditions {
    private static final int ALL_HOLD = -1;

    private final List<List<Edit>> requests;

    /** For each request, the index of the first edit whose precondition failed. */
    private final List<Integer> failures = new ArrayList<>();

    Preconditions(List<List<Edit>> requests) {
        this.requests = requests;
    }

    /** The edits of the requests whose preconditions all hold. */
    List<Edit> admit(View view) {
        boolean anyToCheck = requests.stream()
                .flatMap(List::stream)
                .anyMatch(edit -> !(edit.precondition() instanceof Precondition.None));
        Map<Key, EditedRecord> edited = new HashMap<>();
        List<Edit> admitted = new ArrayList<>();
        for (List<Edit> request : requests) {
            failures.add(anyToCheck ? check(request, view, edited) : ALL_HOLD);
            if (failures.getLast() == ALL_HOLD) {
                admitted.addAll(request);
            }
        }
        return admitted;
    }

    /** Whether a later view admits the same requests. A peer's write may have come to their records since. */
    boolean stillHoldIn(View later) {
        var again = new Preconditions(requests);
        again.admit(later);
        return again.failures.equals(failures);
    }

    /** The answer to each request, given the tags of the admitted edits. */
    List<WriteOutcome> outcomes(List<Tag> tags) {
        List<WriteOutcome> outcomes = new ArrayList<>();
        int from = 0;
        for (int i = 0; i < requests.size(); i++) {
            if (failures.get(i) == ALL_HOLD) {
                int to = from + requests.get(i).size();
                outcomes.add(new WriteOutcome.Saved(tags.subList(from, to)));
                from = to;
            } else {
                outcomes.add(new WriteOutcome.PreconditionFailed(failures.get(i)));
            }
        }
        return outcomes;
    }

    private int check(List<Edit> request, View view, Map<Key, EditedRecord> edited) {
        long[] triedBytes = {0};
        for (int i = 0; i < request.size(); i++) {
            Edit edit = request.get(i);
            EditedRecord record = edited.computeIfAbsent(edit.key(), key -> new EditedRecord(key, view));
            if (!record.meets(
                    edit.precondition(), bytes -> Limit.CONDITIONAL_RECORD_BYTES.require(triedBytes[0] += bytes))) {
                request.subList(0, i)
                        .forEach(earlier -> Objects.requireNonNull(edited.get(earlier.key()))
                                .takeBackLast());
                return i;
            }
            record.add(edit);
        }
        return ALL_HOLD;
    }
}
