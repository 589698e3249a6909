package tideline.server.api.rules;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import tideline.base.budget.Limit;
import tideline.base.budget.LimitExceededException;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.record.entry.StoredRecord;
import tideline.record.origin.TrialRecord;
import tideline.record.update.UpdatedFields;
import tideline.server.http.Problem;
import tideline.store.api.View;

/**
 * Holds the edits of one request against their collections' rules. Each is tried as if those before it had been saved, and a
 * schema judges each record as its last edit leaves it, since all are saved at one instant.
 *
 * @param updated of the store
 * @param requireTime is run often, and throws to end the check
 * @param requireSize is told the bytes of each record before it is merged or parsed, and may throw too
 */
record RuleCheck(
        Map<String, CollectionRules> rules,
        View view,
        UpdatedFields updated,
        Runnable requireTime,
        LongConsumer requireSize) {
    /** An edit's own condition has failed, which its client must hear before any rule. */
    static final class UnmetCondition extends RuntimeException {
        private static final long serialVersionUID = 1;

        final int index;

        UnmetCondition(int index) {
            super(null, null, false, false);
            this.index = index;
        }
    }

    static String quote(Key key) {
        return Problem.quote(key.collection() + "/" + key.id());
    }

    /**
     * The edits as they must be saved. It goes record by record, so that only one is in memory.
     *
     * @throws RefusedEdit for the first that breaks a rule
     */
    List<Edit> admit(List<Edit> edits) {
        Map<Key, List<Integer>> places = new LinkedHashMap<>();
        for (int i = 0; i < edits.size(); i++) {
            if (rulesOf(edits.get(i).key()).checks()) {
                places.computeIfAbsent(edits.get(i).key(), _ -> new ArrayList<>(1))
                        .add(i);
            }
        }
        List<Edit> admitted = new ArrayList<>(edits);
        RefusedEdit first = null;
        for (List<Integer> ofRecord : places.values()) {
            if (first != null && first.place() < ofRecord.getFirst()) {
                break;
            }
            try {
                admit(ofRecord, admitted);
            } catch (RefusedEdit refused) {
                first = first == null || refused.place() < first.place() ? refused : first;
            }
        }
        if (first != null) {
            throw first;
        }
        return admitted;
    }

    /** @param places of one record's edits */
    private void admit(List<Integer> places, List<Edit> edits) {
        Edit last = edits.get(places.getLast());
        Key key = last.key();
        if (places.stream().map(edits::get).anyMatch(rulesOf(key)::readsRecordFor) || mayMeetChanges(last)) {
            tryOut(key, places, edits);
        } else if (last.op() == Op.PUT) {
            blaming(places.getLast(), () -> requireValid(key, last.fields()));
        }
    }

    /** A put leaves its own body, unless it leaves a conflicting counter or set, which then applies to the new value. */
    private boolean mayMeetChanges(Edit edit) {
        if (edit.op() != Op.PUT
                || edit.merge() != Merge.KEEP
                || !updated.mayHave(edit.key().collection())) {
            return false;
        }
        StoredRecord held = view.find(edit.key());
        requireSize.accept(held.sizeBytes());
        return held.visible(edit.key()) instanceof Merged record
                && !record.conflicts().isEmpty();
    }

    private void tryOut(Key key, List<Integer> places, List<Edit> edits) {
        StoredRecord held = view.find(key);
        requireSize.accept(held.sizeBytes());
        var record = new TrialRecord(key, held, Limit.RULED_RECORD_BYTES::require);
        for (int place : places) {
            requireTime.run();
            Edit edit = edits.get(place);
            requireSize.accept(edit.heapBytes());
            if (!Precondition.holds(edit.precondition(), record::shown)) {
                throw new UnmetCondition(place);
            }
            blaming(place, () -> {
                if (rulesOf(key).isAppendOnly()) {
                    edits.set(place, AppendOnly.admit(edit, record.shown(), place == places.getFirst()));
                }
                record.apply(edits.get(place));
            });
        }
        if (rulesOf(key).schema() != null && record.shown() instanceof Merged result) {
            blaming(places.getLast(), () -> requireValid(key, result.body()));
        }
    }

    private static void blaming(int place, Runnable check) {
        try {
            check.run();
        } catch (Problem problem) {
            throw new RefusedEdit(place, problem);
        } catch (LimitExceededException exceeded) {
            // The time is the whole request's.
            throw exceeded.limit() == Limit.RULE_CHECK_SECONDS
                    ? exceeded
                    : new RefusedEdit(place, Problem.over(exceeded.limit()));
        }
    }

    private void requireValid(Key key, List<Field> body) {
        requireTime.run();
        requireSize.accept(body.stream().mapToLong(Field::heapBytes).sum());
        if (rulesOf(key).schema() instanceof RecordSchema schema
                && schema.faultIn(body, requireTime) instanceof String fault) {
            throw new Problem(
                    422,
                    "Nothing was saved, because %s would not match its collection's schema: %s"
                            .formatted(quote(key), fault));
        }
    }

    private CollectionRules rulesOf(Key key) {
        return rules.getOrDefault(key.collection(), CollectionRules.NONE);
    }
}
