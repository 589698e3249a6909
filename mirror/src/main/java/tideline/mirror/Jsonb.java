package tideline.mirror;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tideline.client.Json;

/**
 * JSON that PostgreSQL's {@code jsonb} accepts. That type has no U+0000 and no half of a surrogate pair, which become U+FFFD.
 * A number beyond its range, or a value that is nested too deeply for it, becomes a string of its JSON.
 *
 * @param isExact whether nothing had to be changed
 */
record Jsonb(String text, boolean isExact) {
    private static final int MOST_DEPTH = 1_000;

    /** This and the next are the limits of the type {@code numeric}. */
    private static final int MOST_DECIMALS = 16_383;

    private static final int MOST_WHOLE_DIGITS = 131_072;
    private static final Pattern NUMBER = Pattern.compile("-?(\\d++)\\.?(\\d*+)(?:[eE]([+-]?\\d{1,9}))?");
    private static final Pattern UNSTORABLE = Pattern.compile("[\\x00\\p{Cs}]");

    static Jsonb of(Json json) {
        var out = new StringWriter();
        boolean isExact = true;
        try (JsonParser in = json.parser();
                JsonGenerator copy = in.getCodec().getFactory().createGenerator(out)) {
            while (in.nextToken() != null) {
                isExact &= copyToken(in, json, copy);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Jsonb(out.toString(), isExact);
    }

    /** False if it was changed. */
    private static boolean copyToken(JsonParser in, Json whole, JsonGenerator copy) throws IOException {
        JsonToken token = in.currentToken();
        if (token.isNumeric()) {
            boolean fits = fitsNumeric(in.getText());
            copy.writeRawValue(fits ? in.getText() : '"' + in.getText() + '"');
            return fits;
        }
        if (token == JsonToken.FIELD_NAME || token == JsonToken.VALUE_STRING) {
            String text = UNSTORABLE.matcher(in.getText()).replaceAll("\uFFFD");
            if (token == JsonToken.FIELD_NAME) {
                copy.writeFieldName(text);
            } else {
                copy.writeString(text);
            }
            return text.equals(in.getText());
        }
        if (in.getParsingContext().getNestingDepth() > MOST_DEPTH) {
            int from = (int) in.currentTokenLocation().getCharOffset();
            int to = (int) in.skipChildren().currentLocation().getCharOffset();
            copy.writeString(whole.toString().substring(from, to));
            return false;
        }
        copy.copyCurrentEvent(in);
        return true;
    }

    private static boolean fitsNumeric(String number) {
        Matcher parts = NUMBER.matcher(number);
        if (!parts.matches()) {
            return false;
        }
        long exponent = parts.group(3) == null ? 0 : Long.parseLong(parts.group(3));
        return parts.group(1).length() + exponent <= MOST_WHOLE_DIGITS
                && parts.group(2).length() - exponent <= MOST_DECIMALS;
    }
}
