package tideline.lab.bench.harness;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Job;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.workload.Workload;
import tideline.testkit.link.LinkShape;

/** Trains return to a prepared depot, all at once, while it takes the fleet's writes and their own clients work. */
public final class CatchUpRun {
    private static final Duration WARM_UP = Duration.ofSeconds(4);

    private final Testbed testbed;
    private final ReplicaProcess depot;
    private final List<Train> trains = new ArrayList<>();
    private final List<BenchClients> crews = new ArrayList<>();
    private final CountDownLatch allCurrent = new CountDownLatch(1);
    private List<CatchUpResult> arrivals = List.of();
    private double depotCpuSeconds;
    private long truncatedBefore;

    /** Starts the replicas, with their links cut. */
    public CatchUpRun(Testbed testbed, ReplicaProcess depot, int trainCount, LinkShape link, String... trainFlags)
            throws IOException, InterruptedException {
        this(testbed, depot, trainCount, link, false, trainFlags);
    }

    /** @param scoped whether each train holds only its own lines */
    public CatchUpRun(
            Testbed testbed, ReplicaProcess depot, int trainCount, LinkShape link, boolean scoped, String... trainFlags)
            throws IOException, InterruptedException {
        this.testbed = testbed;
        this.depot = depot;
        for (int i = 0; i < trainCount; i++) {
            Train train = testbed.train(depot, trainFlags);
            if (scoped) {
                train.narrowTo(testbed.workload()
                        .scopeOf(BenchClients.firstWriterOf(1 + train.number()))
                        .ranges());
            }
            train.link().shape(link);
            trains.add(train);
            crews.add(new BenchClients(testbed, train.api(), 1 + train.number(), 1));
        }
        Progress.say("starting a depot and %d trains", trainCount);
        testbed.startAll();
    }

    public static List<String> names(int trainCount) {
        return IntStream.range(0, trainCount).mapToObj(Train::nameOf).toList();
    }

    public List<Train> trains() {
        return trains;
    }

    /** Has each train make as many writes as one of the busiest writers would have while the fleet made so many. */
    public void writeOffline(long fleetWrites, BenchReport report) throws IOException, InterruptedException {
        long each = Math.round(fleetWrites * Workload.shareOf(0, Workload.WRITERS));
        Parallel.forEach(crews, crew -> crew.sendBacklog(each));
        report.put("own_backlog", each);
    }

    /**
     * Restores the links, and returns once every train is current and writes have stopped.
     *
     * @param meanwhile happens from the moment the links are restored, and is waited for too
     */
    public void run(BenchReport report, Job meanwhile) throws IOException, InterruptedException {
        testbed.awaitPrepared();
        System.gc(); // Or the garbage of the preparation would show up in the clients' latencies.
        try (FixedRateCalls fleet = BenchClients.writeAsFleet(
                        testbed, depot, 1_000 + trains.getFirst().number());
                TrainClients crew = new TrainClients(
                        testbed.workload(),
                        testbed.rate(),
                        crews.getFirst(),
                        trains.getFirst().api().heldScope())) {
            Thread.sleep(WARM_UP);
            fleet.latencies().reset();
            crew.startTiming();
            double safeSeconds = restoreLinks(meanwhile);
            report.put("seconds", seconds()).put("own_backlog_safe_seconds", safeSeconds);
            crew.reportTo(report);
            fleet.latencies().reportTo(report, "depot_batch");
        }
        report.put("depot_cpu_seconds", depotCpuSeconds);
        report.put("depot_peak_mb", new ProcessMeter(depot).peakMegabytes());
        report.put("train_cpu_seconds", worst(CatchUpResult::cpuSeconds))
                .put("train_peak_mb", worst(CatchUpResult::peakMegabytes));
        report.put("snapshots", total("snapshots")).put("duplicates", total("duplicates"));
    }

    public boolean allAreCurrent() {
        return allCurrent.getCount() == 0;
    }

    public void awaitAllCurrent() throws InterruptedException {
        allCurrent.await();
    }

    public CatchUpResult firstArrival() {
        return arrivals.getFirst();
    }

    /** Until the last train was current. */
    public double seconds() {
        return worst(CatchUpResult::seconds);
    }

    /** All that the depot spent until then, the fleet's writes included. */
    public double depotCpuSeconds() {
        return depotCpuSeconds;
    }

    /** How many writes have left the depot's log since the links were restored. */
    public long writesTruncated() throws IOException, InterruptedException {
        return depotOldestTicks() - truncatedBefore;
    }

    public long linkBytes() {
        return arrivals.stream().mapToLong(CatchUpResult::linkBytes).sum();
    }

    /** The sum of one of the trains' counters of what they received. */
    public long total(String counter) {
        return arrivals.stream().mapToLong(result -> result.count(counter)).sum();
    }

    public double worst(ToDoubleFunction<CatchUpResult> figure) {
        return arrivals.stream().mapToDouble(figure).max().orElseThrow();
    }

    /** Returns how long the first train's own backlog took to be safe. */
    private double restoreLinks(Job meanwhile) throws IOException, InterruptedException {
        Progress.say("restoring the links");
        truncatedBefore = depotOldestTicks();
        Duration poll = Duration.ofMillis(trains.size() == 1 ? 20 : 100);
        ProcessMeter meter = new ProcessMeter(depot);
        Future<Double> safe = Parallel.start(crews.getFirst()::timeUntilSafe);
        Future<?> other = Parallel.startJob(meanwhile);
        arrivals = Parallel.map(trains, train -> CatchUpResult.watch(testbed.oracle(), train, poll));
        depotCpuSeconds = meter.cpuSeconds();
        Progress.say("all are current after %.2f s", seconds());
        allCurrent.countDown();
        Parallel.await(other);
        return Parallel.await(safe);
    }

    private long depotOldestTicks() throws IOException, InterruptedException {
        return depot.api()
                .get("/v1/clocks")
                .json()
                .path("oldest")
                .valueStream()
                .mapToLong(tag -> Long.parseLong(tag.asText().replaceFirst(".*:", "")))
                .sum();
    }
}
