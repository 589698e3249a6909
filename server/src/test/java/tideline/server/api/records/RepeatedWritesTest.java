package tideline.server.api.records;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.LinkedHashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Precondition;

/** An idempotency record is read by a later process, so a request must have the same identity in each. */
class RepeatedWritesTest {
    @Test
    void theOrderInWhichAProcessKeepsETagsDoesNotCount() {
        assertEquals(hashIfMatching("a", "b", "c"), hashIfMatching("c", "a", "b"));
        assertNotEquals(hashIfMatching("a", "b", "c"), hashIfMatching("a", "b"));
    }

    @Test
    void anIdentityIsTheSameAsInEarlierIdempotencyRecords() {
        assertEquals("6836e5c4cbb372c0c75d6f03", hashIfMatching("a"));
    }

    @Test
    void orderSpacingAndEscapesDoNotCountAtAnyDepth() {
        assertEquals(
                hashOf("[{'a':'é/','b':{'c':1,'d':[]}}]"),
                hashOf("[ {'b': {'d':[ ], 'c':1}, '\\u0061':'\\u00e9\\/'} ]"));
        int depth = 50_000;
        assertEquals(
                hashOf("{'a':1,'b':".repeat(depth) + 0 + "}".repeat(depth)),
                hashOf("{'b':".repeat(depth) + 0 + ",'a':1}".repeat(depth)));
    }

    @Test
    void everyOtherDifferenceDoes() {
        List<String> values = List.of(
                "[1,2] [2,1] [12] [[1],2] [[1,2]] ['1',2] [1.0,2] {} [] null '' ['a','b'] ['ab'] {'a':'b'} {'b':'a'}"
                        .split(" "));
        assertEquals(
                values.size(),
                values.stream().map(RepeatedWritesTest::hashOf).distinct().count());
        assertNotEquals(hashOf("{'a':1,'a':2}"), hashOf("{'a':2,'a':1}"));
        assertNotEquals(hashOf("{'a':{'b':1},'c':2}"), hashOf("{'a':{'b':1,'c':2}}"));
        assertNotEquals(hashOf("'\\ud800'"), hashOf("'\\ud801'"));
        assertNotEquals(hashOf("'a b'"), hashOf("'ab'"));
    }

    private static String hashOf(String value) {
        var fields = List.of(Field.of("f", value.replace('\'', '"')));
        return RequestIdentity.byMeaning(
                "", List.of(new Edit(Op.PUT, Merge.KEEP, new Key("c", "1"), fields, List.of())));
    }

    private static String hashIfMatching(String... entityTags) {
        var condition = new Precondition.Unchanged(new LinkedHashSet<>(List.of(entityTags)));
        return RequestIdentity.bySpelling(
                "", List.of(new Edit(Op.PUT, Merge.KEEP, new Key("c", "1"), List.of(), List.of(), condition)));
    }
}
