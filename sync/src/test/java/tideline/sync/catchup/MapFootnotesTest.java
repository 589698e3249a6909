package tideline.sync.catchup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;

class MapFootnotesTest {
    /** To walk the line from each of them takes the loop over a minute. */
    @Test
    void aMapThatNamesEveryClockOfALongLineIsJudgedWithoutWalkingIt() {
        var lineage = new Lineage();
        List<Tag> heads = new ArrayList<>();
        for (long id = 1; id <= 80_000; id++) {
            lineage.add(new Clock(id, "stolen", heads.isEmpty() ? List.of() : List.of(heads.getLast())));
            heads.add(new Tag(id, 1));
        }
        // A line that never forks needs no walk.
        lineage.add(new Clock(-2, "stolen", List.of(new Tag(1, 2))));
        var footnotes = new MapFootnotes(lineage);
        footnotes.noteLacking(ClockMap.of(List.of(heads.getFirst())));
        var honest = new Tag(-1, 5);
        lineage.add(new Clock(honest.clock(), "train-1", List.of()));
        heads.add(honest);

        ClockMap safe =
                assertTimeoutPreemptively(Duration.ofSeconds(10), () -> footnotes.safePartOf(ClockMap.of(heads)));

        assertEquals(List.of(honest), safe.heads());
    }
}
