package tideline.sync.commit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class SharedHashesTest {
    private final SharedHashes shared = new SharedHashes();

    @Test
    void linksThatAskTheSameFirstQuestionShareOneReading() {
        shared.ofFirst(new TickSpan(1, 0, 5_000), _ -> List.of(7L));

        assertEquals(List.of(7L), shared.ofFirst(new TickSpan(1, 0, 6_000), _ -> List.of(8L)));
    }

    @Test
    void aPeerThatHoldsFewerWritesIsNotAskedAboutTheRest() {
        shared.ofFirst(new TickSpan(1, 0, 2), _ -> List.of(7L, 8L));

        assertEquals(List.of(7L), shared.ofFirst(new TickSpan(1, 0, 1), _ -> List.of(7L)));
    }

    @Test
    void aReadingThatFoundNothingIsTriedAgain() {
        shared.ofFirst(new TickSpan(1, 0, 1), _ -> List.of());

        assertEquals(List.of(7L), shared.ofFirst(new TickSpan(1, 0, 1), _ -> List.of(7L)));
    }
}
