package tideline.sync.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.store.api.View;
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

    Preconditions(List<List<Edit>> requests) {
        this.requests = requests;
    }

    /** The edits of the requests whose preconditions all hold. */
    List<Edit> admit(View view) {
        boolean anyToCheck = requests.stream()
                .flatMap(List::stream)
                .anyMatch(edit -> !(edit.precondition() instanceof Precondition.None));
        List<Edit> admitted = new ArrayList<>();
        for (List<Edit> request : requests) {
            failures.add(anyToCheck ? check(request, view) : ALL_HOLD);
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

    private int check(List<Edit> request, View view) {
        Map<Key, Boolean> editedByRequest = new HashMap<>();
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
        edited.putAll(editedByRequest);
        return ALL_HOLD;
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
        return Precondition.holds(edit.precondition(), () -> view.get(edit.key()));
    }
}
