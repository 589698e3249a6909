package tideline.server.api.rules;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.ValueNode;
import com.networknt.schema.Error;
import com.networknt.schema.ExecutionContext;
import com.networknt.schema.OutputFormat;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaException;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SchemaRegistryConfig;
import com.networknt.schema.dialect.Dialect;
import com.networknt.schema.dialect.Dialects;
import com.networknt.schema.path.PathType;
import com.networknt.schema.regex.RegularExpression;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.base.budget.LimitExceededException;
import tideline.query.Regex;
import tideline.record.Field;
import tideline.server.http.Problem;

/**
 * The validating library, fenced in. It may load no other document, its patterns are RE2's, and it asks for more time at
 * every keyword and every few characters that a pattern reads. Thread-safe.
 */
final class CompiledSchema {
    private static final int MOST_MESSAGE_CHARS = 300;
    private static final ScopedValue<Runnable> REQUIRE_TIME = ScopedValue.newInstance();

    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .nodeFactory(new BoundedNumbers())
            .build();

    private static final Dialect DIALECT = ExactKeywords.dialect();

    private final Map<String, Regex> patterns = new ConcurrentHashMap<>();
    private final AtomicInteger patternsSize = new AtomicInteger();
    private final Schema schema;

    CompiledSchema(byte[] json) {
        SchemaRegistryConfig config =
                plainConfig().regularExpressionFactory(this::pattern).build();
        schema = SchemaRegistry.withDialect(
                        DIALECT,
                        registry ->
                                registry.schemaRegistryConfig(config).schemaLoader(loader -> loader.allow(_ -> false)))
                .getSchema(parse(json));
        schema.initializeValidators();
    }

    static void requireSound(byte[] json) {
        Schema meta = SchemaRegistry.withDialect(
                        Dialects.getDraft202012(),
                        registry -> registry.schemaRegistryConfig(plainConfig().build()))
                .getSchema(SchemaLocation.of(Dialects.getDraft202012().getId()));
        try {
            List<Error> errors = meta.validate(parse(json));
            if (!errors.isEmpty()) {
                throw Problem.badRequest("The schema is not JSON Schema 2020-12: " + describe(errors.getFirst()));
            }
            // An empty record is enough to find a reference that only leads back to itself.
            var compiled = new CompiledSchema(json);
            var _ = compiled.faultIn(List.of(), new CheckTime()::requireLeft);
        } catch (SchemaException | IllegalArgumentException | LimitExceededException e) {
            throw Problem.badRequest("The schema cannot be used: " + reasonFor(e));
        } catch (StackOverflowError _) {
            throw Problem.badRequest("The schema cannot be used, because its references are nested too deeply.");
        }
    }

    /** See {@link RecordSchema#faultIn}. */
    @Nullable
    String faultIn(List<Field> body, Runnable requireTime) {
        ObjectNode record = JSON.createObjectNode();
        body.forEach(field -> record.set(field.name(), parse(requireNonNull(field.json()))));
        var context = new ExecutionContext(schema.createExecutionContext().getExecutionConfig()) {
            @Override
            public void evaluationPathAddLast(String keyword) {
                requireTime.run();
                Limit.SCHEMA_DEPTH.require(getEvaluationSchema().size());
                super.evaluationPathAddLast(keyword);
            }
        };
        try {
            List<Error> errors = ScopedValue.where(REQUIRE_TIME, requireTime)
                    .call(() -> schema.validate(context, record, OutputFormat.DEFAULT));
            return errors.isEmpty() ? null : describe(errors.getFirst());
        } catch (SchemaException e) {
            // The library follows some references only when a record first leads to them.
            return "the schema itself is faulty: " + reasonFor(e);
        }
    }

    private static SchemaRegistryConfig.Builder plainConfig() {
        return SchemaRegistryConfig.builder()
                .failFast(true)
                .locale(Locale.ENGLISH)
                .pathType(PathType.JSON_POINTER);
    }

    private RegularExpression pattern(String text) {
        Regex regex = patterns.computeIfAbsent(text, _ -> {
            Regex made = Regex.of(text, "the pattern " + Problem.quote(text));
            Limit.SCHEMA_REGEX_SIZE.require(patternsSize.addAndGet(made.size()));
            return made;
        });
        return value -> regex.isFoundIn(value, REQUIRE_TIME.get());
    }

    private static String describe(Error error) {
        String place =
                error.getInstanceLocation().toString() + (error.getProperty() instanceof String name ? "/" + name : "");
        return "%s fails the rule '%s' (%s)."
                .formatted(
                        place.isEmpty() ? "the whole" : "the field " + Problem.quote(place.substring(1)),
                        error.getKeyword(),
                        shortened(error.getMessage()));
    }

    /** The library wraps a faulty pattern's exception in one whose message starts with the name of a class. */
    private static String reasonFor(Throwable failure) {
        return failure.getCause() instanceof Throwable cause
                ? reasonFor(cause)
                : shortened(String.valueOf(failure.getMessage()));
    }

    private static String shortened(String message) {
        return message.codePointCount(0, message.length()) <= MOST_MESSAGE_CHARS
                ? message
                : message.substring(0, message.offsetByCodePoints(0, MOST_MESSAGE_CHARS)) + "...";
    }

    private static JsonNode parse(byte[] json) {
        try {
            return JSON.readTree(json);
        } catch (IOException | NumberFormatException e) {
            String reason = e instanceof JsonProcessingException known ? known.getOriginalMessage() : e.getMessage();
            throw new Problem(
                    422,
                    "Nothing was saved, because a schema cannot check this value: "
                            + shortened(String.valueOf(reason)));
        }
    }

    /**
     * One division of 1e999999999, for {@code multipleOf}, would take hours. Jackson itself bounds the written digits.
     *
     * <p>Each value also gets one kind of node, however it was written. The library tells {@code 7} from {@code 7.0}, and cuts
     * a whole decimal to 64 bits.
     */
    private static final class BoundedNumbers extends JsonNodeFactory {
        private static final long serialVersionUID = 1;

        @Override
        public ValueNode numberNode(BigDecimal value) {
            Limit.SCHEMA_NUMBER_DIGITS.require(Math.abs((long) value.scale()));
            BigDecimal shortest = value.stripTrailingZeros();
            if (shortest.scale() > 0) {
                return super.numberNode(shortest);
            }
            BigInteger whole = shortest.toBigInteger();
            if (whole.bitLength() < Integer.SIZE) {
                return numberNode(whole.intValue());
            }
            return whole.bitLength() < Long.SIZE ? numberNode(whole.longValue()) : numberNode(whole);
        }
    }
}
