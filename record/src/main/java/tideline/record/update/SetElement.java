package tideline.record.update;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.record.column.ValueSyntax;

/**
 * A member of a set. Numbers come first, then strings and then booleans, as in a query's order. Equal values are one
 * member however they were written, as are {@code 1} and {@code 1.0}.
 *
 * @param json the one way in which this value is written
 * @param text a string's value, and otherwise the JSON
 */
public record SetElement(Type type, String json, BigDecimal number, String text) implements Comparable<SetElement> {
    private static final JsonFactory JSON = new JsonFactory();
    private static final int MAX_DIGITS = 1_000;

    /** A larger number keeps its exponent. */
    private static final int MAX_ZEROS = 20;

    public enum Type {
        NUMBER,
        STRING,
        BOOLEAN,
        /** No update can name it, but a plain array may have it. */
        OTHER
    }

    /** @param json must be valid */
    public static SetElement of(String json) {
        if (numberIn(json) instanceof BigDecimal number) {
            BigDecimal shortest = number.stripTrailingZeros();
            boolean isPlain = shortest.scale() < 0 && shortest.scale() >= -MAX_ZEROS;
            return new SetElement(Type.NUMBER, isPlain ? shortest.toPlainString() : shortest.toString(), shortest, "");
        }
        if (json.charAt(0) == '"' && json.indexOf('\\') < 0) {
            return new SetElement(Type.STRING, json, BigDecimal.ZERO, json.substring(1, json.length() - 1));
        }
        if (json.charAt(0) == '"' && decode(json) instanceof String text) {
            String quoted = '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
            return new SetElement(Type.STRING, quoted, BigDecimal.ZERO, text);
        }
        boolean isBoolean = json.equals("true") || json.equals("false");
        return new SetElement(isBoolean ? Type.BOOLEAN : Type.OTHER, json, BigDecimal.ZERO, json);
    }

    /** A forged name may hold anything, and must not spoil the JSON of an answer. */
    public static boolean isJson(String id) {
        byte[] text = id.getBytes(UTF_8);
        return ValueSyntax.isJson(text, 0, text.length);
    }

    /** Null unless it is a number, and short enough to compute with: {@code 1e999999999} plus one would fill the heap. */
    public static @Nullable BigDecimal numberIn(String json) {
        if (json.length() > MAX_DIGITS || !(json.charAt(0) == '-' || Character.isDigit(json.charAt(0)))) {
            return null;
        }
        try {
            var number = new BigDecimal(json);
            return Math.abs((long) number.scale()) <= MAX_DIGITS ? number : null;
        } catch (NumberFormatException _) {
            return null;
        }
    }

    /** The members of a valid JSON array, each with its text there. */
    static NavigableMap<SetElement, String> allIn(byte[] array) {
        NavigableMap<SetElement, String> elements = new TreeMap<>();
        for (int at = 1; array[at] != ']'; ) {
            if (array[at] == ',' || array[at] == ' ' || array[at] == '\t') {
                at++;
            } else {
                int end = ValueSyntax.endOfJson(array, at, array.length);
                String json = new String(array, at, end - at, UTF_8);
                elements.putIfAbsent(of(json), json);
                at = end;
            }
        }
        return elements;
    }

    @Override
    public int compareTo(SetElement other) {
        if (type != other.type) {
            return type.compareTo(other.type);
        }
        return type == Type.NUMBER ? number.compareTo(other.number) : compareByCodePoints(text, other.text);
    }

    private static int compareByCodePoints(String one, String other) {
        for (int i = 0; i < Math.min(one.length(), other.length()); i++) {
            if (one.charAt(i) != other.charAt(i)) {
                return Integer.compare(one.codePointAt(i), other.codePointAt(i));
            }
        }
        return Integer.compare(one.length(), other.length());
    }

    /** Null if it has half of a surrogate pair, which no name can hold. */
    private static @Nullable String decode(String json) {
        try (JsonParser parser = JSON.createParser(json)) {
            String text = parser.nextTextValue();
            return new String(text.getBytes(UTF_8), UTF_8).equals(text) ? text : null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
