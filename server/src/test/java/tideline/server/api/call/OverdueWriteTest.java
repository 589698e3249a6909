package tideline.server.api.call;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverdueWriteTest {
    @Test
    void aBusyWriterNeedsToHaveFinishedOnlyOnce() {
        assertEquals(OptionalInt.of(25), secondOfLoss(_ -> true));
        assertEquals(OptionalInt.of(49), secondOfLoss(second -> second == 40));
    }

    @Test
    void newsThatMayPredateTheWriteProvesNothing() {
        assertEquals(OptionalInt.empty(), secondOfLoss(second -> second <= 15));
    }

    private static OptionalInt secondOfLoss(IntPredicate hasWriterFinished) {
        var write = new OverdueWrite(0);
        return IntStream.range(0, 600)
                .filter(second -> write.isLost(hasWriterFinished.test(second), TimeUnit.SECONDS.toNanos(second)))
                .findFirst();
    }
}
