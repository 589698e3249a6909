package tideline.lab.bench.storm;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Distribution;
import tideline.lab.workload.Ndjson;
import tideline.lab.workload.Workload;

/** A run's figures: all of them as JSON, and the main ones as a table of under 2,000 characters. */
@SuppressWarnings("AnnotateFormatMethod")
final class ReturnReport {
    /** From the far depot to the home depot, and on to the train. */
    private static final double LAG_FLOOR_SECONDS =
            (ReturnFleet.ROUND_TRIP_BETWEEN_DEPOTS_MILLIS + LinkClass.ROUND_TRIP_MILLIS) / 2e3;

    private static final int THREADS_SHOWN = 6;

    /** The trains of one class of link, or all of them. */
    private record Group(
            String label, List<Arrival> arrivals, @Nullable Distribution lag) {
        Distribution of(ToDoubleFunction<Arrival> figure) {
            return Distribution.of(arrivals.stream().mapToDouble(figure));
        }

        Map<String, Long> ways() {
            return arrivals.stream().collect(groupingBy(Arrival::way, TreeMap::new, counting()));
        }
    }

    private final ReturnOptions options;
    private final Conditions conditions;
    private final ReturnRun.Outcome outcome;
    private final List<Group> groups = new ArrayList<>();

    ReturnReport(ReturnOptions options, Conditions conditions, ReturnRun.Outcome outcome) {
        this.options = options;
        this.conditions = conditions;
        this.outcome = outcome;
        Map<LinkClass, List<Arrival>> byLink = new LinkedHashMap<>();
        Map<Boolean, List<Arrival>> byBusyScope = outcome.arrivals().stream()
                .collect(partitioningBy(
                        each -> options.scoped && each.shareOfWrites() > Workload.Scope.MOST_USUAL_SHARE));
        requireNonNull(byBusyScope.get(false))
                .forEach(each -> byLink.computeIfAbsent(each.trip().link(), _ -> new ArrayList<>())
                        .add(each));
        byLink.forEach((link, arrivals) ->
                groups.addFirst(new Group(link.label(), arrivals, outcome.lags().get(link))));
        if (byBusyScope.get(true) instanceof List<Arrival> busy && !busy.isEmpty()) {
            groups.add(new Group("over 6%", busy, null));
        }
        if (groups.size() > 1) {
            groups.add(new Group("all", outcome.arrivals(), null));
        }
    }

    void reportTo(BenchReport report) {
        report.put("real", conditions.real()).put("scaled", conditions.scaled()).put("scale", options.scale);
        report.put("depot_mbit", options.depotMegabits)
                .put("fault", Ndjson.word(outcome.strike().fault()));
        report.put("seconds", outcome.seconds()).put("live_bytes_per_write", outcome.liveBytesPerWrite());
        for (Group group : groups) {
            BenchReport section = report.appendSection("classes");
            section.put("mbit", group.label()).put("trains", group.arrivals().size());
            put(section, "seconds", group.of(Arrival::seconds));
            put(section, "floor_seconds", group.of(this::floorSeconds));
            put(section, "own_writes_seconds", group.of(each -> each.upload().seconds()));
            put(section, "own_writes_floor_seconds", group.of(this::uploadFloorSeconds));
            if (group.lag() instanceof Distribution lag) {
                put(section.put("lag_floor_seconds", LAG_FLOOR_SECONDS), "lag_seconds", lag);
            }
        }
        if (outcome.strike().fault() != DepotFault.NONE) {
            put(report, "seconds_to_other_depot", secondsToOtherDepot());
        }
        for (ReturnRun.DepotWork depot : outcome.depots()) {
            ThreadMeter.Usage cpu = depot.cpu();
            BenchReport section = report.appendSection("depots").put("name", depot.name());
            section.put("mb_to_trains", depot.bytesToTrains() / 1e6).put("shipping_cpu_seconds", cpu.shippingSeconds());
            section.put("other_cpu_seconds", cpu.seconds() - cpu.shippingSeconds());
            section.put("peak_cores", cpu.peakCores()).put("peak_loop_share", cpu.peakLoopShare());
            BenchReport threads = section.section("cpu_seconds_by_threads");
            cpu.secondsByThreads().forEach(threads::put);
        }
        report.put("machine_busy_share", outcome.machine().meanBusyShare());
        report.put("machine_full_seconds", outcome.machine().fullSeconds());
        outcome.arrivals().forEach(arrival -> reportTrain(report.appendSection("trains"), arrival));
    }

