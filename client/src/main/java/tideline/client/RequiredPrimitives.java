package tideline.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Refuses to leave a primitive field of an ordinary class at 0 or false because the JSON lacks it. Jackson does so only
 * for a constructor's parameters. Any other initial value is a default that the programmer chose, and stands.
 */
@SuppressWarnings("serial")
final class RequiredPrimitives extends BeanDeserializerModifier {
    static String explain(Class<?> primitive) {
        return "it is missing or null, which a Java " + primitive + " cannot be. Use a boxed type";
    }

    @Override
    public JsonDeserializer<?> modifyDeserializer(
            DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> reader) {
        if (!(reader instanceof BeanDeserializer properties)) {
            return reader;
        }
        List<Primitive> required = new ArrayList<>();
        for (BeanPropertyDefinition defined : bean.findProperties()) {
            SettableBeanProperty property = properties.findProperty(defined.getName());
            AnnotatedMember getter = defined.getAccessor();
            if (property != null
                    && property.getType().isPrimitive()
                    && !defined.hasConstructorParameter()
                    && getter != null) {
                getter.fixAccess(false);
                required.add(new Primitive(defined.getName(), property.getMember(), getter));
            }
        }
        return required.isEmpty() ? reader : new CheckingReader(reader, required);
    }

    private record Primitive(String name, AnnotatedMember setter, AnnotatedMember getter) {
        boolean isZeroIn(Object bean) {
            Class<?> type = getter.getRawType();
            return type.isPrimitive() && ClassUtil.defaultValue(type).equals(getter.getValue(bean));
        }
    }

    private static final class CheckingReader extends DelegatingDeserializer {
        private final List<Primitive> required;

        CheckingReader(JsonDeserializer<?> reader, List<Primitive> required) {
            super(reader);
            this.required = required;
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> reader) {
            return new CheckingReader(reader, required);
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            if (parser.currentToken().isScalarValue() || parser.isExpectedStartArrayToken()) {
                return super.deserialize(parser, context);
            }
            var members = new MemberNames(parser);
            Object bean = super.deserialize(members, context);
            // Jackson finds the property, since a name may be an alias.
            List<AnnotatedMember> given = members.names().stream()
                    .map(((BeanDeserializerBase) getDelegatee())::findProperty)
                    .filter(Objects::nonNull)
                    .map(SettableBeanProperty::getMember)
                    .toList();
            for (Primitive primitive : required) {
                if (!given.contains(primitive.setter()) && primitive.isZeroIn(bean)) {
                    var missing = JsonMappingException.from(
                            parser, explain(primitive.getter().getRawType()));
                    throw JsonMappingException.wrapWithPath(missing, bean, primitive.name());
                }
            }
            return bean;
        }
    }
}
