package tideline.simulator.run;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tideline.log.LogLimits;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.Violation;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaState;

/**
 * A fleet of the real shape, forty replicas to a depot and six hours of log, through a storm and a nine-hour outage.
 * The write rate is tiny, since one thread applies every write on every replica.
 *
 * <p>An idle fleet still takes a dozen steps a replica a second. So that the hours can pass sooner, a log's retention
 * and both outages can be divided by {@code speedUp}. The protocol's own timers are never scaled.
 */
public final class RailwayDay {
    /** @param slowestMillis from a train's link coming back to its being current, in simulated time */
    record Return(int trains, long missedWrites, long snapshots, long meanMillis, long slowestMillis) {}

    public record Report(
            int replicas, int speedUp, int writes, long steps, long simulatedSeconds, Return storm, Return evening) {}

    private static final int REPLICAS_TO_A_DEPOT = 40;
    private static final Duration RETENTION = Duration.ofHours(6);
    private static final Duration RETURN_WINDOW = Duration.ofMinutes(1);
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(100);

    private final Fleet fleet;
    private final RandomGenerator random;
    private final int speedUp;
    private final Consumer<String> progress;
    private final List<Machine> trains = new ArrayList<>();

    public RailwayDay(long seed, int speedUp, Consumer<String> progress) {
        this.fleet = new Fleet(seed);
        this.random = fleet.random();
        this.speedUp = speedUp;
        this.progress = progress;
    }

    /** @throws Violation if a check fails */
    public Report run(int replicas) {
        build(replicas);
        fleet.converge();
        fleet.machines().forEach(machine -> fleet.clients().write(machine, 1));
        fleet.convergeWithNothingLost();
        progress.accept("every replica has written, and holds every write");

        Return storm = outage(replicas * 7 / 24, Duration.ofMinutes(10), 5);
        Violation.unless(storm.snapshots() == 0, "the storm took %d snapshots", storm.snapshots());
        Return evening = outage(replicas * 7 / 24, Duration.ofHours(9), 18);
        Violation.unless(
                evening.snapshots() == evening.trains(),
                "%d trains came back, and the fleet took %d snapshots",
                evening.trains(),
                evening.snapshots());
        int writes = fleet.clients().saved().size();
        return new Report(
                replicas, speedUp, writes, fleet.timeline().steps(), fleet.nowMillis() / 1000, storm, evening);
    }

    private void build(int replicas) {
        fleet.network().setUsualRoute(new NetworkRoute(25, 6_250, 256 << 10));
        fleet.clients().use(200, 8);
        fleet.limitLogs(LogLimits.of(RETENTION.dividedBy(speedUp).toMillis(), 1L << 36));
        List<String> depots = IntStream.range(0, Math.max(2, replicas / REPLICAS_TO_A_DEPOT))
                .mapToObj("depot-%02d"::formatted)
                .toList();
        for (String depot : depots) {
            fleet.addDepot(
                    depot, depots.stream().filter(peer -> !peer.equals(depot)).toArray(String[]::new));
        }
        for (int i = 0; i < replicas - depots.size(); i++) {
            trains.add(
                    fleet.addTrain("train-" + i, depots.get(i % depots.size()), depots.get((i + 1) % depots.size())));
        }
    }

    /** Some trains lose their signal, and all go on writing. The trains then come back within one minute. */
    private Return outage(int count, Duration length, int bursts) {
        Collections.shuffle(trains, random);
        List<Machine> away = List.copyOf(trains.subList(0, count));
        List<Runnable> tunnels = away.stream().map(fleet.network()::isolate).toList();
        long snapshotsBefore = fleet.milestones().of(Milestone.SNAPSHOT_INSTALLED);
        for (int burst = 1; burst <= bursts; burst++) {
            writeBurst();
            fleet.runFor(length.dividedBy((long) speedUp * bursts));
            progress.accept("%d trains have been out for %s"
                    .formatted(count, length.multipliedBy(burst).dividedBy(bursts)));
        }
        long missed = fleet.clients().saved().minus(away.getFirst().held()).size();
        LongSummaryStatistics millis = comeBack(away, tunnels);
        fleet.convergeWithNothingLost();
        long snapshots = fleet.milestones().of(Milestone.SNAPSHOT_INSTALLED) - snapshotsBefore;
        progress.accept("they are back, and all replicas are the same");
        return new Return(count, missed, snapshots, (long) millis.getAverage(), millis.getMax());
    }

    private LongSummaryStatistics comeBack(List<Machine> away, List<Runnable> tunnels) {
        LongSummaryStatistics millis = new LongSummaryStatistics();
        for (int i = 0; i < away.size(); i++) {
            Machine train = away.get(i);
            Runnable leaveTunnel = tunnels.get(i);
            fleet.timeline().after(random.nextLong(RETURN_WINDOW.toMillis()), () -> {
                leaveTunnel.run();
                timeUntilCurrent(train, fleet.nowMillis(), millis);
            });
        }
        fleet.runUntil(() -> millis.getCount() == away.size());
        return millis;
    }

    private void timeUntilCurrent(Machine train, long backAtMillis, LongSummaryStatistics millis) {
        if (train.state() == ReplicaState.CURRENT) {
            millis.accept(fleet.nowMillis() - backAtMillis);
        } else {
            fleet.timeline().after(LOOK_INTERVAL.toMillis(), () -> timeUntilCurrent(train, backAtMillis, millis));
        }
    }

    private void writeBurst() {
        for (int i = fleet.machines().size() / 20; i >= 0; i--) {
            fleet.clients().write(fleet.anyMachine(), 1);
        }
    }
}
