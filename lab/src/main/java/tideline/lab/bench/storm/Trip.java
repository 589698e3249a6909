package tideline.lab.bench.storm;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * One train's outage and return.
 *
 * @param outageSeconds how long it has been away at the moment when it returns
 * @param returnSeconds when its link is restored, counted from the first train's return
 */
record Trip(int train, LinkClass link, int outageSeconds, double returnSeconds) {
    /** Outages are spread evenly from the longest down. Returns are spread evenly too, in an order that the seed draws. */
    static List<Trip> timetable(
            int trains, List<LinkClass> mix, Duration shortest, Duration longest, Duration window, long seed) {
        List<Integer> places =
                new ArrayList<>(IntStream.range(0, trains).boxed().toList());
        Collections.shuffle(places, new Random(seed));
        int intervals = Math.max(1, trains - 1);
        return IntStream.range(0, trains)
                .mapToObj(train -> new Trip(
                        train,
                        LinkClass.ofTrain(train, trains, mix),
                        (int) (longest.toSeconds() - longest.minus(shortest).toSeconds() * train / intervals),
                        window.toMillis() / 1e3 * places.get(train) / intervals))
                .toList();
    }
}
