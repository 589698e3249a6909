package tideline.sync.host;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A train has agreed with two depots in turn, and neither has heard any other clock. */
class FleetTimeTest {
    private static final long NOON_MILLIS = 1_800_000_000_000L;
    private static final long HOUR_MILLIS = 3_600_000;
    private static final long FIRST = 1;
    private static final long SECOND = 2;

    private final FleetTime time = new FleetTime(new Clocks());
    private long wallMillis = NOON_MILLIS;

    @BeforeEach
    void agree() {
        time.noteDepotsWord(FIRST, 0, NOON_MILLIS, false);
        time.noteDepotsWord(SECOND, 0, NOON_MILLIS, false);
        time.noteDepotsWord(SECOND, 0, NOON_MILLIS, false);
    }

    @Test
    void aTrainFollowsNoDepotWhoseClockIsSetAheadAfterTheyAgreed() {
        time.noteDepotsWord(SECOND, 0, NOON_MILLIS + HOUR_MILLIS, false);
        time.noteDepotsWord(FIRST, 0, NOON_MILLIS + HOUR_MILLIS, false);

        assertEquals(NOON_MILLIS, stampMillis());
    }

    @Test
    void aTrainFollowsADepotWhoseClockIsSetAheadIfAnotherClockAgrees() {
        time.noteDepotsWord(SECOND, 0, NOON_MILLIS + HOUR_MILLIS, true);

        assertEquals(NOON_MILLIS + HOUR_MILLIS, stampMillis());
    }

    @Test
    void aTrainFollowsADepotThatShowsItsClockToHaveStoodStill() {
        time.noteDepotsWord(SECOND, HOUR_MILLIS, NOON_MILLIS + HOUR_MILLIS, false);

        assertEquals(NOON_MILLIS + HOUR_MILLIS, stampMillis());
    }

    @Test
    void aTrainWhoseOwnClockIsSetBackFollowsItsDepot() {
        wallMillis -= HOUR_MILLIS;
        time.noteDepotsWord(SECOND, 0, NOON_MILLIS, false);

        assertEquals(NOON_MILLIS, stampMillis());
    }

    private long stampMillis() {
        return time.stampTime(() -> Long.MAX_VALUE).millis();
    }

    private final class Clocks implements Loop {
        @Override
        public long nowMillis() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return wallMillis;
        }

        @Override
        public void requireCurrent() {}

        @Override
        public void schedule(long delayMillis, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public <T> void offload(Lane lane, Supplier<T> work, Consumer<T> then) {
            throw new UnsupportedOperationException();
        }
    }
}
