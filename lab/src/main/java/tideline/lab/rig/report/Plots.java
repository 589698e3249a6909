package tideline.lab.rig.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tideline.lab.measure.Distribution;
import tideline.lab.rig.check.FaultPeriods.Period;
import tideline.lab.rig.history.Entry.Glanced;
import tideline.lab.rig.history.Entry.Loaded;
import tideline.lab.rig.history.Entry.Outbox;
import tideline.lab.rig.history.Entry.Sampled;
import tideline.lab.rig.history.History;
import tideline.lab.rig.report.Chart.Point;

/** The charts of a report. */
final class Plots {
    private static final String TIME = "seconds since the load began";
    private static final String RETURN_TIME = "link restored, in seconds after the first";
    private static final int MAX_POINTS = 90;

    private final History history;
    private final List<TrainReturn> returns;
    private final Rates rates;
    private final List<String> replicas;
    private final List<Period> slices;

    Plots(History history, List<TrainReturn> returns) {
        this.history = history;
        this.returns = returns;
        this.rates = new Rates(history);
        this.replicas = history.scenario().layout().replicas();
        long end = history.scenario().load().durationMillis();
        long slice = Math.max(2 * history.scenario().watch().sampleEveryMillis(), end / MAX_POINTS);
        this.slices = LongStream.range(0, end / slice)
                .mapToObj(i -> new Period(i * slice, (i + 1) * slice))
                .toList();
    }

    /** By the name of the file that each goes in. */
    Map<String, Chart> all() {
        long firstBack =
                returns.stream().mapToLong(back -> back.away().to()).min().orElse(0);
        Function<TrainReturn, Point> timeToCurrent =
                back -> new Point((back.away().to() - firstBack) / 1e3, back.seconds());
        Map<String, Chart> charts = new LinkedHashMap<>();
        charts.put("time-to-current", perReturn("Seconds from link restored to current", RETURN_TIME, timeToCurrent));
        charts.put(
                "bytes",
                perReturn(
                        "Megabytes on the link until current",
                        "seconds away",
                        back -> new Point(back.awaySeconds(), back.bytes() / 1e6)));
        TrainClass.group(history, returns.stream().filter(TrainReturn::wasCutOff), TrainReturn::train)
                .forEach((kind, group) -> charts.computeIfAbsent(
                                "time-to-current-" + kind.holding(),
                                _ -> new Chart(
                                        "Seconds to current of %s trains, by Mbit/s down and up"
                                                .formatted(kind.holding()),
                                        RETURN_TIME))
                        .dots(kind.link(), group.stream().map(timeToCurrent).toList()));
        charts.put("lag", lag());
        charts.put("outboxes", outboxes());
        charts.put("states", states());
        charts.put("depot-cpu", perDepot("Cores used by each depot", rates::cores));
        charts.put("depot-egress", perDepot("Mbit/s sent by each depot", rates::megabitsOut));
        charts.put(
                "writes", new Chart("Writes saved a second", TIME).line("whole fleet", overTime(rates::fleetWrites)));
        charts.put("hosts", hosts());
        charts.values().removeIf(Chart::isEmpty);
        return charts;
    }

    private Chart perReturn(String title, String xLabel, Function<TrainReturn, Point> point) {
        Chart chart = new Chart(title, xLabel);
        for (TrainReturn.Way way : TrainReturn.Way.values()) {
            chart.dots(
                    way.toString().replace('_', ' '),
                    returns.stream()
                            .filter(back -> back.way() == way)
                            .map(point)
                            .toList());
        }
        return chart;
    }

    private Chart lag() {
        WriteLag lag = new WriteLag(history);
        Chart chart = new Chart("Seconds behind, of replicas that stayed connected", TIME);
        return history.scenario().undisturbed().isEmpty()
                ? chart
                : withSpread(chart, slices.stream().map(lag::secondsDuring).toList());
    }

    private Chart states() {
        Chart chart = new Chart("Replicas that last said they were not current", TIME);
        for (String state : List.of("offline", "catching-up", "restoring")) {
            chart.line(
                    state,
                    overTime(slice -> replicas.stream()
                            .flatMap(replica ->
                                    History.lastBy(history.of(replica, Glanced.class), Glanced::at, slice.to())
                                            .stream())
                            .filter(glance -> glance.state().equals(state))
                            .count()));
        }
        return chart;
    }

    private Chart outboxes() {
        return new Chart("Most writes in any depot's outbox", TIME)
                .line("unsettled", mostAtDepots(Outbox::unsettledWrites))
                .line("parked", mostAtDepots(Outbox::parkedWrites));
    }

    private List<Point> mostAtDepots(ToDoubleFunction<Outbox> writes) {
        return overTime(slice -> replicas.stream()
                .limit(history.scenario().layout().depots())
                .flatMap(depot -> history.of(depot, Sampled.class).stream())
                .filter(sample -> slice.contains(sample.at()))
                .map(Sampled::outbox)
                .mapToDouble(writes)
                .max()
                .orElse(0));
    }

    private Chart perDepot(String title, BiFunction<String, Period, Double> rate) {
        Chart chart = new Chart(title, TIME);
        List<String> depots = replicas.subList(0, history.scenario().layout().depots());
        depots.forEach(depot -> chart.line("", overTime(slice -> rate.apply(depot, slice))));
        return chart.line(
                "mean",
                overTime(slice -> depots.stream()
                        .mapToDouble(depot -> rate.apply(depot, slice))
                        .average()
                        .orElse(0)));
    }

    private Chart hosts() {
        List<Distribution> busy = slices.stream()
                .map(slice -> Distribution.of(history.all(Loaded.class)
                        .filter(load -> slice.contains(load.at()))
                        .mapToDouble(load -> 100 * load.busyCores() / load.cores())))
                .toList();
        return withSpread(new Chart("Percent of each machine's cores that were busy", TIME), busy);
    }

    private Chart withSpread(Chart chart, List<Distribution> bySlice) {
        Function<ToDoubleFunction<Distribution>, List<Point>> line = part -> IntStream.range(0, slices.size())
                .mapToObj(i -> new Point(slices.get(i).to() / 1e3, part.applyAsDouble(bySlice.get(i))))
                .toList();
        return chart.line("median", line.apply(Distribution::median)).line("p99", line.apply(Distribution::p99));
    }

    private List<Point> overTime(ToDoubleFunction<Period> value) {
        return slices.stream()
                .map(slice -> new Point(slice.to() / 1e3, value.applyAsDouble(slice)))
                .toList();
    }
}
