package tideline.lab.rig.report;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import tideline.lab.rig.history.History;

/** Trains whose links end the run with the same caps, or 0 for none. */
record TrainClass(double inwardMegabits, double outwardMegabits) {
    private static final Comparator<TrainClass> FASTEST_FIRST = Comparator.comparingDouble(TrainClass::inwardMegabits)
            .thenComparingDouble(TrainClass::outwardMegabits)
            .reversed();

    static <T> SortedMap<TrainClass, List<T>> group(History history, Stream<T> items, Function<T, String> train) {
        return items.collect(
                groupingBy(item -> of(history, train.apply(item)), () -> new TreeMap<>(FASTEST_FIRST), toList()));
    }

    /** Such as {@code 5/1.5}. */
    @Override
    public String toString() {
        return Chart.plain(inwardMegabits) + "/" + Chart.plain(outwardMegabits);
    }

    private static TrainClass of(History history, String train) {
        return history.scenario()
                .shapeOf(train, Long.MAX_VALUE)
                .map(step -> new TrainClass(
                        step.inward().megabitsPerSecond(), step.outward().megabitsPerSecond()))
                .orElse(new TrainClass(0, 0));
    }
}
