package tideline.query;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.record.FieldLookup;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.record.merge.SurvivingFields;

/** A record's body as a selector sees it. */
final class RecordDocument implements Document {
    private final Key key;
    private final FieldLookup fields;
    private final Runnable requireWanted;

    /** Conditions mostly come in runs on one field. Only one is kept parsed, as that takes thirty times its size. */
    private @Nullable String parsedName;

    private JsonValue parsed = JsonValue.MISSING;

    /**
     * @param fields all that will be asked about
     * @param requireWanted throws if the answer is no longer wanted. One record can take seconds.
     */
    RecordDocument(Merged record, Set<String> fields, Runnable requireWanted) {
        this(record.key(), new MergedFields(record, fields, requireWanted), requireWanted);
    }

    private RecordDocument(Key key, FieldLookup fields, Runnable requireWanted) {
        this.key = key;
        this.fields = fields;
        this.requireWanted = requireWanted;
    }

    /** Null if the record does not exist. Most are not merged whole. */
    static @Nullable RecordDocument of(Key key, StoredRecord stored, Set<String> fields, Runnable requireWanted) {
        if (stored instanceof RecordState state && SurvivingFields.of(state) instanceof FieldLookup inPlace) {
            return new RecordDocument(key, inPlace, requireWanted);
        }
        return stored.visible(key) instanceof Merged record ? new RecordDocument(record, fields, requireWanted) : null;
    }

    @Override
    public List<JsonValue> at(FieldPath path) {
        if (path.isId()) {
            return List.of(JsonValue.of(key.id()));
        }
        if (!path.field().equals(parsedName)) {
            parsedName = path.field();
            parsed = fields.jsonOf(parsedName) instanceof byte[] json ? JsonValue.parse(json) : JsonValue.MISSING;
        }
        if (!(parsed instanceof JsonValue.Scalar)) {
            requireWanted.run();
        }
        return path.valuesIn(parsed);
    }

    @Override
    public boolean anyConflictAt(FieldPath path, Predicate<Document> test) {
        return fields.anyConflict(path.field(), json -> {
            requireWanted.run();
            return test.test(new Conflicting(path.valuesIn(json), this));
        });
    }

    @Override
    public void requireWanted() {
        requireWanted.run();
    }

    /** What one conflicting value has at the path in question. */
    private record Conflicting(List<JsonValue> values, Document whole) implements Document {
        @Override
        public List<JsonValue> at(FieldPath path) {
            requireWanted();
            return values;
        }

        @Override
        public void requireWanted() {
            whole.requireWanted();
        }
    }
}
