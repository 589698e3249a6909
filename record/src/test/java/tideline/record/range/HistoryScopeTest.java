package tideline.record.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import tideline.clock.Tag;
import tideline.record.HistoryKeys;
import tideline.record.Key;

class HistoryScopeTest {
    private static final String COLLECTION = "c".repeat(Key.MAX_COLLECTION_BYTES);
    private static final List<String> CHARACTERS = List.of("\0", "#", "=", "a", "é", "\uffff", "🚆");

    @Property(tries = 5_000, shrinking = ShrinkingMode.OFF)
    void aScopeHasTheHistoryOfEachOfItsRecordsAndNoTwoRecordsShareOne(@ForAll Random random) {
        String shared = (random.nextBoolean() ? "🚆" : "x").repeat(random.nextInt(60) * random.nextInt(2));
        List<Key> keys = Stream.generate(() -> new Key(COLLECTION, shared + text(random)))
                .limit(3)
                .sorted(Key.ORDER)
                .toList();
        Key record = keys.get(random.nextInt(3));
        Scope scope = Scope.parse(List.of(
                COLLECTION + "/" + keys.getFirst().id() + ".." + keys.getLast().id()));

        assertTrue(scope.contains(entryOf(record)));
        assertTrue(entryOf(record).id().getBytes(UTF_8).length <= Key.MAX_ID_BYTES);
        for (Key other : keys) {
            assertTrue(other.equals(record) || !entryOf(other).id().startsWith(HistoryKeys.prefixOf(record)));
        }
    }

    @Example
    void itHasNoOtherLinesHistory() {
        Scope scope = Scope.parse(List.of("defects/D020..D039", "alerts"));
        assertFalse(scope.contains(entryOf(new Key("defects", "D040"))));
        assertFalse(scope.contains(entryOf(new Key("alerts-old", "1"))));
    }

    private static Key entryOf(Key record) {
        return HistoryKeys.placed(HistoryKeys.unplaced(record), new Tag(-1, (1L << 47) - 1), Long.MAX_VALUE);
    }

    private static String text(Random random) {
        return Stream.generate(() -> CHARACTERS.get(random.nextInt(CHARACTERS.size())))
                .limit(random.nextInt(1, 5))
                .collect(Collectors.joining());
    }
}
