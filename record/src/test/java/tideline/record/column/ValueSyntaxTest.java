package tideline.record.column;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ValueSyntaxTest {
    private static final JsonFactory JACKSON = new JsonFactory();
    private static final byte[] LIKELY = "{}[]\",:\\ \t\n\r0019.eE+-utfn/".getBytes(UTF_8);
    private static final List<String> VALUES = List.of(
            "0",
            "-10.50e+07",
            "[]",
            " null\t",
            "[true, false,[[],{}], 1]",
            "{\"a\":{\"b\":[1,{\"\":\"x\"}]} , \"c\" : 2}",
            "\"a long plain stretch of text, \\\"quoted\\\" \\u00e9\\n and then another\"",
            "\"é€😀\ud7ff\ue000\udbff\udfff\"");

    @Property(tries = 300)
    void agreesWithJacksonAndTheJdkOnDamagedValues(@ForAll long seed) {
        Random random = new Random(seed);
        for (int i = 0; i < 300; i++) {
            byte[] text = VALUES.get(random.nextInt(VALUES.size())).getBytes(UTF_8);
            for (int changes = random.nextInt(3); changes > 0; changes--) {
                text[random.nextInt(text.length)] =
                        random.nextInt(3) == 0 ? (byte) random.nextInt() : LIKELY[random.nextInt(LIKELY.length)];
            }
            int from = random.nextInt(4) == 0 ? random.nextInt(text.length) : 0;
            int to = random.nextInt(4) == 0 ? random.nextInt(from, text.length) : text.length;
            byte[] value = Arrays.copyOfRange(text, from, to);
            String hex = HexFormat.of().formatHex(value);
            assertEquals(isUtf8(value), ValueSyntax.isUtf8(text, from, to - from), hex);
            assertEquals(isUtf8(value) && isOneLineOfJson(value), ValueSyntax.isJson(text, from, to - from), hex);
        }
    }

    @Example
    void depthCostsNoStack() {
        byte[] deep = ("[".repeat(500_000) + "]".repeat(500_000)).getBytes(UTF_8);
        assertTrue(ValueSyntax.isJson(deep, 0, deep.length));
        assertFalse(ValueSyntax.isJson(deep, 0, deep.length - 1));
    }

    private static boolean isUtf8(byte[] bytes) {
        try {
            UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
            return true;
        } catch (CharacterCodingException _) {
            return false;
        }
    }

    private static boolean isOneLineOfJson(byte[] bytes) {
        String text = new String(bytes, UTF_8);
        try (JsonParser parser = JACKSON.createParser(text)) {
            boolean hasValue = parser.nextToken() != null;
            parser.skipChildren();
            return hasValue && parser.nextToken() == null && !text.contains("\n") && !text.contains("\r");
        } catch (IOException _) {
            return false;
        }
    }
}
