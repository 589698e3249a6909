package tideline.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class JsonTest {
    record Reading(double wear) {}

    @Test
    void aNumberThatJsonLacksIsRefusedWhereverItLies() {
        for (Object value : List.of(
                Double.NaN,
                Float.NEGATIVE_INFINITY,
                new Reading(Double.POSITIVE_INFINITY),
                new double[] {1, Double.NaN},
                new float[] {1, Float.NaN},
                List.of(Map.of("$lt", Double.POSITIVE_INFINITY)))) {
            assertThrows(IllegalArgumentException.class, () -> Edit.patch("c", "id", Map.of("wear", value)));
            assertThrows(IllegalArgumentException.class, () -> Query.where(Map.of("wear", value)));
        }
        assertEquals(
                "[{\"wear\":1.5},[0.1],\"NaN\"]",
                Json.of(List.of(new Reading(1.5), new float[] {0.1f}, "NaN")).toString());
    }

    @Test
    void aPatternCanBeSavedButIsNoSelector() {
        Map<String, Pattern> kind = Map.of("kind", Pattern.compile("^rail"));
        assertEquals("{\"kind\":\"^rail\"}", Json.of(kind).toString());
        assertThrows(IllegalArgumentException.class, () -> Query.where(kind));
    }
}
