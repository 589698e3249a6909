package tideline.query;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.record.Field;
import tideline.record.Merged;

/** A record's body as a selector sees it. The record may be larger than the heap, so only a little of it is kept. */
final class RecordDocument implements Document {
    /** Any field beyond these is looked up afresh, which is slow but takes no memory. */
    private static final int MAX_KEPT_BYTES = 8 << 20;

    private final Merged record;
    private final Runnable requireWanted;
    private final Map<String, byte[]> kept = new HashMap<>();
    private boolean keptAll = true;

    /** Conditions mostly come in runs on one field. Only one is kept parsed, as that takes thirty times its size. */
    private @Nullable String parsedName;

    private JsonValue parsed = JsonValue.MISSING;

    /**
     * @param fields all that will be asked about
     * @param requireWanted throws if the answer is no longer wanted. One record can take seconds.
     */
    RecordDocument(Merged record, Set<String> fields, Runnable requireWanted) {
        this.record = record;
        this.requireWanted = requireWanted;
        long keptBytes = 0;
        for (var body = record.body().iterator(); keptAll && kept.size() < fields.size() && body.hasNext(); ) {
            Field field = body.next();
            if (fields.contains(field.name())) {
                kept.put(field.name(), field.json());
                keptBytes += field.heapBytes();
                keptAll = keptBytes <= MAX_KEPT_BYTES;
            }
        }
    }

    @Override
    public List<JsonValue> at(FieldPath path) {
        if (path.isId()) {
            return List.of(JsonValue.of(record.key().id()));
        }
        if (!path.field().equals(parsedName)) {
            parsedName = path.field();
            parsed = jsonOf(parsedName) instanceof byte[] json ? JsonValue.parse(json) : JsonValue.MISSING;
        }
        if (!(parsed instanceof JsonValue.Scalar) || !keptAll) {
            requireWanted.run();
        }
        return path.valuesIn(parsed);
    }

    @Override
    public boolean anyConflictAt(FieldPath path, Predicate<Document> test) {
        for (Merged.Conflict conflict : record.conflicts()) {
            if (conflict.field().name().equals(path.field())) {
                requireWanted.run();
                if (test.test(new Conflicting(path.valuesIn(conflict.field().json()), this))) {
                    return true;
                }
            }
        }
        return false;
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

    private byte @Nullable [] jsonOf(String name) {
        if (keptAll || kept.containsKey(name)) {
            return kept.get(name);
        }
        for (Field field : record.body()) {
            if (field.name().equals(name)) {
                return field.json();
            }
        }
        return null;
    }
}
