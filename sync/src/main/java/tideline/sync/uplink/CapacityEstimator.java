package tideline.sync.uplink;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;

/**
 * Finds how many transfers it takes to fill a depot's link, from nothing but the rates that they get.
 *
 * <p>It is BBR's method, with transfers in place of packets. The link's <em>capacity</em> is the most that all of them
 * have lately got together, and the <em>uncrowded rate</em> is what one gets when the link is not full. The first over
 * the second just fills the link, and somewhat more than that are let run. If the link has room the capacity then
 * rises, and so do they. If it is full, the surplus covers for one that stalls. A full link hides the uncrowded rate, so
 * now and then a <em>probe</em> runs too few for a second.
 */
final class CapacityEstimator {
    /** How many transfers run, as a multiple of those that just fill the link. */
    private static final double GAIN = 1.4;

    /** In transfers. Where one or two fill the link, the gain alone would leave no room for another to show that it is not full. */
    private static final double LEAST_SURPLUS = 1;

    private static final double GROWING_GAIN = 2;
    private static final double PROBING_GAIN = 0.75;

    /** Of the fastest transfer's rate. Times {@link #GAIN} it is over 1, or slow transfers could fill the places and not the link. */
    private static final double WHOLE_SHARE = 0.8;

    /** Of the fastest rate of the last few periods, so that slow transfers do not take the place of one that has just ended. */
    private static final double LATELY_WHOLE_SHARE = 0.25;

    /** With a total below this share of the capacity, the link has room. */
    private static final double ROOMY_SHARE = 0.8;

    /** With a total below this share of the capacity, the link is mostly idle. */
    private static final double IDLE_SHARE = 0.25;

    /** Once the link is full with this many times more transfers than at the last probe, the next comes early. */
    private static final double DOUBTFUL_GROWTH = 6;

    /** A change of less than this factor is taken for noise. */
    private static final double NOISE = 1.15;

    /** A period is half a second. */
    private static final int CAPACITY_PERIODS = 6;

    private static final int PERIODS_BETWEEN_PROBES = 60;

    /** Those that were stopped may go on draining for a second or two. */
    private static final int LONGEST_PROBE_PERIODS = 5;

    /**
     * One period's rates, in bytes a second.
     *
     * @param typical of the transfer that the average byte belonged to, so that slow ones count for little
     */
    record Sample(double total, double typical, double fastest) {
        /** How many typical transfers the total comes to. */
        double load() {
            return total / typical;
        }
    }

    private final Deque<Sample> recent = new ArrayDeque<>();
    private Sample fullest = new Sample(0, 1, 1);
    private double uncrowdedRate = 1;
    private int periodsUntilProbe = PERIODS_BETWEEN_PROBES;

    /** How many were running when the uncrowded rate was last put to the test. */
    private double uncrowdedLoad = 1;

    private int crowdedPeriods;
    private boolean growing;
    private boolean hasRoom;

    /** @param isHandover whether a transfer is ending. Its last bytes go unreported, so a full link may seem to have room. */
    void add(Sample sample, boolean isHandover) {
        Sample before = recent.isEmpty() ? sample : recent.getLast();
        growing = sample.total() > NOISE * capacity();
        // If the link had shrunk, or other traffic had taken it, each transfer would have slowed as well.
        boolean hasFewer = NOISE * sample.load() < fullest.load() && NOISE * sample.typical() > fullest.typical();
        boolean hadRoom = hasRoom;
        hasRoom = hasFewer && sample.total() < ROOMY_SHARE * capacity();
        periodsUntilProbe--;
        // For one period, a transfer only seems alone while the end of another, which counts as urgent, goes out.
        boolean isAlone = sample.load() < NOISE && (isProbing() || before.load() < NOISE);
        if ((isAlone || (hasRoom && hadRoom)) && (!isHandover || sample.typical() * NOISE > uncrowdedRate)) {
            uncrowdedRate = Math.max(sample.typical(), before.typical());
            uncrowdedLoad = sample.load();
            periodsUntilProbe = PERIODS_BETWEEN_PROBES;
        } else if (hasFewer && !hasRoom && !growing && sample.typical() > NOISE * uncrowdedRate) {
            // Fewer transfers still fill the link, so fewer yet may be faster yet.
            periodsUntilProbe = 0;
        } else if (isProbeOver(sample)) {
            periodsUntilProbe = PERIODS_BETWEEN_PROBES;
        } else if (crowdedPeriods >= CAPACITY_PERIODS && sample.load() > DOUBTFUL_GROWTH * uncrowdedLoad) {
            // The first transfers of a storm may have been slow for want of data, or of a warm start.
            uncrowdedLoad = sample.load();
            periodsUntilProbe = 0;
        }
        // Only what two periods show counts, since a proxy or a paused peer can release its bytes in a burst.
        uncrowdedRate = Math.max(uncrowdedRate, Math.min(sample.typical(), before.typical()));
        recent.addLast(sample);
        if (recent.size() > CAPACITY_PERIODS) {
            recent.removeFirst();
        }
        fullest = recent.stream().max(Comparator.comparingDouble(Sample::total)).orElseThrow();
        crowdedPeriods = isCrowded() ? crowdedPeriods + 1 : 0;
    }

    /** In bytes a second. It is less than the link's rate by what the live streams take, or if too few want to send. */
    double capacity() {
        return fullest.total();
    }

    double uncrowdedRate() {
        return uncrowdedRate;
    }

    /** How many whole transfers should run. */
    double transfers() {
        double gain = growing ? GROWING_GAIN : GAIN;
        return isProbing()
                ? Math.max(1, (int) (PROBING_GAIN * filling()))
                : Math.max(gain * filling(), filling() + LEAST_SURPLUS);
    }

    /**
     * The rate from which a transfer counts as a whole one. Any that is slower has a limit of its own, and counts by the
     * share of this that it takes. So while the fastest is not slowed, there is always room for another.
     */
    double wholeRate() {
        double lately = recent.stream().mapToDouble(Sample::fastest).max().orElse(1);
        return Math.max(WHOLE_SHARE * last().fastest(), LATELY_WHOLE_SHARE * lately);
    }

    /** How many run on a full link, by the gain alone. */
    double usualTransfers() {
        return GAIN * filling();
    }

    /** How many transfers just fill the link. */
    private double filling() {
        // A moment in which every peer stalls must not pass for a reason to let them all in.
        return Math.min(capacity() / uncrowdedRate, Math.max(1, GAIN * fullest.load()));
    }

    /** Whether transfers were slowing each other in the last period. */
    boolean isCrowded() {
        return last().load() >= NOISE && NOISE * last().typical() < uncrowdedRate;
    }

    double typicalRate() {
        return last().typical();
    }

    /** Whether one transfer might take the whole link if it were alone, for all that is known. */
    boolean mayOneFillIt() {
        return isProbing() || capacity() < 2 * uncrowdedRate;
    }

    /** A probe whose few places went to slow links has emptied the link, and can learn nothing by keeping it so. */
    private boolean isProbeOver(Sample sample) {
        return periodsUntilProbe <= -LONGEST_PROBE_PERIODS
                || (periodsUntilProbe < 0 && sample.total() < IDLE_SHARE * capacity());
    }

    private Sample last() {
        return recent.isEmpty() ? fullest : recent.getLast();
    }

    boolean isProbing() {
        return periodsUntilProbe <= 0;
    }
}
