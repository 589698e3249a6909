package tideline.lab.bench.storm;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.BenchClients;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.Distribution;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.workload.Workload;
import tideline.testkit.link.Direction;

/** The timed part: from the first train's return until the last is current, with every replica's clients writing. */
final class ReturnRun {
    /** What one depot did during the timed part. */
    record DepotWork(String name, long bytesToTrains, ThreadMeter.Usage cpu) {}

    /** @param seconds when it struck, counted from the first train's return */
    record Strike(DepotFault fault, double seconds) {}

    /** @param liveBytesPerWrite on the link of the fastest train that never left */
    record Outcome(
            List<Arrival> arrivals,
            Map<LinkClass, Distribution> lags,
            List<DepotWork> depots,
            Strike strike,
            double seconds,
            double liveBytesPerWrite,
            MachineMeter.Load machine) {}

    private final Testbed testbed;
    private final ReturnFleet fleet;
    private final ArrivalWatch watcher;
    private final Strike strike;
    private final List<FixedRateCalls> writers = new ArrayList<>();
    private final AtomicInteger returned = new AtomicInteger();
    private final AtomicInteger ended = new AtomicInteger();

    /** Its lock is held while they are asked what they hold, so that the fault cannot strike in between. */
    private final List<ReplicaProcess> workingDepots = new ArrayList<>();

    ReturnRun(Testbed testbed, ReturnOptions options, ReturnFleet fleet, DepotFault fault) {
        this.testbed = testbed;
        this.fleet = fleet;
        this.watcher = new ArrivalWatch(fleet, testbed.oracle(), options);
        double lastReturn = fleet.away().stream()
                .mapToDouble(away -> away.trip().returnSeconds())
                .max()
                .orElseThrow();
        this.strike = new Strike(fault, lastReturn / 2);
        workingDepots.addAll(List.of(fleet.home(), fleet.second()));
    }

    /** Returns once writes have stopped, and a depot that was struck is back. */
    Outcome run() throws IOException, InterruptedException {
        System.gc(); // Or the garbage of the preparation would stall the links, which this process carries.
        startWriting();
        Outcome outcome;
        try {
            Thread.sleep(ReturnFleet.WARM_UP_SECONDS * 1000L - 1000);
            outcome = timeReturns();
        } finally {
            stopWriting();
        }
        strike.fault().end(fleet.home());
        AgreementCheck.awaitReadable(
                fleet.home().api(), LagWatch.writeProbe(fleet.far().api()));
        return outcome;
    }

    /** Each returning train writes its own share. All the rest arrives through the far depot. */
    private void startWriting() {
        double rest = 1;
        for (ReturnFleet.Away away : fleet.away()) {
            writers.add(away.crew().writeAt(away.share() * testbed.rate()));
            rest -= away.share();
        }
        writers.add(new BenchClients(testbed, fleet.far().api(), 0, Workload.WRITERS).writeAt(rest * testbed.rate()));
    }

    private void stopWriting() throws IOException, InterruptedException {
        Parallel.forEach(writers, FixedRateCalls::close);
        writers.clear();
    }

    private Outcome timeReturns() throws IOException, InterruptedException {
        Map<LinkClass, Future<Distribution>> following = new LinkedHashMap<>();
        List<ReplicaProcess> depots = List.of(fleet.home(), fleet.second());
        Train fastest = List.copyOf(fleet.connected().values()).getLast();
        List<DepotWork> work = new ArrayList<>();
        Future<List<Arrival>> arrivals;
        MachineMeter machine;
        double seconds;
        double liveBytesPerWrite;
        try (LagWatch lag = new LagWatch(fleet.far().api())) {
            Thread.sleep(1000);
            fleet.connected().forEach((link, train) -> following.put(link, lag.follow(train.api())));
            List<ThreadMeter> meters = List.of(
                    new ThreadMeter(fleet.home().handle()),
                    new ThreadMeter(fleet.second().handle()));
            List<Long> bytesBefore = List.of(bytesToTrains(0), bytesToTrains(1));
            long liveBytesBefore = fastest.linkBytes(Direction.BACK);
            machine = new MachineMeter(fleet.second().spec().data());

            Progress.say("the trains begin to return");
            Stopwatch watch = new Stopwatch();
            Future<?> striking = Parallel.startJob(() -> strikeAtThePeak(watch));
            arrivals = Parallel.start(() -> Parallel.map(fleet.away(), away -> returnOnTime(away, watch)));
            while (!arrivals.isDone()) {
                Thread.sleep(1000);
                meters.forEach(ThreadMeter::sample);
                machine.sample();
                Progress.update("%d trains are back, and %d of them have caught up", returned.get(), ended.get());
            }
            seconds = watch.seconds();
            Parallel.await(arrivals);
            Parallel.await(striking);
            liveBytesPerWrite = (fastest.linkBytes(Direction.BACK) - liveBytesBefore) / (seconds * testbed.rate());
            for (int i = 0; i < depots.size(); i++) {
                work.add(new DepotWork(
                        depots.get(i).spec().name(),
                        bytesToTrains(i) - bytesBefore.get(i),
                        meters.get(i).usage()));
            }
        }
        stopWriting(); // A link that is too slow for the live writes would otherwise never deliver the last probes.
        Map<LinkClass, Distribution> lags = new LinkedHashMap<>();
        for (Map.Entry<LinkClass, Future<Distribution>> each : following.entrySet()) {
            lags.put(each.getKey(), Parallel.await(each.getValue()));
        }
        return new Outcome(Parallel.await(arrivals), lags, work, strike, seconds, liveBytesPerWrite, machine.load());
    }

    private Arrival returnOnTime(ReturnFleet.Away away, Stopwatch watch) throws IOException, InterruptedException {
        watch.sleepUntil(away.trip().returnSeconds());
        String heldByDepots;
        synchronized (workingDepots) {
            heldByDepots = LagWatch.newestShownBy(
                    workingDepots.stream().map(ReplicaProcess::api).toList());
        }
        returned.incrementAndGet();
        Arrival arrival = watcher.watch(away, heldByDepots);
        ended.incrementAndGet();
        return arrival;
    }

    private void strikeAtThePeak(Stopwatch watch) throws IOException, InterruptedException {
        if (strike.fault() != DepotFault.NONE) {
            watch.sleepUntil(strike.seconds());
            synchronized (workingDepots) {
                strike.fault().strike(workingDepots.removeFirst());
            }
            Progress.say("the home depot is struck: %s", strike.fault());
        }
    }

    private long bytesToTrains(int depot) {
        return Stream.concat(fleet.away().stream().map(ReturnFleet.Away::train), fleet.connected().values().stream())
                .mapToLong(train -> train.links().get(depot).bytes(Direction.BACK))
                .sum();
    }
}
