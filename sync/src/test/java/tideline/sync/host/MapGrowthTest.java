package tideline.sync.host;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tideline.clock.ClockMap;
import tideline.clock.Tag;

class MapGrowthTest {
    private static final ClockMap FLEET = mapOf(2_400);

    private long nowMillis;
    private long revocations;
    private final MapGrowth growth = new MapGrowth(() -> nowMillis, () -> revocations, FLEET);

    @Test
    void aRevocationMakesRoomForWhatFellowsPassOnAndNotForAnotherThief() {
        growth.review(FLEET, List.of("depot-2"));
        revocations++;
        growth.review(FLEET, List.of("depot-2", "stolen"));

        assertTrue(growth.allows("depot-2", FLEET, mapOf(70_000)));
        assertFalse(growth.allows("stolen", FLEET, mapOf(7_000)));
    }

    @Test
    void aPatientThiefSoonHasOnlyItsOwnRoom() {
        ClockMap map = FLEET;
        for (int day = 0; day < 40; day++) {
            nowMillis += Duration.ofDays(1).toMillis();
            ClockMap larger = mapOf(map.size() + 1_000);
            map = growth.allows("stolen", map, larger) ? larger : map;
        }

        assertTrue(map.size() <= 20_000);
        assertTrue(growth.allows("train-1", map, mapOf(map.size() + 1)));
    }

    private static ClockMap mapOf(int heads) {
        return ClockMap.of(
                LongStream.range(0, heads).mapToObj(clock -> new Tag(clock, 1)).toList());
    }
}
