package tideline.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerationException;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.io.SegmentedStringWriter;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.core.util.BufferRecycler;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.MutableCoercionConfig;
import com.fasterxml.jackson.databind.cfg.MutableConfigOverride;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.LogicalType;
import com.fasterxml.jackson.databind.util.StdDateFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.sql.Timestamp;
import java.util.Calendar;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Any JSON value, held as one line of text with its numbers spelled as they came. A tree of doubles or decimals would
 * turn {@code 1.10} or {@code -0.0} into something else on the way through an export and an import. Text or objects
 * that do not fit give an {@link IllegalArgumentException}.
 */
@JsonDeserialize(using = Json.Reader.class)
public final class Json {
    private static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .enable(StreamReadFeature.INCLUDE_SOURCE_IN_LOCATION)
                    .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
                    // A replica takes any JSON, so nothing here may refuse it: not its depth, nor names that collide.
                    .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                    .streamWriteConstraints(StreamWriteConstraints.builder()
                            .maxNestingDepth(Integer.MAX_VALUE)
                            .build())
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNumberLength(Integer.MAX_VALUE)
                            .maxNameLength(Integer.MAX_VALUE)
                            .maxNestingDepth(Integer.MAX_VALUE)
                            .build())
                    .build())
            // Writes merge field by field, so a record may hold fields that the class reading it does not know.
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .findAndAddModules()
            .build();

    private static final JsonMapper SELECTORS = MAPPER.rebuild()
            .addModule(new SimpleModule().addSerializer(Pattern.class, new PatternRefuser()))
            .build();

    private static final JsonMapper EXACT = MAPPER.rebuild()
            .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            // A class may write its numbers as text, so that JavaScript does not round them. But "200" is no byte.
            .withCoercionConfig(LogicalType.Integer, fromText(CoercionAction.TryConvert))
            .withCoercionConfig(LogicalType.Float, fromText(CoercionAction.TryConvert))
            .withCoercionConfig(LogicalType.Boolean, fromText(CoercionAction.TryConvert))
            .withCoercionConfig(Byte.class, fromText(CoercionAction.Fail))
            .withCoercionConfig(byte.class, fromText(CoercionAction.Fail))
            .addModule(new SimpleModule()
                    .addDeserializer(BigInteger.class, new ExactNumbers.BigIntegerReader())
                    .addKeyDeserializer(Byte.class, new ExactNumbers.ByteKeyReader())
                    .setDeserializerModifier(new RequiredPrimitives()))
            .addModule(new SimpleModule().setDeserializerModifier(new ExactTexts()))
            // Otherwise 30 February is a day in March. The overrides are for a field with a pattern of its own.
            .defaultDateFormat(new StdDateFormat().withLenient(false))
            .withConfigOverride(Date.class, Json::refuseImpossibleDays)
            .withConfigOverride(Calendar.class, Json::refuseImpossibleDays)
            .withConfigOverride(Timestamp.class, Json::refuseImpossibleDays)
            .build();

    private static final int MAX_INDENTED_DEPTH = 64;

    private final String text;

    private Json(String text) {
        this.text = text;
    }

    public static Json parse(String text) {
        return read(text, Json.class);
    }

    /** The JSON form of a record, bean, map, list or scalar. JSON has none for NaN or an infinity, which are refused. */
    public static Json of(@Nullable Object value) {
        return of(value, MAPPER);
    }

    /** To compare what was read, in which the text "NaN" may have become a double. It is not for sending. */
    static Json ofRead(Object value) {
        return new Json(unchecked(() -> MAPPER.writeValueAsString(value)));
    }

    /** Each edit on a line. They share a generator, since making one costs more than writing an edit does. */
    static String linesOf(List<Edit> edits) {
        return unchecked(() -> {
            var text = new SegmentedStringWriter(new BufferRecycler());
            try (SequenceWriter lines = MAPPER.writerFor(Edit.class)
                    .withRootValueSeparator("\n")
                    .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
                    .writeValues(text)) {
                lines.writeAll(edits);
            }
            text.write('\n');
            return text.getAndClear();
        });
    }

    static Json ofSelector(Object selector) {
        return of(selector, SELECTORS);
    }

    private static Json of(@Nullable Object value, JsonMapper mapper) {
        return value instanceof Json json
                ? json
                : unchecked(() -> {
                    var text = new StringWriter();
                    try (var json = new FiniteNumbers(mapper.createGenerator(text))) {
                        mapper.writeValue(json, value);
                    }
                    return new Json(text.toString());
                });
    }

    /** Refuses to make up a value, as by reading 0 for a number that is missing, or 2 for 2.7. */
    public <T> T as(Class<T> type) {
        if (type == Json.class) {
            return type.cast(this);
        }
        if (type == String.class && text.startsWith("\"") && text.indexOf('\\') < 0) {
            return type.cast(text.substring(1, text.length() - 1));
        }
        return unchecked(() -> {
            try (JsonParser parser = new ExactNumbers(EXACT.createParser(text))) {
                return EXACT.readValue(parser, type);
            } catch (JsonMappingException e) {
                throw new IllegalArgumentException(explain(e), e);
            }
        });
    }

    /** The members of an object, in order. One that names a member twice is refused, as a record that does is. */
    public Map<String, Json> members() {
        return unchecked(() -> {
            try (JsonParser parser = MAPPER.createParser(text)) {
                if (parser.nextToken() != JsonToken.START_OBJECT) {
                    throw new JsonParseException(parser, "it is not an object");
                }
                Map<String, Json> members = new LinkedHashMap<>();
                for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                    parser.nextToken();
                    if (members.put(name, new Json(copyValue(parser, MAPPER.writer()))) != null) {
                        throw new JsonParseException(parser, "it has \"" + name + "\" twice");
                    }
                }
                return members;
            }
        });
    }

    /** Its tokens, from a parser that refuses no depth and no length of number. */
    public JsonParser parser() {
        return unchecked(() -> MAPPER.createParser(text));
    }

    /** The same value over several lines, for people, unless it is so deep that it would be nearly all spaces. */
    public String indented() {
        return unchecked(() -> {
            if (isDeeperThan(MAX_INDENTED_DEPTH)) {
                return text;
            }
            try (JsonParser parser = MAPPER.createParser(text)) {
                parser.nextToken();
                return copyValue(parser, MAPPER.writerWithDefaultPrettyPrinter());
            }
        });
    }

    @JsonValue
    @JsonRawValue
    @Override
    public String toString() {
        return text;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Json json && text.equals(json.text);
    }

    @Override
    public int hashCode() {
        return text.hashCode();
    }

    public static <T> T read(String text, Class<T> type) {
        return unchecked(() -> MAPPER.readerFor(type)
                .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .readValue(text));
    }

    private static Consumer<MutableCoercionConfig> fromText(CoercionAction action) {
        return config -> config.setCoercion(CoercionInputShape.String, action);
    }

    private static String explain(JsonMappingException failure) {
        String path = failure.getPath().stream()
                .map(step -> Objects.requireNonNullElse(step.getFieldName(), Integer.toString(step.getIndex())))
                .collect(joining("."));
        String reason = failure.getOriginalMessage();
        if (failure instanceof MismatchedInputException mismatch
                && mismatch.getTargetType() != null
                && reason.contains(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES.name())) {
            reason = RequiredPrimitives.explain(mismatch.getTargetType());
        }
        return path.isEmpty() ? "unusable JSON: " + reason : "unusable JSON at '" + path + "': " + reason;
    }

    private boolean isDeeperThan(int depth) throws IOException {
        try (JsonParser parser = MAPPER.createParser(text)) {
            while (parser.nextToken() != null) {
                if (parser.getParsingContext().getNestingDepth() > depth) {
                    return true;
                }
            }
            return false;
        }
    }

    /** As its text, a pattern would be a test for equality. */
    private static final class PatternRefuser extends JsonSerializer<Pattern> {
        @Override
        public void serialize(Pattern pattern, JsonGenerator json, SerializerProvider provider) throws IOException {
            throw new JsonGenerationException("a selector takes a pattern as the text of a $regex", json);
        }
    }

    private interface Conversion<T> {
        T run() throws IOException;
    }

    private static <T> T unchecked(Conversion<T> conversion) {
        try {
            return conversion.run();
        } catch (IOException e) {
            String reason = e instanceof JacksonException jackson ? jackson.getOriginalMessage() : e.toString();
            throw new IllegalArgumentException("unusable JSON: " + reason, e);
        }
    }

    private static String copyValue(JsonParser parser, ObjectWriter style) throws IOException {
        // Most values are one of these, and making a generator would cost far more than they do.
        if (parser.currentToken().isNumeric() || parser.currentToken().isBoolean()) {
            return parser.getText();
        }
        if (parser.hasToken(JsonToken.VALUE_STRING) && needsNoEscape(parser.getText())) {
            return '"' + parser.getText() + '"';
        }
        var copy = new ByteArrayOutputStream();
        try (JsonGenerator generator = style.createGenerator(copy)) {
            do {
                if (parser.currentToken().isNumeric()) {
                    generator.writeNumber(parser.getText());
                } else {
                    generator.copyCurrentEvent(parser);
                }
            } while (!generator.getOutputContext().inRoot() && parser.nextToken() != null);
        }
        return copy.toString(UTF_8);
    }

    private static boolean needsNoEscape(String text) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c < ' ' || c == '"' || c == '\\' || Character.isSurrogate(c)) {
                return false;
            }
        }
        return true;
    }

    static final class Reader extends JsonDeserializer<Json> {
        @Override
        public Json deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return new Json(copyValue(parser, MAPPER.writer()));
        }

        @Override
        public Json getNullValue(DeserializationContext context) {
            return new Json("null");
        }

        @Override
        public @Nullable Json getAbsentValue(DeserializationContext context) {
            return null;
        }
    }

    private static void refuseImpossibleDays(MutableConfigOverride type) {
        type.setFormat(JsonFormat.Value.forLeniency(false));
    }
}
