package tideline.client;

import static com.fasterxml.jackson.annotation.JsonFormat.Shape.STRING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Timestamp;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class JsonTest {
    record Reading(double wear) {}

    @Test
    void aMapKeyIsNotWrappedIntoAByte() {
        record Axles(Map<Byte, String> byNumber) {}

        assertEquals(
                Map.of((byte) -56, "worn"),
                Json.parse("{\"byNumber\":{\"-56\":\"worn\"}}").as(Axles.class).byNumber());
        assertThrows(
                IllegalArgumentException.class,
                () -> Json.parse("{\"byNumber\":{\"200\":\"worn\"}}").as(Axles.class));
    }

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
    void twoKeysAreNotReadAsOne() {
        record Axles(Map<Integer, String> byNumber) {}

        assertEquals(
                Map.of(1, "a"),
                Json.parse("{\"byNumber\":{\"1\":\"a\"}}").as(Axles.class).byNumber());
        assertThrows(
                IllegalArgumentException.class,
                () -> Json.parse("{\"byNumber\":{\"1\":\"a\",\"01\":\"b\"}}").as(Axles.class));
    }

    @Test
    void aNumberInTextMustFitToo() {
        Map<String, Class<?>> misfits =
                Map.of("\"1e60\"", Float.class, "[\"1e-60\"]", float[].class, "{\"wear\":\"1e400\"}", Reading.class);
        misfits.forEach((text, type) -> assertThrows(
                IllegalArgumentException.class, () -> Json.parse(text).as(type), text));

        assertEquals(1e60, Json.parse("\"1e60\"").as(Double.class));
        assertEquals(0, Json.parse("[\"0e5\"]").as(float[].class)[0]);
        assertEquals(Float.POSITIVE_INFINITY, Json.parse("\"Infinity\"").as(Float.class));
    }

    @Test
    void aDayThatDoesNotExistIsNotReadAsAnother() {
        assertThrows(
                IllegalArgumentException.class,
                () -> Json.parse("\"2026-02-30\"").as(Date.class));
        assertEquals(new Date(86_400_000), Json.parse("\"1970-01-02\"").as(Date.class));
    }

    @Test
    void norInAFieldWithAPatternOfItsOwn() {
        record Dates(
                @JsonFormat(pattern = "yyyy-MM-dd") Calendar due,
                @JsonFormat(pattern = "yyyy-MM-dd") Timestamp seen) {}
        for (String field : List.of("due", "seen")) {
            Json impossible = Json.parse("{\"%s\":\"2026-02-30\"}".formatted(field));
            assertThrows(IllegalArgumentException.class, () -> impossible.as(Dates.class));
        }
        assertEquals(
                new Timestamp(86_400_000),
                Json.parse("{\"seen\":\"1970-01-02\"}").as(Dates.class).seen());
    }

    @Test
    void aValueThatDoesNotFitIsNotReadAsAnother() {
        Map<String, Class<?>> misfits = Map.of(
                "200",
                Byte.class,
                "[200]",
                byte[].class,
                "\"200\"",
                Byte.class,
                "2.7",
                BigInteger.class,
                "1e60",
                Float.class,
                "1e-60",
                Float.class,
                "[1e400]",
                double[].class,
                "2",
                Boolean.class,
                "65",
                Character.class,
                "\"\"",
                Integer.class);
        misfits.forEach((text, type) -> assertThrows(
                IllegalArgumentException.class, () -> Json.parse(text).as(type), text));

        assertEquals((byte) -128, Json.parse("-128").as(Byte.class));
        assertEquals(BigInteger.TWO, Json.parse("2.0").as(BigInteger.class));
        assertEquals(0.1f, Json.parse("0.1").as(Float.class));
        assertEquals(0, Json.parse("0").as(Double.class));
        assertEquals(2, Json.parse("2").as(Float.class));
    }

    @Test
    void aClassThatWritesItsNumbersAsTextReadsThemBack() {
        record Part(
                @JsonFormat(shape = STRING) long id,
                @JsonFormat(shape = STRING) BigInteger serial,
                @JsonFormat(shape = STRING) BigDecimal price) {}
        var part = new Part(Long.MAX_VALUE, BigInteger.TEN.pow(30), new BigDecimal("1.10"));

        assertEquals(part, Json.of(part).as(Part.class));
    }

    @Test
    void aPatternCanBeSavedButIsNoSelector() {
        Map<String, Pattern> kind = Map.of("kind", Pattern.compile("^rail"));
        assertEquals("{\"kind\":\"^rail\"}", Json.of(kind).toString());
        assertThrows(IllegalArgumentException.class, () -> Query.where(kind));
    }
}
