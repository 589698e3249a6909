package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.record.origin.TrialRecord;
import tideline.store.api.View;

/**
 * A record as the edits earlier in a commit will leave it, which the store does not show yet. Mostly the last edit says enough.
 * But one that only removes may leave the record as it was, and then the edits are tried on a copy.
 */
final class EditedRecord {
    private final Key key;
    private final View view;
    private final List<Edit> edits = new ArrayList<>(1);

    /** Null until it is needed. It has taken the first {@link #tried} edits. */
    private @Nullable TrialRecord trial;

    private int tried;

    EditedRecord(Key key, View view) {
        this.key = key;
        this.view = view;
    }

    void add(Edit edit) {
        edits.add(edit);
    }

    /** For an edit whose request is refused after all. */
    void takeBackLast() {
        edits.removeLast();
        if (tried > edits.size()) {
            trial = null;
            tried = 0;
        }
    }

    /** @param noteWork is told the bytes of each copy that is looked at, and may throw */
    boolean meets(Precondition condition, LongConsumer noteWork) {
        if (edits.isEmpty() || condition instanceof Precondition.None) {
            return Precondition.holds(condition, () -> view.get(key));
        }
        Edit last = edits.getLast();
        if (last.op() == Op.DELETE && last.replaces() == null) {
            return condition instanceof Precondition.Absent;
        }
        // A new value gives the record an entity tag that no client can have seen.
        boolean setsValue = last.fields().stream().anyMatch(field -> field.json() != null);
        if (setsValue || (last.op() != Op.DELETE && !(condition instanceof Precondition.Unchanged))) {
            return condition instanceof Precondition.Present;
        }
        if (trial == null) {
            trial = new TrialRecord(key, view.find(key), Limit.CONDITIONAL_RECORD_BYTES::require);
        }
        trial.apply(edits.subList(tried, edits.size()));
        tried = edits.size();
        noteWork.accept(trial.sizeBytes());
        return Precondition.holds(condition, trial::shown);
    }
}
