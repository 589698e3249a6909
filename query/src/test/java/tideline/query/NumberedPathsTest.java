package tideline.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;

/** A number both picks an element and names a member, and that must not multiply the work. JSON has single quotes here. */
class NumberedPathsTest {
    private static final List<String> NAMES = List.of("0", "0", "0", "1", "x");

    @Test
    void theValuesFoundDoNotDoubleWithEachLevel() {
        Query query = query("'selector':{'a" + ".0".repeat(30) + "':1}");
        Document document = document(query, nested(20, "1"), () -> {});

        assertTrue(query.selector().matches(document));
        int found =
                document.at(query.selector().paths().findAny().orElseThrow()).size();
        assertTrue(found < 100, found + " values");
    }

    @Test
    void aWideArrayIsNotListedOnceForEachWayToIt() {
        Query query = query("'selector':{'a" + ".0".repeat(30) + "':null}");
        Document document = document(query, nested(8, "[" + "{},".repeat(999) + "{}]"), () -> {});

        assertTrue(query.selector().matches(document));
        int found =
                document.at(query.selector().paths().findAny().orElseThrow()).size();
        assertTrue(found < 2_000, found + " values");
    }

    @Test
    void nestedElemMatchesLookAtEachArrayOnce() {
        Query query =
                query("'selector':{'a':" + "{'$elemMatch':{'0.0.0.0.0':".repeat(25) + "2" + "}}".repeat(25) + "}");
        var looks = new AtomicInteger();
        Runnable count = () -> assertTrue(looks.incrementAndGet() < 25 * 99 * 2);

        assertFalse(query.selector().matches(document(query, nested(99, "1"), count)));
    }

    @Test
    void valuesThatContainEachOtherDoNotMultiplyASortKey() {
        Query query = query("'sort':['a" + ".0".repeat(12) + "']");
        Document document = document(query, nested(14, "'" + "x".repeat(600_000) + "'"), () -> {});

        assertTrue(query.sort().valuesOf(document).getFirst().length < 2 << 20);
    }

    @Test
    void randomPathsFindWhatEveryWayWouldInTheSameOrderAndInBoundedRoom() {
        for (int seed = 0; seed < 20_000; seed++) {
            var random = new Random(seed);
            String json = randomValue(random, 8);
            List<String> names = Stream.generate(() -> NAMES.get(random.nextInt(NAMES.size())))
                    .limit(random.nextInt(2, 9))
                    .toList();
            JsonValue value = JsonValue.parse(bytes(json));

            List<JsonValue> found = new FieldPath(names).valuesIn(value);

            assertEquals(
                    distinct(byEveryWay(value, names.subList(1, names.size()))),
                    distinct(found.stream()),
                    "seed " + seed);
            assertTrue(found.size() <= json.length(), "seed " + seed);
        }
    }

    /** The manual's rules, with no thought for cost. */
    private static Stream<JsonValue> byEveryWay(JsonValue value, List<String> names) {
        if (names.isEmpty()) {
            return Stream.of(value);
        }
        List<String> rest = names.subList(1, names.size());
        return switch (value) {
            case JsonValue.Members(var members) ->
                byEveryWay(members.getOrDefault(names.getFirst(), JsonValue.MISSING), rest);
            case JsonValue.Array(var elements) ->
                Stream.concat(
                        elements.stream()
                                .filter(JsonValue.Members.class::isInstance)
                                .flatMap(each -> byEveryWay(each, names)),
                        Stream.ofNullable(FieldPath.elementAt(names.getFirst(), elements))
                                .filter(picked -> rest.isEmpty() || !(picked instanceof JsonValue.Scalar))
                                .flatMap(picked -> byEveryWay(picked, rest)));
            case JsonValue.Scalar _, JsonValue.PickedArray _ -> Stream.of(JsonValue.MISSING);
        };
    }

    private static List<String> distinct(Stream<JsonValue> values) {
        return values.map(value -> HexFormat.of().formatHex(value.key()))
                .distinct()
                .toList();
    }

    private static String randomValue(Random random, int levels) {
        if (levels == 0 || random.nextInt(8) == 0) {
            return String.valueOf(random.nextInt(100));
        }
        boolean isArray = (levels % 2 == 0) == (random.nextInt(6) > 0);
        return Stream.of("0", "1", "x")
                .limit(random.nextInt(1, 4))
                .map(name -> (isArray ? "" : "'" + name + "':") + randomValue(random, levels - 1))
                .collect(joining(",", isArray ? "[" : "{", isArray ? "]" : "}"));
    }

    private static String nested(int levels, String innermost) {
        return "[{'0':".repeat(levels) + innermost + "}]".repeat(levels);
    }

    private static Query query(String members) {
        return Query.parse(bytes("{'collection':'defects'," + members + "}"));
    }

    private static Document document(Query query, String json, Runnable onLook) {
        List<Field> body = List.of(Field.of("a", new String(bytes(json), UTF_8)));
        return new RecordDocument(
                new Merged(new Key("defects", "D1"), new Tag(1, 1), 0, null, body, List.of()),
                query.fieldsRead(),
                onLook);
    }

    private static byte[] bytes(String json) {
        return json.replace('\'', '"').getBytes(UTF_8);
    }
}
