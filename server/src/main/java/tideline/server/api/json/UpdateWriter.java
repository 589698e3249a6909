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
import tideline.record.Write;
import tideline.record.column.ValueSyntax;
import tideline.record.update.Operators;
import tideline.record.update.PartName;
import tideline.record.update.RunningTotal;

/** A write that has parts, as the operators that a client would have sent. */
final class UpdateWriter {
    private record Increment(String field, String source, RunningTotal total) {
        boolean isOfClient() {
            return source.startsWith(Operators.CLIENT_PREFIX);
        }
    }

    private interface Member<T> {
        void write(T value) throws IOException;
    }

    private final JsonGenerator json;
    private final List<Field> plain;
    private final Map<String, Increment> increments = new LinkedHashMap<>();
    private final Map<String, List<String>> added = new LinkedHashMap<>();
    private final Map<String, List<String>> pulled = new LinkedHashMap<>();

    UpdateWriter(JsonGenerator json, Write write) {
        this.json = json;
        this.plain = new ArrayList<>();
        for (Field field : write.fields()) {
            if (!(PartName.parse(field.name()) instanceof PartName part)) {
                plain.add(field);
            } else if (write.op() == Op.PATCH) {
                add(part, field.json());
            }
        }
        // Setting a field removes its elements too, which goes without saying.
        plain.forEach(field -> pulled.remove(field.name()));
    }

    List<Field> plainFields() {
        return plain;
    }

    /** If not, its parts only cancel earlier changes, and it is shown as the put, patch or delete that it was. */
    boolean hasOperators() {
        return !increments.isEmpty() || !added.isEmpty() || !pulled.isEmpty();
    }

    void writeMembers() throws IOException {
        json.writeObjectFieldStart("body");
        writeUnlessEmpty("$inc", increments.values(), increment -> {
            if (increment.isOfClient()) {
                writeTotal(increment);
            } else {
                json.writeNumberField(increment.field, increment.total.last());
            }
        });
        writeUnlessEmpty("$addToSet", added.entrySet(), set -> writeElements("$each", set));
        writeUnlessEmpty("$pull", pulled.entrySet(), set -> writeElements("$in", set));
        writeUnlessEmpty(
                "$set", plain.stream().filter(field -> field.json() != null).toList(), this::writePlain);
        writeUnlessEmpty(
                "$unset", plain.stream().filter(field -> field.json() == null).toList(), this::writePlain);
        json.writeEndObject();
        writeUnlessEmpty("totals", increments.values(), this::writeTotal);
    }

    private void add(PartName part, byte @Nullable [] value) {
        byte[] id = part.id().getBytes(UTF_8);
        if (part.kind() == PartName.Kind.TOTAL && value != null) {
            RunningTotal.parse(value)
                    .forEach(total -> increments.put(part.field(), new Increment(part.field(), part.id(), total)));
        } else if (part.kind() == PartName.Kind.ELEMENT && ValueSyntax.isJson(id, 0, id.length)) {
            (value != null && value[0] == 't' ? added : pulled)
                    .computeIfAbsent(part.field(), _ -> new ArrayList<>())
                    .add(part.id());
        }
    }

    private void writeTotal(Increment increment) throws IOException {
        json.writeObjectFieldStart(increment.field);
        json.writeStringField(
                "$by",
                increment.isOfClient()
                        ? increment.source.substring(Operators.CLIENT_PREFIX.length())
                        : increment.source + ":" + increment.total.series());
        json.writeNumberField("$seq", increment.total.count());
        json.writeNumberField("$total", increment.total.sum());
        json.writeEndObject();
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
