package tideline.server.api.rules;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.ExecutionContext;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaContext;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.dialect.Dialect;
import com.networknt.schema.dialect.Dialects;
import com.networknt.schema.keyword.Keyword;
import com.networknt.schema.keyword.KeywordType;
import com.networknt.schema.keyword.KeywordValidator;
import com.networknt.schema.keyword.MultipleOfValidator;
import com.networknt.schema.keyword.UniqueItemsValidator;
import com.networknt.schema.path.NodePath;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** JSON Schema 2020-12, with the keywords mended in which the validating library departs from it. */
final class ExactKeywords {
    private static final List<String> SIZES = List.of(
            "minLength",
            "maxLength",
            "minItems",
            "maxItems",
            "minProperties",
            "maxProperties",
            "minContains",
            "maxContains");

    private interface Factory {
        KeywordValidator make(SchemaLocation location, JsonNode value, Schema parent, SchemaContext context)
                throws Exception;
    }

    private record Mended(String getValue, Factory factory) implements Keyword {
        @Override
        public KeywordValidator newValidator(
                SchemaLocation location, JsonNode value, Schema parent, SchemaContext context) throws Exception {
            return factory.make(location, value, parent, context);
        }
    }

    private ExactKeywords() {}

    static Dialect dialect() {
        Dialect standard = Dialects.getDraft202012();
        Dialect.Builder mended = Dialect.builder(standard)
                .keyword(new Mended(KeywordType.MULTIPLE_OF.getValue(), ExactMultiple::new))
                .keyword(new Mended(KeywordType.UNIQUE_ITEMS.getValue(), UniqueInArrays::new));
        standard.getKeywords().values().stream()
                .filter(keyword -> SIZES.contains(keyword.getValue()) || keyword == KeywordType.CONTAINS)
                .forEach(keyword -> mended.keyword(withSizesCapped(keyword)));
        return mended.build();
    }

    /** The library cuts a size to 32 bits, also one that it reads from beside its own keyword. No value is that large. */
    private static Keyword withSizesCapped(Keyword keyword) {
        return new Mended(keyword.getValue(), (location, _, parent, context) -> {
            var schema = (ObjectNode) parent.getSchemaNode();
            SIZES.stream()
                    .filter(name -> schema.path(name).isIntegralNumber()
                            && !schema.path(name).canConvertToInt())
                    .forEach(name -> schema.put(name, Integer.MAX_VALUE));
            return keyword.newValidator(location, schema.get(keyword.getValue()), parent, context);
        });
    }

    /** The library takes whole numbers through a double. */
    private static final class ExactMultiple extends MultipleOfValidator {
        ExactMultiple(SchemaLocation location, JsonNode value, Schema parent, SchemaContext context) {
            super(location, value, parent, context);
        }

        @Override
        protected @Nullable BigDecimal getDivisor(JsonNode value) {
            return value.isNumber() && value.decimalValue().signum() != 0 ? value.decimalValue() : null;
        }

        @Override
        protected @Nullable BigDecimal getDividend(JsonNode value) {
            return value.isNumber() ? value.decimalValue() : null;
        }
    }

    /** The library also compares the values of an object. */
    private static final class UniqueInArrays extends UniqueItemsValidator {
        UniqueInArrays(SchemaLocation location, JsonNode value, Schema parent, SchemaContext context) {
            super(location, value, parent, context);
        }

        @Override
        public void validate(ExecutionContext context, JsonNode value, JsonNode root, NodePath location) {
            if (value.isArray()) {
                super.validate(context, value, root, location);
            }
        }
    }
}
