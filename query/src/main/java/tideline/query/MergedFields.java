package tideline.query;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.record.Field;
import tideline.record.FieldLookup;
import tideline.record.Merged;

/** The fields of a merged record. It may be larger than the heap, so only a little of it is kept. */
final class MergedFields implements FieldLookup {
    /** Any field beyond these is looked up afresh, which is slow but takes no memory. */
    private static final int MAX_KEPT_BYTES = 8 << 20;

    private final Merged record;
    private final Runnable requireWanted;
    private final Map<String, byte[]> kept = new HashMap<>();
    private boolean keptAll = true;

    /** @param fields all that will be asked about */
    MergedFields(Merged record, Set<String> fields, Runnable requireWanted) {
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
    public byte @Nullable [] jsonOf(String name) {
        if (!keptAll) {
            requireWanted.run();
        }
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

    @Override
    public boolean anyConflict(String name, Predicate<byte[]> test) {
        for (Merged.Conflict conflict : record.conflicts()) {
            if (conflict.field().name().equals(name)
                    && conflict.field().json() instanceof byte[] json
                    && test.test(json)) {
                return true;
            }
        }
        return false;
    }
}
