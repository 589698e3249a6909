package tideline.server.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.record.Field;
import tideline.record.Op;
import tideline.record.update.PartName;
import tideline.record.update.RunningTotal;
import tideline.record.update.SetElement;

/** A write or an edit that has parts, as the operators that a client would have sent. */
final class UpdateWriter {
    private interface Member<T> {
        void write(T value) throws IOException;
    }

    private final JsonGenerator json;
    private final List<Field> plain;
    private final Map<String, Long> increments = new LinkedHashMap<>();
    private final Map<String, List<String>> added = new LinkedHashMap<>();
    private final Map<String, List<String>> pulled = new LinkedHashMap<>();

    UpdateWriter(JsonGenerator json, Op op, List<Field> fields) {
        this.json = json;
        this.plain = new ArrayList<>();
        for (Field field : fields) {
            if (!(PartName.parse(field.name()) instanceof PartName part)) {
                plain.add(field);
            } else if (op == Op.PATCH) {
                add(part, field.json());
            }
        }
        // Setting a field removes its elements too, which goes without saying.
        plain.forEach(field -> pulled.remove(field.name()));
        // A pull from a plain array makes a set of it too, which is no addition.
        added.entrySet().removeIf(set -> set.getValue().isEmpty() && pulled.containsKey(set.getKey()));
    }

    List<Field> plainFields() {
        return plain;
    }

    /** If not, its parts only cancel earlier changes, and it is shown as the put, patch or delete that it was. */
    boolean hasOperators() {
        return !increments.isEmpty() || !added.isEmpty() || !pulled.isEmpty();
    }

    void writeBody() throws IOException {
        json.writeObjectFieldStart("body");
        writeUnlessEmpty("$inc", increments.entrySet(), each -> json.writeNumberField(each.getKey(), each.getValue()));
        writeUnlessEmpty("$addToSet", added.entrySet(), set -> writeElements("$each", set));
        writeUnlessEmpty("$pull", pulled.entrySet(), set -> writeElements("$in", set));
        writeUnlessEmpty(
                "$set", plain.stream().filter(field -> field.json() != null).toList(), this::writePlain);
        writeUnlessEmpty(
                "$unset", plain.stream().filter(field -> field.json() == null).toList(), this::writePlain);
        json.writeEndObject();
    }

    private void add(PartName part, byte @Nullable [] value) {
        if (part.kind() == PartName.Kind.TOTAL && value != null) {
            RunningTotal.parse(value).forEach(total -> increments.put(part.field(), total.last()));
        } else if (part.kind() == PartName.Kind.INCREMENT && value != null) {
            increments.put(part.field(), Long.parseLong(new String(value, UTF_8)));
        } else if (part.kind() == PartName.Kind.ELEMENT && SetElement.isJson(part.id())) {
            (value != null ? added : pulled)
                    .computeIfAbsent(part.field(), _ -> new ArrayList<>())
                    .add(part.id());
        } else if (part.kind() == PartName.Kind.ELEMENT && part.id().isEmpty() && value != null) {
            added.computeIfAbsent(part.field(), _ -> new ArrayList<>());
        }
    }

    private void writeElements(String listWord, Map.Entry<String, List<String>> set) throws IOException {
        json.writeObjectFieldStart(set.getKey());
        json.writeFieldName(listWord);
        json.writeRawValue("[" + String.join(",", set.getValue()) + "]");
        json.writeEndObject();
    }

    private void writePlain(Field field) throws IOException {
        json.writeFieldName(field.name());
        json.writeRawValue(field.json() == null ? "\"\"" : new String(field.json(), UTF_8));
    }

    private <T> void writeUnlessEmpty(String name, Collection<T> values, Member<T> member) throws IOException {
        if (!values.isEmpty()) {
            json.writeObjectFieldStart(name);
            for (T value : values) {
                member.write(value);
            }
            json.writeEndObject();
        }
    }
}
