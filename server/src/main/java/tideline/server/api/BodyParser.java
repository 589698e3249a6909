package tideline.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tideline.server.http.Problem.badRequest;
import static tideline.server.http.Problem.quote;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Op;
import tideline.record.block.Syntax;
import tideline.server.http.Problem;

/**
 * Reads one JSON object of a client's. A value is checked but never converted: its own text is cut out and kept, so
 * that numbers, escapes and the order of members all come back as they were written.
 */
final class BodyParser {
    static final int MAX_BODY_BYTES = 1 << 20;
    static final String BODY_TOO_LARGE = "A write's body may be 1 MiB at most. Split it over several patches.";

    /** No legal body can be deeper. The parser takes memory for each level, and a batch's line may be 16 MiB. */
    private static final int MAX_DEPTH = MAX_BODY_BYTES / 2;

    // Canonical names would be remembered across requests, and a client chooses how many and how long they are.
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_DEPTH)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();

    interface Reading<T> {
        T from(BodyParser parser) throws IOException;
    }

    private final String text;
    private final JsonParser json;

    private BodyParser(String text, JsonParser json) {
        this.text = text;
        this.json = json;
    }

    /** Hands the reading a parser that stands at the start of the object, and checks that nothing follows its end. */
    static <T> T parse(byte[] bytes, int offset, int length, Reading<T> reading) {
        if (!Syntax.isUtf8(bytes, offset, length)) {
            throw badRequest("The body is not UTF-8. Encode it so.");
        }
        String text = new String(bytes, offset, length, UTF_8);
        try (JsonParser json = JSON.createParser(text.toCharArray())) {
            if (json.nextToken() != JsonToken.START_OBJECT) {
                throw badRequest("Send a JSON object, in braces.");
            }
            T result = reading.from(new BodyParser(text, json));
            if (json.nextToken() != null) {
                throw badRequest("Something follows the JSON object. Send just the one.");
            }
            return result;
        } catch (StreamConstraintsException _) {
            throw badRequest("The JSON opens more brackets than a body of 1 MiB could close. Flatten it.");
        } catch (JsonProcessingException e) {
            throw badRequest("The JSON is not valid: " + quote(e.getOriginalMessage()) + ".");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** In a patch {@code null} removes a field, and in a put it is a value. */
    static List<Field> forOp(Op op, List<Field> fields) {
        if (op == Op.PATCH) {
            fields.replaceAll(field -> isNull(field.json()) ? Field.removal(field.name()) : field);
        }
        return fields;
    }

    /** Moves on to the value of the object's next member, and returns that member's name, or null at the end. */
    @Nullable
    String nextMember() throws IOException {
        String name = json.nextFieldName();
        if (name != null) {
            json.nextToken();
        }
        return name;
    }

    boolean atNull() {
        return json.hasToken(JsonToken.VALUE_NULL);
    }

    String string(String member) throws IOException {
        if (!json.hasToken(JsonToken.VALUE_STRING)) {
            throw badRequest("Give " + quote(member) + " as a string.");
        }
        return json.getText();
    }

    List<Tag> tags(String member) throws IOException {
        if (!json.hasToken(JsonToken.START_ARRAY)) {
            throw badRequest("Give " + quote(member) + " as an array of tags.");
        }
        List<Tag> tags = new ArrayList<>();
        while (json.nextToken() != JsonToken.END_ARRAY) {
            tags.add(Inputs.tag(json.getText()));
        }
        return tags;
    }

    /** The members of the object at which the parser stands. */
    List<Field> fields() throws IOException {
        if (!json.hasToken(JsonToken.START_OBJECT)) {
            throw badRequest("Give 'body' as a JSON object.");
        }
        int start = tokenStart();
        List<Field> fields = new ArrayList<>();
        Set<String> names = new HashSet<>();
        for (String name = nextMember(); name != null; name = nextMember()) {
            Inputs.requireUnicode(name);
            if (!names.add(name)) {
                throw badRequest("The field " + quote(name) + " comes twice. Give it once.");
            }
            fields.add(new Field(name, valueAsWritten()));
            requireWithinLimit(start, position());
        }
        requireWithinLimit(start, position());
        if (3L * (position() - start) > MAX_BODY_BYTES) {
            requireWithinLimit(0, text.substring(start, position()).getBytes(UTF_8).length);
        }
        return fields;
    }

    private byte[] valueAsWritten() throws IOException {
        int start = tokenStart();
        json.skipChildren().finishToken();
        // Exports and events give a record one line. In valid JSON a raw line break can only be white space.
        byte[] value = text.substring(start, position())
                .replace('\n', ' ')
                .replace('\r', ' ')
                .getBytes(UTF_8);
        if (!Syntax.isJson(value, 0, value.length)) {
            throw badRequest("A value is not valid JSON.");
        }
        return value;
    }

    private static void requireWithinLimit(int start, int end) {
        if (end - start > MAX_BODY_BYTES) {
            throw Problem.tooLarge(BODY_TOO_LARGE);
        }
    }

    private int tokenStart() {
        return (int) json.currentTokenLocation().getCharOffset();
    }

    private int position() {
        return (int) json.currentLocation().getCharOffset();
    }

    private static boolean isNull(byte @Nullable [] value) {
        return value != null && value[0] == 'n';
    }
}
