package tideline.simulator.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.sync.model.ReplicaState;

/**
 * Measures what the protocol costs a whole fleet, and whether the fleet stays current while some depots are slow. The
 * <em>bystanders</em> are the depots that no fault singles out, and their trains.
 */
final class ControlPlaneLoad {
    private static final int SAMPLE_MILLIS = 250;

    /** Medians over some replicas, for each second. Messages and bytes leave out those that carry writes. */
    record Rates(
            double steps,
            double clockReadings,
            double loopMillis,
            double commitMillis,
            double busyShare,
            double savedBytes,
            double messages,
            double bytes) {}

    /**
     * @param second its end, counted from the first write
     * @param depotsCurrent the share of the bystanding depots' time in which they were current
     * @param lagSeconds the most by which a bystander lacked another bystander's writes
     * @param staleSeconds the same for any depot's writes, but only while the bystander said {@code current}
     * @param stragglersChanged how often some depot's list of stragglers did
     * @param crowded those of the depot with the crowd
     * @param messages how many of each kind a bystanding depot sent each second
     * @param waits how many bystanding depots were left waiting, by their first reason
     */
    record Period(
            long second,
            double depotsCurrent,
            double trainsCurrent,
            double lagSeconds,
            double staleSeconds,
            long linksLost,
            long stragglersChanged,
            Rates depot,
            Rates crowded,
            Rates train,
            Map<String, Double> messages,
            Map<String, Integer> waits) {}

    private final LoadSettings settings;
    private final List<LoadFault> faults;
    private final LoadedFleet fleet;
    private final List<MeteredReplica> depots;
    private final List<MeteredReplica> trains;
    private final SplittableRandom chance;
    private long startMillis;

    ControlPlaneLoad(LoadSettings settings) {
        this.settings = settings;
        settings.check();
        faults = settings.faults();
        chance = new SplittableRandom(settings.seed);
        fleet = new LoadedFleet(settings);
        depots = IntStream.range(0, settings.depots)
                .filter(this::isBystander)
                .mapToObj(fleet.depots::get)
                .toList();
        trains = fleet.trains.stream()
                .filter(train -> isBystander(train.home()))
                .map(LoadedFleet.Train::replica)
                .toList();
    }

    /** Starts all replicas together, and returns what it has cost a depot in all until they were current. */
    Rates form() {
        fleet.form();
        return ratesOf(depots, 1);
    }

    /** Once the fleet has formed. */
    void run(Consumer<Period> results) {
        startMillis = fleet.nowMillis();
        long endMillis = startMillis + 1_000L * settings.writesEndSecond;
        fleet.writers.forEach(each -> each.start(settings.uploadMillis, endMillis));
        if (settings.ownWrites > 0) {
            fleet.all.forEach(each -> each.writeUntil(endMillis, settings.ownWrites));
        }
        for (int second = 0; second < settings.seconds; second += settings.periodSeconds) {
            results.accept(measure());
        }
    }

    private Period measure() {
        fleet.all.forEach(each -> each.loop.costs = new ReplicaCosts());
        int samples = settings.periodSeconds * 1_000 / SAMPLE_MILLIS;
        List<MeteredReplica> bystanders = new ArrayList<>(depots);
        bystanders.addAll(trains);
        long depotsCurrent = 0;
        long trainsCurrent = 0;
        long lagMillis = 0;
        long staleMillis = 0;
        for (int i = 0; i < samples; i++) {
            applyFaults();
            fleet.advance(SAMPLE_MILLIS);
            depotsCurrent += depots.stream().filter(ControlPlaneLoad::isCurrent).count();
            trainsCurrent += trains.stream().filter(ControlPlaneLoad::isCurrent).count();
            for (MeteredReplica reader : bystanders) {
                boolean isCurrent = isCurrent(reader);
                for (int from = 0; from < settings.depots; from++) {
                    long millis = fleet.writers.get(from).lagMillis(reader.store.applied(), fleet.nowMillis());
                    lagMillis = Math.max(lagMillis, isBystander(from) ? millis : 0);
                    staleMillis = Math.max(staleMillis, isCurrent ? millis : 0);
                }
            }
        }
        return new Period(
                (fleet.nowMillis() - startMillis) / 1_000,
                (double) depotsCurrent / Math.max(1, samples * depots.size()),
                (double) trainsCurrent / Math.max(1, samples * trains.size()),
                lagMillis / 1e3,
                staleMillis / 1e3,
                costsOf(fleet.depots).mapToLong(costs -> costs.linksLost).sum(),
                costsOf(fleet.depots)
                        .mapToLong(costs -> costs.stragglersChanged)
                        .sum(),
                ratesOf(depots, settings.periodSeconds),
                ratesOf(List.of(fleet.depots.get(LoadSettings.CROWDED_DEPOT)), settings.periodSeconds),
                ratesOf(trains, settings.periodSeconds),
                messagesByKind(),
                waits());
    }

    private void applyFaults() {
        for (int i = 0; i < settings.depots; i++) {
            MeteredLoop loop = fleet.depots.get(i).loop;
            loop.reset(settings.slowness);
            for (LoadFault fault : faults) {
                fault.apply(i, loop, fleet.nowMillis() - startMillis, SAMPLE_MILLIS, chance);
            }
        }
    }

    private Rates ratesOf(List<MeteredReplica> some, int seconds) {
        return new Rates(
                rate(some, seconds, costs -> (double) costs.steps),
                rate(some, seconds, costs -> (double) costs.clockReadings),
                rate(some, seconds, costs -> costs.loopNanos / 1e6),
                rate(some, seconds, costs -> costs.commitNanos / 1e6),
                rate(some, seconds, costs -> costs.busyMicros / 1e6),
                rate(some, seconds, costs -> (double) costs.savedBytes),
                rate(some, seconds, costs -> (double) costs.control().messages()),
                rate(some, seconds, costs -> (double) costs.control().bytes()));
    }

    private static double rate(List<MeteredReplica> some, int seconds, ToDoubleFunction<ReplicaCosts> figure) {
        double[] sorted = costsOf(some).mapToDouble(figure).sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[sorted.length / 2] / seconds;
    }

    private Map<String, Double> messagesByKind() {
        Map<String, Double> kinds = new TreeMap<>();
        costsOf(depots)
                .forEach(costs ->
                        costs.sent.forEach((kind, sent) -> kinds.merge(kind, (double) sent.messages(), Double::sum)));
        kinds.replaceAll((_, count) -> Math.rint(100 * count / depots.size() / settings.periodSeconds) / 100);
        return kinds;
    }

    private Map<String, Integer> waits() {
        Map<String, Integer> waits = new TreeMap<>();
        depots.stream()
                .flatMap(depot -> depot.replica.waitingFor().stream().limit(1))
                .forEach(wait -> waits.merge(wait.reason() + ":" + wait.peer(), 1, Integer::sum));
        return waits;
    }

    private boolean isBystander(int depot) {
        return faults.stream().noneMatch(fault -> fault.singlesOut(depot));
    }

    private static Stream<ReplicaCosts> costsOf(List<MeteredReplica> some) {
        return some.stream().map(each -> each.loop.costs);
    }

    private static boolean isCurrent(MeteredReplica each) {
        return each.replica.state() == ReplicaState.CURRENT;
    }
}
