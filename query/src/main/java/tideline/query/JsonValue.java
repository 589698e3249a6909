package tideline.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tideline.base.bytes.ByteWriter;

/** A JSON value as a query sees it. Two are equal if their {@link #key}s are, so 1 is 1.0, and members have no order. */
public sealed interface JsonValue {
    /** Stands for a field that a record does not have. */
    Scalar MISSING = new Scalar(new byte[] {Collation.MISSING});

    Scalar NULL = new Scalar(new byte[] {Collation.NULL});

    /** What lies deeper in a value is taken to be empty. No query can reach that far, and the stack could not either. */
    int MAX_DEPTH = 200;

    /** Whatever a write may hold must be readable, so this has no limits of its own. */
    JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .maxNestingDepth(Integer.MAX_VALUE)
                    .build())
            .build();

    /** Bytes that sort as the value does. See {@link Collation}. */
    byte[] key();

    record Scalar(byte[] key) implements JsonValue {}

    record Array(List<JsonValue> elements) implements JsonValue {
        @Override
        public byte[] key() {
            ByteWriter out = new ByteWriter().oneByte(Collation.ARRAY);
            elements.forEach(element -> out.raw(element.key()));
            return out.oneByte(Collation.END).toBytes();
        }
    }

    /** An array that a path picked out of another by its position. As in MongoDB, it is compared only as a whole. */
    record PickedArray(Array array) implements JsonValue {
        @Override
        public byte[] key() {
            return array.key();
        }
    }

    /** A JSON object. */
    record Members(Map<String, JsonValue> byName) implements JsonValue {
        @Override
        public byte[] key() {
            List<byte[]> members = new ArrayList<>();
            byName.forEach((name, value) -> {
                ByteWriter member = new ByteWriter();
                Collation.writeString(name, member);
                members.add(member.raw(value.key()).toBytes());
            });
            members.sort(Arrays::compareUnsigned);
            ByteWriter out = new ByteWriter().oneByte(Collation.OBJECT);
            members.forEach(out::raw);
            return out.oneByte(Collation.END).toBytes();
        }
    }

    static Scalar of(String text) {
        ByteWriter out = new ByteWriter(text.length() + 3);
        Collation.writeString(text, out);
        return new Scalar(out.toBytes());
    }

    /** @param json valid JSON text */
    static JsonValue parse(byte[] json) {
        // Most fields that are asked about are a number or a plain string, and making a parser would cost more.
        ByteWriter key = new ByteWriter(Math.min(json.length + 2, 64));
        if (Collation.tryWrite(json, 0, json.length, key)) {
            return new Scalar(key.toBytes());
        }
        try (JsonParser parser = JSON.createParser(json)) {
            parser.nextToken();
            return read(parser);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads the value at which the parser stands, and leaves it at that value's last token. */
    static JsonValue read(JsonParser json) throws IOException {
        if (json.currentToken().isStructStart() && json.getParsingContext().getNestingDepth() > MAX_DEPTH) {
            json.skipChildren();
            return json.currentToken() == JsonToken.END_ARRAY ? new Array(List.of()) : new Members(Map.of());
        }
        return switch (json.currentToken()) {
            case START_ARRAY -> {
                List<JsonValue> elements = new ArrayList<>();
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(read(json));
                }
                yield new Array(elements);
            }
            case START_OBJECT -> {
                Map<String, JsonValue> members = LinkedHashMap.newLinkedHashMap(2);
                while (json.nextFieldName() instanceof String name) {
                    json.nextToken();
                    members.put(name, read(json));
                }
                yield new Members(members);
            }
            case VALUE_STRING -> of(json.getText());
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> parse(json.getText().getBytes(ISO_8859_1));
            case VALUE_FALSE -> new Scalar(new byte[] {Collation.BOOLEAN, 0});
            case VALUE_TRUE -> new Scalar(new byte[] {Collation.BOOLEAN, 1});
            default -> NULL;
        };
    }
}
