package tideline.lab.rig.report;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import tideline.lab.rig.history.Entry.Scoped;
import tideline.lab.rig.history.History;
import tideline.lab.workload.Workload;

/** Trains that have the same targets: they hold as much, and their links end the run with the same caps, or 0 for none. */
record TrainClass(Holding holding, double inwardMegabits, double outwardMegabits) {
    enum Holding {
        FULL,
        SCOPED,
        BUSY_SCOPE;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    private static final Comparator<TrainClass> FASTEST_FIRST = Comparator.comparing(TrainClass::holding)
            .thenComparingDouble(each -> -each.inwardMegabits)
            .thenComparingDouble(each -> -each.outwardMegabits);

    static <T> SortedMap<TrainClass, List<T>> group(History history, Stream<T> items, Function<T, String> train) {
        return items.collect(
                groupingBy(item -> of(history, train.apply(item)), () -> new TreeMap<>(FASTEST_FIRST), toList()));
    }

    /** Such as {@code 5/1.5}. */
    String link() {
        return Chart.plain(inwardMegabits) + "/" + Chart.plain(outwardMegabits);
    }

    @Override
    public String toString() {
        return holding + " " + link();
    }

    private static TrainClass of(History history, String train) {
        Holding holding = history.of(train, Scoped.class).stream()
                .map(scope ->
                        scope.shareOfWrites() > Workload.Scope.MOST_USUAL_SHARE ? Holding.BUSY_SCOPE : Holding.SCOPED)
                .findFirst()
                .orElse(Holding.FULL);
        return history.scenario()
                .shapeOf(train, Long.MAX_VALUE)
                .map(step -> new TrainClass(
                        holding,
                        step.inward().megabitsPerSecond(),
                        step.outward().megabitsPerSecond()))
                .orElse(new TrainClass(holding, 0, 0));
    }
}
