package tideline.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.type.ArrayType;
import com.fasterxml.jackson.databind.type.MapType;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the numbers that Jackson reads from text, which {@link ExactNumbers} never sees. It would read "1e60" as an infinite
 * float, and keep only one value for the keys "1" and "01".
 */
@SuppressWarnings("serial")
final class ExactTexts extends BeanDeserializerModifier {
    @Override
    public JsonDeserializer<?> modifyDeserializer(
            DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> reader) {
        return checkingRange(reader, bean.getBeanClass());
    }

    @Override
    public JsonDeserializer<?> modifyArrayDeserializer(
            DeserializationConfig config, ArrayType type, BeanDescription bean, JsonDeserializer<?> reader) {
        return checkingRange(reader, type.getContentType().getRawClass());
    }

    @Override
    public JsonDeserializer<?> modifyMapDeserializer(
            DeserializationConfig config, MapType type, BeanDescription bean, JsonDeserializer<?> reader) {
        return type.getKeyType().isTypeOrSubTypeOf(Number.class) ? new DistinctKeys(reader, type.getKeyType()) : reader;
    }

    private static JsonDeserializer<?> checkingRange(JsonDeserializer<?> reader, Class<?> type) {
        boolean isFloat = type == float.class || type == Float.class;
        return isFloat || type == double.class || type == Double.class ? new InRange(reader, isFloat) : reader;
    }

    private static final class InRange extends DelegatingDeserializer {
        private final boolean isFloat;

        InRange(JsonDeserializer<?> reader, boolean isFloat) {
            super(reader);
            this.isFloat = isFloat;
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> reader) {
            return new InRange(reader, isFloat);
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            var checking = new JsonParserDelegate(parser) {
                @Override
                public String getText() throws IOException {
                    String text = super.getText();
                    if (hasToken(JsonToken.VALUE_STRING) && isOutOfRange(text.trim())) {
                        throw JsonMappingException.from(
                                this, text + " is out of the range of a " + (isFloat ? "float" : "double"));
                    }
                    return text;
                }
            };
            return super.deserialize(checking, context);
        }

        private boolean isOutOfRange(String text) {
            try {
                // "NaN" and "Infinity" mean what they say.
                return text.chars().anyMatch(Character::isDigit)
                        && !ExactNumbers.isNear(isFloat ? Float.parseFloat(text) : Double.parseDouble(text), text);
            } catch (NumberFormatException refusedByJackson) {
                return false;
            }
        }
    }

    private static final class DistinctKeys extends DelegatingDeserializer {
        private final JavaType keyType;

        DistinctKeys(JsonDeserializer<?> reader, JavaType keyType) {
            super(reader);
            this.keyType = keyType;
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> reader) {
            return new DistinctKeys(reader, keyType);
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            var members = new MemberNames(parser);
            Object read = super.deserialize(members, context);
            if (read instanceof Map<?, ?> map && map.size() < members.names().size()) {
                requireDistinct(members.names(), context);
            }
            return read;
        }

        private void requireDistinct(List<String> names, DeserializationContext context) throws IOException {
            KeyDeserializer reader = context.findKeyDeserializer(keyType, null);
            Map<Object, String> byKey = new HashMap<>();
            for (String name : names) {
                String other = byKey.put(reader.deserializeKey(name, context), name);
                if (other != null) {
                    throw JsonMappingException.from(
                            context, "the keys " + other + " and " + name + " are the same number");
                }
            }
        }
    }
}
