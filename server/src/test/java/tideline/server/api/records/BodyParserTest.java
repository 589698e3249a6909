package tideline.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tideline.record.Field;
import tideline.server.api.json.JsonInput;
import tideline.server.http.Problem;

class BodyParserTest {
    private static final ObjectMapper JSON = new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final String BODY =
            " {\"one\" : [1.5e3,\r\n{\"b\":\"\\\"\\\\\"} ] ,\n\"\\u00e9\\n é\":null,\"three\":\"x y\",\"\":-0}\n";
    private static final String SPOILERS = "{}[]\":,\\ \n\t0-.en";

    @Test
    void aSpoiltBodyIsReadOrRefusedJustAsJacksonWouldHaveIt() throws JsonProcessingException {
        long seed = new Random().nextLong();
        Random random = new Random(seed);
        for (int i = 0; i < 20_000; i++) {
            StringBuilder body = new StringBuilder(BODY);
            for (int left = random.nextInt(3); left > 0; left--) {
                int at = random.nextInt(body.length());
                int spoiler = random.nextInt(SPOILERS.length());
                body.replace(at, at + random.nextInt(2), SPOILERS.substring(spoiler, spoiler + random.nextInt(2)));
            }
            assertEquals(readByJackson(body.toString()), read(body.toString()), "seed " + seed + ": " + body);
        }
    }

    private static @Nullable JsonNode read(String body) throws JsonProcessingException {
        ObjectNode object = JSON.createObjectNode();
        try {
            for (Field field : BodyParser.onlyObject(new JsonInput(body.getBytes(UTF_8)), BodyParser::fields)) {
                String value = new String(field.json(), UTF_8);
                assertFalse(value.contains("\n") || value.contains("\r") || !value.equals(value.strip()), value);
                object.set(field.name(), JSON.readTree(value));
            }
            return object;
        } catch (Problem _) {
            return null;
        }
    }

    private static @Nullable JsonNode readByJackson(String body) {
        try {
            return JSON.readTree(body) instanceof ObjectNode object ? object : null;
        } catch (JsonProcessingException _) {
            return null;
        }
    }
}
