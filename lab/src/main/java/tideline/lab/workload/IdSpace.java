package tideline.lab.workload;

import java.util.random.RandomGenerator;

/**
 * The numbered records of one collection, and which of them are popular. In the shape with lines, each line has an equal
 * stretch of the numbers, and popular records of its own. Thread-safe.
 */
final class IdSpace {
    /** A prime above any count of ids, so that multiplying by it permutes them. */
    private static final long SCRAMBLER = 2_654_435_761L;

    private static final double THETA = 0.99;

    private final int count;
    private final long offset;
    private final Zipf ranks;
    private final Zipf ranksOnLine;

    IdSpace(int count, long seed) {
        this.count = count;
        this.offset = seed >>> 32;
        this.ranks = new Zipf(count, THETA);
        this.ranksOnLine = new Zipf(Math.max(1, count / Workload.LINES), THETA);
    }

    int count() {
        return count;
    }

    int popular(RandomGenerator random) {
        return ranked(ranks.draw(random));
    }

    int hottest() {
        return ranked(0);
    }

    int lineOf(int number) {
        return (int) ((long) number * Workload.LINES / count);
    }

    int firstOn(int line) {
        return (int) Math.ceilDiv((long) line * count, Workload.LINES);
    }

    int anyOn(int line, RandomGenerator random) {
        return random.nextInt(firstOn(line), firstOn(line + 1));
    }

    int popularOn(int line, RandomGenerator random) {
        return rankedOn(line, ranksOnLine.draw(random));
    }

    int hottestOn(int line) {
        return rankedOn(line, 0);
    }

    private int ranked(int rank) {
        return scramble(rank, count);
    }

    private int rankedOn(int line, int rank) {
        return firstOn(line) + scramble(rank + line, firstOn(line + 1) - firstOn(line));
    }

    private int scramble(int rank, int among) {
        return (int) ((rank * SCRAMBLER + offset) % among);
    }
}
