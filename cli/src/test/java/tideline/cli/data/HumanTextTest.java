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
        var concurrent =
                List.of(new Conflict(Json.of(3), new Tag("b:1:1")), new Conflict(Json.of(4), new Tag("c:1:1")));
        var record = new Stored<>(
                "defects",
                "D1",
                Json.parse("{\"severity\":3}"),
                new Tag("a:1:1"),
                Map.of("severity", concurrent),
                null,
                null);

        assertEquals("\n  conflict: severity = 4  (c:1:1)", HumanText.conflicts(record));
    }
}
