package tideline.server.api.rules;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import tideline.base.budget.Limit;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.record.entry.StoredRecord;
import tideline.server.http.Problem;
import tideline.store.api.View;

/**
 * Holds the edits of one request against their collections' rules. Each is checked as if those before it had been saved.
 *
 * @param requireTime is run often, and throws to end the check
 * @param requireSize is told the bytes of each record before it is merged or parsed, and may throw too
 */
record RuleCheck(Map<String, CollectionRules> rules, View view, Runnable requireTime, LongConsumer requireSize) {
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

    /** The edits as they must be saved. It goes record by record, so that only one is in memory. */
    List<Edit> admit(List<Edit> edits) {
        Map<Key, List<Integer>> places = new LinkedHashMap<>();
        for (int i = 0; i < edits.size(); i++) {
            if (rulesOf(edits.get(i).key()).checks()) {
                places.computeIfAbsent(edits.get(i).key(), _ -> new ArrayList<>(1))
                        .add(i);
            }
        }
        List<Edit> admitted = new ArrayList<>(edits);
        places.forEach((key, ofRecord) -> {
            if (ofRecord.stream().map(edits::get).noneMatch(rulesOf(key)::readsRecordFor)) {
                ofRecord.stream()
                        .map(edits::get)
                        .filter(edit -> edit.op() == Op.PUT)
                        .forEach(put -> requireValid(key, put.fields()));
            } else {
                tryOut(key, ofRecord, admitted);
            }
        });
        return admitted;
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
            if (rulesOf(key).isAppendOnly()) {
                edits.set(place, AppendOnly.admit(edit, record.shown(), place == places.getFirst()));
            }
            record.apply(edits.get(place));
            if (rulesOf(key).schema() != null && record.shown() instanceof Merged result) {
                requireValid(key, result.body());
            }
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
