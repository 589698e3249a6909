package tideline.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.JsonMappingException;
import java.io.IOException;

/** Refuses to read 2.7 as a whole number. Jackson would either cut it to 2, or refuse 2.0 as well. */
final class WholeNumbers extends JsonParserDelegate {
    WholeNumbers(JsonParser in) {
        super(in);
    }

    @Override
    public byte getByteValue() throws IOException {
        check();
        return super.getByteValue();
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

    private void check() throws IOException {
        if (hasToken(JsonToken.VALUE_NUMBER_FLOAT)
                && getDecimalValue().stripTrailingZeros().scale() > 0) {
            throw JsonMappingException.from(this, getText() + " is not a whole number");
        }
    }
}
