package tideline.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.std.NumberDeserializers;
import java.io.IOException;
import java.math.BigInteger;

/**
 * Refuses a number that its type cannot hold. Jackson would read 200 as the byte -56 and 1e60 as an infinite float, and
 * would either cut 2.7 to 2 or refuse 2.0 as well.
 */
final class ExactNumbers extends JsonParserDelegate {
    /** Jackson's own reader cuts the fraction off without asking the parser for a whole number. */
    static final class BigIntegerReader extends JsonDeserializer<BigInteger> {
        @Override
        public BigInteger deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)
                    ? parser.getBigIntegerValue()
                    : NumberDeserializers.BigIntegerDeserializer.instance.deserialize(parser, context);
        }
    }

    /** The key of a map is text, so it does not pass through {@link #getByteValue}. */
    static final class ByteKeyReader extends KeyDeserializer {
        @Override
        public Object deserializeKey(String key, DeserializationContext context) throws IOException {
            try {
                return Byte.valueOf(key);
            } catch (NumberFormatException e) {
                throw JsonMappingException.from(context, "the key " + key + " is not a byte", e);
            }
        }
    }

    ExactNumbers(JsonParser in) {
        super(in);
    }

    @Override
    public byte getByteValue() throws IOException {
        int value = getValueAsInt();
        requireFit(value == (byte) value, "byte");
        return (byte) value;
    }

    @Override
    public BigInteger getBigIntegerValue() throws IOException {
        check();
        return super.getBigIntegerValue();
    }

    @Override
    public float getFloatValue() throws IOException {
        float value = super.getFloatValue();
        requireFit(isNear(value, getText()), "float");
        return value;
    }

    @Override
    public double getDoubleValue() throws IOException {
        double value = super.getDoubleValue();
        requireFit(isNear(value, getText()), "double");
        return value;
    }

    @Override
    public short getShortValue() throws IOException {
        check();
        return super.getShortValue();
    }

    @Override
    public int getValueAsInt() throws IOException {
        check();
        return super.getValueAsInt();
    }

    @Override
    public long getValueAsLong() throws IOException {
        check();
        return super.getValueAsLong();
    }

    static boolean isNear(double rounded, String text) {
        return Double.isFinite(rounded) && (rounded != 0 || text.matches("[-+]?[0.]+([eE].*)?"));
    }

    private void requireFit(boolean fits, String type) throws IOException {
        if (!fits) {
            throw JsonMappingException.from(this, getText() + " is out of the range of a " + type);
        }
    }

    private void check() throws IOException {
        if (hasToken(JsonToken.VALUE_NUMBER_FLOAT)
                && getDecimalValue().stripTrailingZeros().scale() > 0) {
            throw JsonMappingException.from(this, getText() + " is not a whole number");
        }
    }
}
