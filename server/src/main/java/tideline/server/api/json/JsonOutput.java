package tideline.server.api.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.server.http.Response;
import tideline.sync.model.ReplicaStatus;

/** JSON answers. */
public final class JsonOutput {
    public static final String JSON_TYPE = "application/json";

    private static final Pattern WORD_START = Pattern.compile("(?=[A-Z])");
    private static final JsonFactory JSON = new JsonFactoryBuilder()
            .rootValueSeparator("")
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .disable(StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
            // An answer that failed half-way must not be made to look whole.
            .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
            .recyclerPool(JsonRecyclerPools.newBoundedPool(64))
            .build();

    private record Member(String name, RecordComponent component) {}

    /** The list of a whole fleet has thousands of records of one class. */
    private static final ClassValue<List<Member>> MEMBERS = new ClassValue<>() {
        @Override
        protected List<Member> computeValue(Class<?> type) {
            return Stream.of(type.getRecordComponents())
                    .map(component -> new Member(snakeCase(component.getName()), component))
                    .toList();
        }
    };

    public interface Content {
        void writeTo(JsonGenerator json) throws IOException;
    }

    private JsonOutput() {}

    /** An answer that is one object, with these members. */
    public static Response object(int status, Content members) {
        return Response.of(status, JSON_TYPE, out -> writeObject(out, members));
    }

    public static void writeObject(OutputStream out, Content members) throws IOException {
        write(out, json -> {
            json.writeStartObject();
            members.writeTo(json);
            json.writeEndObject();
            json.writeRaw('\n');
        });
    }

    static void write(OutputStream out, Content content) throws IOException {
        try (JsonGenerator json = generator(out)) {
            content.writeTo(json);
        }
    }

    /** Closing it passes on what it has buffered, and leaves the stream open. */
    public static JsonGenerator generator(OutputStream out) throws IOException {
        return JSON.createGenerator(out);
    }

    /** A record's components as members, named in snake case. A mapping library would cost each replica megabytes. */
    public static void writeMembers(JsonGenerator json, Record record) throws IOException {
        writeMembers(json, "", record);
    }

    private static void writeMembers(JsonGenerator json, String prefix, Record record) throws IOException {
        for (Member member : MEMBERS.get(record.getClass())) {
            RecordComponent component = member.component();
            try {
                Object value = component.getAccessor().invoke(record);
                if (component.getAnnotation(ReplicaStatus.Inlined.class) instanceof ReplicaStatus.Inlined inlined) {
                    writeMembers(json, inlined.prefix(), (Record) value);
                } else {
                    json.writeFieldName(prefix + member.name());
                    writeValue(json, value);
                }
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("cannot read " + component, e);
            }
        }
    }

    private static void writeValue(JsonGenerator json, @Nullable Object value) throws IOException {
        switch (value) {
            case null -> json.writeNull();
            case Boolean truth -> json.writeBoolean(truth);
            case Number number -> json.writeNumber(number.toString());
            case Record record -> {
                json.writeStartObject();
                writeMembers(json, record);
                json.writeEndObject();
            }
            case List<?> list -> {
                json.writeStartArray();
                for (Object element : list) {
                    writeValue(json, element);
                }
                json.writeEndArray();
            }
            default -> json.writeString(value.toString());
        }
    }

    private static String snakeCase(String name) {
        return WORD_START.matcher(name).replaceAll("_").toLowerCase(Locale.ROOT);
    }
}
