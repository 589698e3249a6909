package tideline.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LineageTest {
    private final Lineage lineage = new Lineage();

    /** It takes a fraction of a second. With a walk for each clock, it would take many minutes. */
    @Test
    void aLongLineOfClocksThatEachNameTwoParentsIsLearntAndCounted() {
        int count = 200_000;
        assertTimeoutPreemptively(Duration.ofSeconds(60), () -> {
            lineage.add(new Clock(1, "x", List.of()));
            lineage.add(new Clock(2, "x", List.of(new Tag(1, 1))));
            for (long id = 3; id <= count; id++) {
                lineage.add(new Clock(id, "x", List.of(new Tag(id - 2, 1), new Tag(id - 1, 1))));
            }
        });

        assertEquals(count, writesOf(new Tag(count, 1)));
    }

    @Test
    void aDisownedClockStandsForItsOwnWritesAlone() {
        lineage.add(new Clock(1, "x", List.of()));
        lineage.add(new Clock(2, "x", List.of(new Tag(1, 100))));
        lineage.add(new Clock(3, "x", List.of(new Tag(2, 5))));

        lineage.disown(2);

        assertEquals(6, writesOf(new Tag(3, 1)));
        assertEquals(0, new CausalContext(lineage, ClockMap.of(List.of(new Tag(3, 1)))).tickOf(1));
    }

    private long writesOf(Tag head) {
        return new CausalContext(lineage, ClockMap.EMPTY).countMissing(ClockMap.of(List.of(head)));
    }
}
