package tideline.record.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.record.Key;

class RangeSetTest {
    @Test
    void aRangeOfPrefixesIncludesEveryIdUnderItsLastPrefix() {
        RangeSet lines = set("defects/D020..D039");
        for (String id : List.of("D020", "D020-1", "D03", "D039", "D039-\uD83D\uDE86")) {
            assertTrue(lines.contains(new Key("defects", id)), id);
        }
        for (String id : List.of("D02", "D019-9", "D04", "D040")) {
            assertFalse(lines.contains(new Key("defects", id)), id);
        }
        assertFalse(lines.contains(new Key("defects2", "D020")));
    }

    @Test
    void aCollectionDoesNotIncludeOneWithALongerName() {
        assertFalse(set("defects").contains(new Key("defects-old", "a")));
        assertArrayEquals(
                "defects\0".getBytes(UTF_8), RecordRange.parse("defects").fromKey());
        assertArrayEquals(
                "defects\1".getBytes(UTF_8), RecordRange.parse("defects").untilKey());
    }

    @Test
    void idsAreComparedAsUtf8() {
        assertTrue(set("a/\uFF00..\uD83D\uDE86").contains(new Key("a", "\uD83D\uDE00")));
    }

    @Test
    void rangesThatTouchAreJoinedAndPrintedInOrder() {
        assertEquals(
                List.of("alerts", "defects/D020..D029", "defects/x/y"),
                set("defects/x/y", "defects/D021..D029", "alerts/1", "defects/D020", "alerts")
                        .texts());
        assertEquals(List.of("*"), set("alerts", "*").texts());
    }

    @Test
    void malformedRangesAreRefused() {
        for (String text : List.of(
                "", "Defects", "/a", "a/", "a/..b", "a/b..", "a/c..b", "a/b...c", "a/b..c..d", "a/\uD83D", "a..b")) {
            assertThrows(IllegalArgumentException.class, () -> set("*", text), text);
        }
        assertThrows(IllegalArgumentException.class, () -> set("a/" + "x".repeat(257)));
    }

    @Test
    void aRangeThatRepeatsItsCollectionIsRefusedUnlessBothPrefixesDo() {
        assertThrows(IllegalArgumentException.class, () -> set("defects/D020..defects/D039"));
        assertTrue(set("docs/docs/a..docs/c").contains(new Key("docs", "docs/b")));
    }

    @Test
    void intersectionUnionAndContainmentAgreeWithTheKeysInside() {
        List<Key> keys = new ArrayList<>();
        for (int number = 0; number < 125; number++) {
            String digits = Integer.toString(125 + number, 5).substring(1);
            for (int length = 1; length <= 3; length++) {
                keys.add(new Key("a", digits.substring(0, length)));
                keys.add(new Key("ab", digits.substring(0, length)));
            }
        }
        keys.add(new Key("other", "1"));
        var random = new Random(1);
        for (int round = 0; round < 500; round++) {
            RangeSet one = randomSet(random);
            RangeSet other = randomSet(random);
            RangeSet both = one.intersect(other);
            RangeSet either = one.union(other);
            for (Key key : keys) {
                assertEquals(one.contains(key) && other.contains(key), both.contains(key));
                assertEquals(one.contains(key) || other.contains(key), either.contains(key));
            }
            assertEquals(keys.stream().filter(other::contains).allMatch(one::contains), one.contains(other));
            assertEquals(both, RangeSet.parse(both.texts()));
        }
    }

    private static RangeSet randomSet(Random random) {
        List<String> texts = new ArrayList<>();
        for (int left = random.nextInt(4); left > 0; left--) {
            String collection = random.nextBoolean() ? "a" : "ab";
            List<String> ends = random.ints(2, 0, 25)
                    .mapToObj(number -> Integer.toString(number, 5))
                    .sorted()
                    .toList();
            texts.add(
                    switch (random.nextInt(12)) {
                        case 0 -> "*";
                        case 1 -> collection;
                        case 2, 3, 4 -> collection + "/" + ends.getFirst();
                        default -> collection + "/" + String.join("..", ends);
                    });
        }
        return RangeSet.parse(texts);
    }

    private static RangeSet set(String... texts) {
        return RangeSet.parse(List.of(texts));
    }

    /** Comparing each range with each would take many minutes, and this takes under a second. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void largeSetsAreComparedInOnePass() {
        List<String> texts = IntStream.range(0, 300_000)
                .mapToObj(i -> "notes/" + (1_000_000 + 2 * i))
                .toList();
        RangeSet all = RangeSet.parse(texts);
        RangeSet most = RangeSet.parse(texts.subList(1, texts.size()));

        assertTrue(all.contains(most));
        assertFalse(most.contains(all));
        assertEquals(most, all.intersect(most));
    }
}
