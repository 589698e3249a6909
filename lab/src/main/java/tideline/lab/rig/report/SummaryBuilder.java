package tideline.lab.rig.report;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import tideline.lab.fleet.Fingerprint;
import tideline.lab.measure.Distribution;
import tideline.lab.rig.check.Checker;
import tideline.lab.rig.check.ConvergenceCheck;
import tideline.lab.rig.check.FaultPeriods.Period;
import tideline.lab.rig.check.Finding;
import tideline.lab.rig.history.Entry.Footprint;
import tideline.lab.rig.history.Entry.Glanced;
import tideline.lab.rig.history.Entry.Joined;
import tideline.lab.rig.history.Entry.Loaded;
import tideline.lab.rig.history.Entry.Received;
import tideline.lab.rig.history.Entry.Sampled;
import tideline.lab.rig.history.Entry.Served;
import tideline.lab.rig.history.Entry.Settled;
import tideline.lab.rig.history.History;
import tideline.lab.rig.scenario.Layout;
import tideline.lab.rig.scenario.Scenario;
import tideline.sync.model.Role;

/** Works out a {@link Summary}. */
final class SummaryBuilder {
    private final History history;
    private final Scenario scenario;
    private final List<TrainReturn> returns;
    private final Rates rates;
    private final Period calm;
    private final Period storm;

    SummaryBuilder(History history, List<TrainReturn> returns) {
        this.history = history;
        this.scenario = history.scenario();
        this.returns = returns;
        this.rates = new Rates(history);
        long end = scenario.load().durationMillis();
        long firstBack = returns.stream()
                .filter(TrainReturn::wasCutOff)
                .mapToLong(back -> back.away().to())
                .min()
                .orElse(end);
        long lastCurrent = returns.stream()
                .filter(TrainReturn::wasCutOff)
                .mapToLong(TrainReturn::currentAt)
                .max()
                .orElse(0);
        this.calm = new Period(firstBack / 2, firstBack);
        this.storm = new Period(firstBack, Math.min(end, lastCurrent));
    }

    Summary summary() {
        List<Finding> findings = Checker.check(history);
        ConvergenceCheck convergence = new ConvergenceCheck(history);
        WriteLag lag = new WriteLag(history);
        Fingerprint data =
                history.all(Settled.class).map(Settled::fingerprint).findFirst().orElse(new Fingerprint("", 0, 0));
        Received received = history.everyone(Sampled.class).stream()
                .map(replica -> history.of(replica, Sampled.class).getLast().received())
                .reduce(Received.NOTHING, Received::plus);
        return new Summary(
                history.run().name(),
                history.run().seed(),
                findings.stream().allMatch(finding -> finding.violations() == 0),
                scenario.layout().depots(),
                scenario.layout().trains(),
                machines(),
                scenario.load().writesPerSecond(),
                Math.round(rates.fleetWrites(new Period(0, scenario.load().durationMillis()))),
                data.records(),
                data.bytes(),
                Distribution.of(
                        history.all(Settled.class).mapToDouble(settled -> convergence.millisToSettle(settled) / 1e3)),
                returnsByWay(),
                returnsByClass(),
                TimeSpent.of(
                        history, returns.stream().filter(TrainReturn::wasCutOff).toList()),
                lag.secondsDuring(calm),
                lag.secondsDuring(storm),
                lag.secondsByClass(storm),
                scenario.layout().replicas().stream()
                        .mapToLong(this::timesGoneOfflineInStorm)
                        .sum(),
                spread(
                        scenario.undisturbed().stream()
                                .filter(replica -> Layout.role(replica) == Role.DEPOT)
                                .toList(),
                        this::secondsNotCurrent),
                depotCpuSecondsPerReturn(),
                new SharedLinks(history).use(calm, storm),
                calmCosts(),
                perHost(calm, load -> load.busyCores() / load.cores()),
                perHost(storm, load -> load.busyCores() / load.cores()),
                perHost(calm, Loaded::rigCores),
                slowest(Served::slowestWriteMillis),
                slowest(Served::slowestReadMillis),
                Distribution.rounded(
                        received.duplicates() / (double) Math.max(1, received.writes() + received.duplicates())),
                received.snapshots(),
                findings);
    }

    private double depotCpuSecondsPerReturn() {
        double cores = scenario.layout().replicas().stream()
                .limit(scenario.layout().depots())
                .mapToDouble(depot -> rates.cores(depot, storm))
                .sum();
        long trains = returns.stream().filter(TrainReturn::wasCutOff).count();
        return trains == 0 ? 0 : Distribution.rounded(cores * (storm.to() - storm.from()) / 1e3 / trains);
    }

    private Map<String, Long> machines() {
        return history.everyone(Joined.class).stream()
                .map(host -> history.of(host, Joined.class).getFirst().machine())
                .collect(groupingBy(machine -> machine, TreeMap::new, counting()));
    }

