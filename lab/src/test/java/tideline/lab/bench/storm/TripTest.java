package tideline.lab.bench.storm;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TripTest {
    @Test
    void thirtyNineTrainsGetTheMixOfLinks() {
        assertEquals(
                Map.of("300/100", 4L, "100/20", 12L, "20/5", 15L, "5/1.5", 8L),
                timetable(1).stream().collect(groupingBy(trip -> trip.link().label(), counting())));
    }

    @Test
    void outagesAndReturnsAreSpreadEvenly() {
        List<Trip> trips = timetable(1);

        assertEquals(
                IntStream.range(0, 39).mapToObj(i -> 60 * (39 - i)).toList(),
                trips.stream().map(Trip::outageSeconds).toList());
        assertEquals(
                IntStream.range(0, 39).asDoubleStream().boxed().toList(),
                trips.stream().map(Trip::returnSeconds).sorted().toList());
    }

    @Test
    void theOrderOfReturnFollowsFromTheSeed() {
        assertEquals(timetable(1), timetable(1));
        assertNotEquals(timetable(1), timetable(2));
    }

    private static List<Trip> timetable(long seed) {
        return Trip.timetable(
                39, LinkClass.ON_THE_LINE, Duration.ofMinutes(1), Duration.ofMinutes(39), Duration.ofSeconds(38), seed);
    }
}
