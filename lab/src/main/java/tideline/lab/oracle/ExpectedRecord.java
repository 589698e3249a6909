package tideline.lab.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.lab.measure.WrongResult;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;

/**
 * One record, by a plain model that shares no code with the store's merge rules.
 *
 * <p>The prepared history is known in full, so every value and conflict is checked. A client's edit is known without
 * its stamp, so of a record that clients touched we check only that it shows some replica's last edit.
 */
final class ExpectedRecord {
    private static final ObjectMapper JSON = new ObjectMapper();

    record Value(Field field, Tag tag, long stamp, Merge merge) {}

    /** What the prepared history left of a record, by field. */
    record Prepared(Key key, Map<String, List<Value>> fields) {}

    private record Saved(Edit edit, Tag tag) {}

    private final Key key;
    private final Map<String, List<Value>> fields = new HashMap<>();
    private final Map<Long, Saved> lastSavedByClock = new HashMap<>();
    private boolean rewritten;

    ExpectedRecord(Key key) {
        this.key = key;
    }

    synchronized void prepared(Write write) {
        for (Replaced replaced : write.replaces()) {
            fields.values().forEach(values -> values.removeIf(value -> isReplaced(value, replaced)));
        }
        for (Field field : write.fields()) {
            List<Value> values = fields.computeIfAbsent(field.name(), _ -> new ArrayList<>());
            values.removeIf(value -> value.tag().clock() == write.tag().clock());
            values.add(new Value(field, write.tag(), write.stamp(), write.merge()));
            if (write.merge() == Merge.LATEST) {
                long highest = highestStamp(values);
                values.removeIf(value -> value.stamp() < highest);
            }
        }
        fields.values().removeIf(List::isEmpty);
    }

    synchronized Prepared prepared() {
        return new Prepared(key, fields);
    }

    synchronized void load(Prepared prepared) {
        fields.putAll(prepared.fields());
    }

    synchronized void sending() {
        rewritten = true;
    }

    synchronized void saved(Edit edit, Tag tag) {
        lastSavedByClock.merge(
                tag.clock(),
                new Saved(edit, tag),
                (a, b) -> a.tag().tick() > b.tag().tick() ? a : b);
    }

    synchronized void checkUnlessRewritten(@Nullable JsonNode record) {
        if (!rewritten) {
            check(record);
        }
    }

    /** @param record null if the replica has none */
    synchronized void check(@Nullable JsonNode record) {
        boolean right = rewritten ? showsALastEdit(record) : showsTheHistory(record);
        WrongResult.unless(right, "%s is %.400s", key, String.valueOf(record));
    }

    private boolean showsTheHistory(@Nullable JsonNode record) {
        if (record == null) {
            return fields.isEmpty();
        }
        return record.path("body").size() == fields.size()
                && fields.values().stream().allMatch(values -> showsField(record, values));
    }

    private static boolean showsField(JsonNode record, List<Value> values) {
        Value any = values.getFirst();
        int conflicts = any.merge() == Merge.KEEP ? values.size() - 1 : 0;
        long highest = highestStamp(values);
        return record.path("conflicts").path(any.field().name()).size() == conflicts
                && values.stream().anyMatch(value -> value.stamp() == highest && shows(record, value.field()));
    }

    private boolean showsALastEdit(@Nullable JsonNode record) {
        if (lastSavedByClock.values().stream().anyMatch(saved -> saved.edit().op() == Op.DELETE)) {
            return true; // Whether a value survives depends on what the deleter had received.
        }
        Tag shown = record == null ? null : Lineage.parse(record.path("tag").asText());
        Saved last = shown == null ? null : lastSavedByClock.get(shown.clock());
        return record != null
                && last != null
                && last.tag().equals(shown)
                && last.edit().fields().stream().allMatch(field -> shows(record, field));
    }

    private static boolean isReplaced(Value value, Replaced replaced) {
        return value.tag().clock() == replaced.tag().clock()
                && value.tag().tick() <= replaced.tag().tick()
                && (replaced.presence()
                        || replaced.fields().contains(value.field().name()));
    }

    private static long highestStamp(List<Value> values) {
        return values.stream().mapToLong(Value::stamp).max().orElseThrow();
    }

    private static boolean shows(JsonNode record, Field field) {
        try {
            return JSON.readTree(field.json()).equals(record.path("body").get(field.name()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