    private long timesGoneOfflineInStorm(String replica) {
        List<Boolean> offline = history.of(replica, Glanced.class).stream()
                .filter(glance -> storm.contains(glance.at()))
                .map(glance -> glance.state().equals("offline"))
                .toList();
        return IntStream.range(1, offline.size())
                .filter(i -> offline.get(i) && !offline.get(i - 1))
                .count();
    }

    private double secondsNotCurrent(String replica) {
        List<Glanced> glances = history.of(replica, Glanced.class);
        return IntStream.range(1, glances.size())
                .filter(i ->
                        glances.get(i).at() > calm.from() && !glances.get(i - 1).isCurrent())
                .mapToDouble(i -> (glances.get(i).at() - glances.get(i - 1).at()) / 1e3)
                .sum();
    }

    private Map<String, Summary.Returns> returnsByWay() {
        Map<String, Summary.Returns> ways = new LinkedHashMap<>();
        ways.put("all_that_were_cut_off", returns(TrainReturn::wasCutOff));
        for (TrainReturn.Way way : TrainReturn.Way.values()) {
            ways.put(way.toString(), returns(back -> back.way() == way));
        }
        ways.values().removeIf(way -> way.count() == 0);
        return ways;
    }

    private Map<String, Summary.Returns> returnsByClass() {
        Map<String, Summary.Returns> classes = new LinkedHashMap<>();
        TrainClass.group(history, returns.stream().filter(TrainReturn::wasCutOff), TrainReturn::train)
                .forEach((kind, group) -> classes.put(kind.toString(), figuresOf(group)));
        return classes;
    }

    private Summary.Returns returns(Predicate<TrainReturn> way) {
        return figuresOf(returns.stream().filter(way).toList());
    }

    private static Summary.Returns figuresOf(List<TrainReturn> group) {
        long bytes = group.stream().mapToLong(TrainReturn::bytes).sum();
        Received received = group.stream().map(TrainReturn::received).reduce(Received.NOTHING, Received::plus);
        return new Summary.Returns(
                group.size(),
                group.stream().filter(back -> !back.arrived()).count(),
                group.stream().mapToDouble(TrainReturn::awaySeconds).min().orElse(0),
                group.stream().mapToDouble(TrainReturn::awaySeconds).max().orElse(0),
                spread(group, TrainReturn::seconds),
                spread(group, back -> (back.safeAt() - back.away().to()) / 1e3),
                spread(group, TrainReturn::floorSeconds),
                spread(group, TrainReturn::uploadFloorSeconds),
                spread(group, TrainReturn::cpuSeconds),
                spread(group, back -> back.bytes() / 1e6),
                bytes,
                received.snapshots() + received.compacted() > 0
                        ? 0
                        : Distribution.rounded(bytes / (double) Math.max(1, received.writes())),
                received.duplicates());
    }

    private Map<String, Summary.Cost> calmCosts() {
        Map<String, Summary.Cost> costs = new TreeMap<>();
        scenario.undisturbed().stream()
                .collect(groupingBy(Layout::role))
                .forEach((role, replicas) -> costs.put(
                        role.toString(),
                        new Summary.Cost(
                                spread(replicas, replica -> rates.cores(replica, calm)),
                                calmPeak(replicas, Footprint::memoryMegabytes),
                                calmPeak(replicas, Footprint::threads),
                                calmPeak(replicas, Footprint::sockets),
                                spread(replicas, replica -> rates.megabitsIn(replica, calm)),
                                spread(replicas, replica -> rates.megabitsOut(replica, calm)))));
        return costs;
    }

    private Distribution calmPeak(List<String> replicas, ToLongFunction<Footprint> measure) {
        return peaks(replicas, calm, sample -> measure.applyAsLong(sample.footprint()));
    }

    private Distribution slowest(ToLongFunction<Served> measure) {
        Period afterWarmUp = new Period(calm.from(), scenario.load().durationMillis());
        return peaks(scenario.layout().replicas(), afterWarmUp, sample -> measure.applyAsLong(sample.served()));
    }

    private Distribution peaks(List<String> replicas, Period period, ToDoubleFunction<Sampled> measure) {
        return spread(
                replicas,
                replica -> history.of(replica, Sampled.class).stream()
                        .filter(sample -> period.contains(sample.at()))
                        .mapToDouble(measure)
                        .max()
                        .orElse(0));
    }

    private Distribution perHost(Period period, ToDoubleFunction<Loaded> measure) {
        return spread(
                history.everyone(Loaded.class),
                host -> history.of(host, Loaded.class).stream()
                        .filter(load -> period.contains(load.at()))
                        .mapToDouble(measure)
                        .average()
                        .orElse(0));
    }

    private static <T> Distribution spread(List<T> items, ToDoubleFunction<T> measure) {
        return Distribution.of(items.stream().mapToDouble(measure));
    }
}
