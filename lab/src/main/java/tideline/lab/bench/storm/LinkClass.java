package tideline.lab.bench.storm;

import java.math.BigDecimal;
import java.util.List;

/**
 * One kind of train's radio link, at full size.
 *
 * @param percent the share of the trains that have it
 */
record LinkClass(double downMegabits, double upMegabits, int percent) {
    static final int ROUND_TRIP_MILLIS = 60;

    /** Slowest first, so that the train whose every record is compared with the depots' has had the hardest return. */
    static final List<LinkClass> ON_THE_LINE = List.of(
            new LinkClass(5, 1.5, 20),
            new LinkClass(20, 5, 40),
            new LinkClass(100, 20, 30),
            new LinkClass(300, 100, 10));

    static final List<LinkClass> IN_THE_YARD = List.of(new LinkClass(300, 100, 100));

    /** Deals the classes of a mix out to so many trains, in order and in proportion. */
    static LinkClass ofTrain(int number, int trains, List<LinkClass> mix) {
        int percentSoFar = 0;
        for (LinkClass link : mix) {
            percentSoFar += link.percent;
            if (number < Math.round(trains * percentSoFar / 100.0)) {
                return link;
            }
        }
        throw new IllegalArgumentException("the shares of " + mix + " do not add up to 100");
    }

    /** Such as {@code 5/1.5}. */
    String label() {
        return plain(downMegabits) + "/" + plain(upMegabits);
    }

    static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
