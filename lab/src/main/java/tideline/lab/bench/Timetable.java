package tideline.lab.bench;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Who does what during an evening return, and when. Every host works it out alike, so they need not talk.
 *
 * <p>The first hosts are the depots. The next two are trains that never left, which make the whole fleet's writes. Each
 * of the others is a train that returns. Times are in seconds from the start of the writes.
 */
final class Timetable {
    static final int CONNECTED_TRAINS = 2;

    /** Until the first train may return. The second half of it shows what a depot costs when none does. */
    static final int QUIET_SECONDS = 60;

    private static final int SHORTEST_GAP_MINUTES = 60;
    private static final int LONGEST_GAP_MINUTES = 9 * 60;
    private static final int TYPICAL_CATCH_UP_SECONDS = 40;

    enum Duty {
        DEPOT,
        CONNECTED,
        RETURNING
    }

    private record Return(int gapMinutes, double seconds) {}

    private final int hosts;
    private final int depots;
    private final int endSeconds;
    private final List<Return> returns = new ArrayList<>();

    /** @param tailSeconds how long the writes go on after the last train may have returned */
    Timetable(long seed, int hosts, int depots, int windowSeconds, int tailSeconds) {
        this.hosts = hosts;
        this.depots = depots;
        this.endSeconds = QUIET_SECONDS + windowSeconds + tailSeconds;
        int trains = hosts - firstReturning();
        if (trains < 1) {
            throw new IllegalArgumentException("it takes the depots, two connected trains and one more host at least");
        }
        Random random = new Random(seed);
        for (int i = 0; i < trains; i++) {
            int gap = LONGEST_GAP_MINUTES - (LONGEST_GAP_MINUTES - SHORTEST_GAP_MINUTES) * i / Math.max(1, trains - 1);
            returns.add(new Return(gap, QUIET_SECONDS + random.nextDouble(windowSeconds)));
        }
        Collections.shuffle(returns, random);
    }

    Duty dutyOf(int host) {
        return host < depots ? Duty.DEPOT : host < firstReturning() ? Duty.CONNECTED : Duty.RETURNING;
    }

    String nameOf(int host) {
        return host < depots ? "depot-" + host : Train.nameOf(trainNumber(host));
    }

    int trainNumber(int host) {
        return host - depots;
    }

    int depots() {
        return depots;
    }

    List<String> trainNames() {
        return IntStream.range(depots, hosts).mapToObj(this::nameOf).toList();
    }

    /** How much of the history the host lacks. The gaps are spread evenly from one hour to nine. */
    int gapMinutes(int host) {
        return host < firstReturning()
                ? 0
                : returns.get(host - firstReturning()).gapMinutes();
    }

    double returnSeconds(int host) {
        return returns.get(host - firstReturning()).seconds();
    }

    /** When the most trains should be catching up: just after the last of the densest run of returns. */
    double peakSeconds() {
        return returns.stream()
                .map(each -> each.seconds() + 5)
                .max(Comparator.comparingLong(this::returnsJustBefore))
                .orElseThrow();
    }

    int endSeconds() {
        return endSeconds;
    }

    private long returnsJustBefore(double seconds) {
        return returns.stream()
                .filter(each -> each.seconds() < seconds && each.seconds() > seconds - TYPICAL_CATCH_UP_SECONDS)
                .count();
    }

    private int firstReturning() {
        return depots + CONNECTED_TRAINS;
    }
}
