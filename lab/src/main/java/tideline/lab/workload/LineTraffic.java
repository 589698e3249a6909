package tideline.lab.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tideline.record.Key;

/**
 * How writes divide among the lines. Half of the lines are busy, and take five times the writes of the rest. Each writer
 * keeps to a region of 20 consecutive lines. Line 000 follows line 399, or the lines near either end would lie in fewer
 * regions and get too few writes. Thread-safe.
 */
final class LineTraffic {
    static final int REGION_LINES = 20;

    private static final int BUSY_WEIGHT = 5;
    private static final int PERCENT_IN_REGION = 95;

    private final Set<Integer> busy;

    /** Each line as many times as its weight, so that a uniform draw from the list is a weighted one. */
    private final int[] everywhere;

    LineTraffic(RandomGenerator random) {
        List<Integer> lines =
                new ArrayList<>(IntStream.range(0, Workload.LINES).boxed().toList());
        Collections.shuffle(lines, random);
        busy = Set.copyOf(lines.subList(0, Workload.LINES / 2));
        everywhere = weighted(0, Workload.LINES);
    }

    int firstBusyLine() {
        return Collections.min(busy);
    }

    /** A region gets writers in proportion to the weight of its lines, which gives every line its share exactly. */
    Region drawRegion(RandomGenerator random) {
        return new Region(drawFrom(everywhere, random) - random.nextInt(REGION_LINES));
    }

    private int[] weighted(int first, int count) {
        return IntStream.range(first, first + count)
                .map(line -> Math.floorMod(line, Workload.LINES))
                .flatMap(line -> IntStream.generate(() -> line).limit(busy.contains(line) ? BUSY_WEIGHT : 1))
                .toArray();
    }

    private static int drawFrom(int[] lines, RandomGenerator random) {
        return lines[random.nextInt(lines.length)];
    }

    /** One writer's lines. */
    final class Region {
        private final int[] lines;

        private Region(int first) {
            lines = weighted(first, REGION_LINES);
        }

        IntStream lines() {
            return IntStream.of(lines).distinct();
        }

        /** For an asset or a defect, whose id has its line after one letter. */
        boolean has(Key key) {
            int line = Integer.parseInt(key.id(), 1, 4, 10);
            return lines().anyMatch(each -> each == line);
        }

        double shareOfWrites() {
            return (double) lines.length / everywhere.length;
        }

        int drawLine(RandomGenerator random) {
            return drawFrom(lines, random);
        }

        /** Nearly always one of the region's, and otherwise any. */
        int drawLineOfPopularRecord(RandomGenerator random) {
            return drawFrom(random.nextInt(100) < PERCENT_IN_REGION ? lines : everywhere, random);
        }
    }
}