    List<String> summary() {
        List<String> lines = new ArrayList<>();
        lines.add(
                format("%d trains, depot links of %d Mbit/s", outcome.arrivals().size(), options.depotMegabits));
        lines.add("real: " + conditions.real());
        lines.add("scaled: " + conditions.scaled());
        lines.add("seconds    to current         floor        own writes       connected lag");
        lines.add("Mbit/s   n   p50   p99 worst   p50 worst  p50 worst floor   p50   p99 worst  MB, way");
        groups.forEach(group -> lines.add(row(group)));
        lines.add(format(
                "lag floor %.3f s; live stream %.1f bytes a write", LAG_FLOOR_SECONDS, outcome.liveBytesPerWrite()));
        if (outcome.strike().fault() != DepotFault.NONE) {
            Distribution moves = secondsToOtherDepot();
            lines.add(format(
                    "%s at %.0f s: %d trains had the other depot after p50 %.1f s, worst %.1f s",
                    Ndjson.word(outcome.strike().fault()),
                    outcome.strike().seconds(),
                    moves.count(),
                    moves.median(),
                    moves.max()));
        }
        outcome.depots().forEach(depot -> lines.add(line(depot)));
        lines.add(format(
                "machine over %.0f s: %.0f%% busy, full for %d s, at least %.0f GB of disk free",
                outcome.seconds(),
                100 * outcome.machine().meanBusyShare(),
                outcome.machine().fullSeconds(),
                outcome.machine().leastFreeDiskGigabytes()));
        return lines;
    }

    private String row(Group group) {
        Distribution seconds = group.of(Arrival::seconds);
        Distribution floor = group.of(this::floorSeconds);
        Distribution own = group.of(each -> each.upload().seconds());
        return format(
                "%-7s %2d %5.1f %5.1f %5.1f %5.1f %5.1f %4.1f %5.1f %5.1f %17s  %.0f, %s",
                group.label(),
                seconds.count(),
                seconds.median(),
                seconds.p99(),
                seconds.max(),
                floor.median(),
                floor.max(),
                own.median(),
                own.max(),
                group.of(this::uploadFloorSeconds).max(),
                group.lag() instanceof Distribution lag
                        ? format("%5.2f %5.2f %5.2f", lag.median(), lag.p99(), lag.max())
                        : "",
                group.of(each -> each.bytesDown() / 1e6).median(),
                group.ways().entrySet().stream()
                        .map(way -> way.getValue() + " " + way.getKey())
                        .collect(joining(" ")));
    }

    private String line(ReturnRun.DepotWork depot) {
        ThreadMeter.Usage cpu = depot.cpu();
        return format(
                "%s: finished %d trains, sent %.0f MB; CPU-s %.0f shipping + %.0f other (%s); peak %.1f cores, loop %.0f%%",
                depot.name(),
                outcome.arrivals().stream()
                        .filter(each -> each.depot().equals(depot.name()))
                        .count(),
                depot.bytesToTrains() / 1e6,
                cpu.shippingSeconds(),
                cpu.seconds() - cpu.shippingSeconds(),
                cpu.secondsByThreads().entrySet().stream()
                        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                        .limit(THREADS_SHOWN)
                        .map(each -> format("%s %.0f", each.getKey(), each.getValue()))
                        .collect(joining(", ")),
                cpu.peakCores(),
                100 * cpu.peakLoopShare());
    }

    private void reportTrain(BenchReport report, Arrival arrival) {
        Trip trip = arrival.trip();
        report.put("train", trip.train()).put("mbit", trip.link().label());
        report.put("outage_seconds", trip.outageSeconds()).put("returned_at", trip.returnSeconds());
        report.put("current", arrival.isCurrent()).put("seconds", arrival.seconds());
        report.put("floor_seconds", floorSeconds(arrival)).put("mb", arrival.bytesDown() / 1e6);
        report.put("own_writes_seconds", arrival.upload().seconds()).put("cpu_seconds", arrival.cpuSeconds());
        report.put("percent_of_writes", 100 * arrival.shareOfWrites());
        report.put("came", arrival.way()).put("from", arrival.depot());
    }

    /** What the bytes that it exchanged take on its own link, if it has the depot's link to itself. */
    private double floorSeconds(Arrival arrival) {
        LinkClass link = arrival.trip().link();
        return Math.max(
                options.secondsToCarry(arrival.bytesDown(), link.downMegabits()),
                options.secondsToCarry(arrival.bytesUp(), link.upMegabits()));
    }

    private double uploadFloorSeconds(Arrival arrival) {
        return options.secondsToCarry(
                arrival.upload().bytes(), arrival.trip().link().upMegabits());
    }

    /** Of the trains that moved after the fault: from the fault, or from their own return if that was later. */
    private Distribution secondsToOtherDepot() {
        return Distribution.of(outcome.arrivals().stream()
                .mapToDouble(each -> each.movedSeconds()
                        - Math.max(0, outcome.strike().seconds() - each.trip().returnSeconds()))
                .filter(seconds -> seconds >= 0));
    }

    private static void put(BenchReport report, String name, Distribution figures) {
        report.section(name)
                .put("p50", figures.median())
                .put("p99", figures.p99())
                .put("worst", figures.max());
    }

    private static String format(String format, Object... values) {
        return String.format(Locale.ROOT, format, values);
    }
}
