package tideline.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tideline.client.Json;
import tideline.client.Stored;
import tideline.client.Stored.Conflict;
import tideline.client.Tag;

class HumanTextTest {
    @Test
    void aConcurrentValueThatEqualsTheOneShownIsNoConflictForAPerson() {
        var concurrent = List.of(
                new Conflict(Json.of(3), new Tag("b:1:1"), null), new Conflict(Json.of(4), new Tag("c:1:1"), null));
        var record = new Stored<>(
                "defects",
                "D1",
                Json.parse("{\"severity\":3}"),
                new Tag("a:1:1"),
                Map.of("severity", concurrent),
                Map.of(),
                null,
                null);

        assertEquals("\n  conflict: severity = 4  (c:1:1)", HumanText.conflicts(record));
    }

    @Test
    void anIdCanNeitherStartARowNorReverseOne() {
        var record = new Stored<>(
                "defects",
                "D1\nD2" + (char) 0x202E,
                Json.parse("{}"),
                new Tag("a:1:9"),
                Map.of(),
                Map.of(),
                null,
                null);

        assertEquals("D1\uFFFDD2\uFFFD  {}", HumanText.row(record));
    }

    @Test
    void aConflictSaysWhoChoseWhatAndWhen() {
        var record = new Stored<>(
                "defects",
                "D1",
                Json.parse("{\"severity\":1}"),
                new Tag("a:1:9"),
                Map.of("severity", List.of(new Conflict(Json.of(5), new Tag("b:1:1"), 1_000L))),
                Map.of("severity", new Stored.Winner(new Tag("c:1:1"), 2_000)),
                null,
                null);

        assertEquals(
                "\n  shown:    severity = 1  (c:1:1 at 1970-01-01T00:00:02Z)"
                        + "\n  conflict: severity = 5  (b:1:1 at 1970-01-01T00:00:01Z)",
                HumanText.conflicts(record));
    }
}
