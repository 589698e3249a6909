package tideline.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.LinkProxy;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.workload.Workload;

/** One host's part in the evening return, from the start of the writes to the digest of all that its replica holds. */
final class EveningHost {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int CREW_WARM_UP_SECONDS = 4;

    /** A replica that is current may be this far behind. */
    private static final int CURRENT_SLACK_SECONDS = 5;

    private static final Duration FOR_STRAGGLERS = Duration.ofMinutes(15);
    private static final int LINGER_SECONDS = 15;

    private final HistoryPlan plan;
    private final Timetable timetable;
    private final int host;
    private final long startMillis;
    private final ReplicaProcess replica;
    private final Api api;
    private final Expected expected;

    EveningHost(HistoryPlan plan, Timetable timetable, int host, long startMillis, ReplicaProcess replica) {
        this.plan = plan;
        this.timetable = timetable;
        this.host = host;
        this.startMillis = startMillis;
        this.replica = replica;
        this.api = replica.api();
        this.expected = new Expected(plan.workload());
    }

    /** @param links a train's, which are cut */
    void play(List<LinkProxy> links, BenchReport report) throws IOException, InterruptedException {
        WrongResult.unless(seconds() < 0, "the replica was ready %.0f s after the start", seconds());
        switch (timetable.dutyOf(host)) {
            case DEPOT -> serve(report);
            case CONNECTED -> stay(new Train(timetable.trainNumber(host), replica, links), report);
            case RETURNING -> comeBack(new Train(timetable.trainNumber(host), replica, links), report);
        }
        if (replica.isRunning()) {
            report.put("peak_mb", new Meter(replica).peakMegabytes());
            digestOnceAllHaveFinished(report);
        }
    }

    private void serve(BenchReport report) throws IOException, InterruptedException {
        sleepUntil(Timetable.QUIET_SECONDS / 2.0);
        Meter quiet = new Meter(replica);
        sleepUntil(Timetable.QUIET_SECONDS);
        double quietCores = quiet.cores();
        boolean dies = host == 0 && timetable.depots() > 1;
        double untilSeconds = dies ? timetable.peakSeconds() : timetable.endSeconds();
        Meter meter = new Meter(replica);
        watchLag(0, untilSeconds, report);
        report.put("quiet_cores", quietCores).put("cpu_seconds", meter.cpuSeconds());
        report.put(
                "cpu_seconds_above_quiet", meter.cpuSeconds() - quietCores * (untilSeconds - Timetable.QUIET_SECONDS));
        if (dies) {
            long catchingUp = api.status()
                    .path("links")
                    .valueStream()
                    .filter(link -> link.path("peer_state").asText().equals("catching-up"))
                    .count();
            replica.kill();
            report.put("killed_at_seconds", seconds()).put("trains_catching_up_then", catchingUp);
        }
    }

    private void stay(Train train, BenchReport report) throws IOException, InterruptedException {
        train.links().forEach(LinkProxy::heal);
        BenchClients clients = clients(Workload.WRITERS / Timetable.CONNECTED_TRAINS);
        sleepUntil(0);
        try (Paced writes = clients.writeAt(plan.writesPerSecond() / Timetable.CONNECTED_TRAINS);
                Paced _ = TimeSignal.send(api, train.number())) {
            sleepUntil(Timetable.QUIET_SECONDS);
            writes.latencies().reset();
            watchLag((train.number() + 1) % Timetable.CONNECTED_TRAINS, timetable.endSeconds(), report);
            writes.latencies().reportTo(report, "batch");
        }
        report.put("came", Arrival.wayOf(api.status().path("received")));
        announceFinished();
    }

    private void comeBack(Train train, BenchReport report) throws IOException, InterruptedException {
        BenchClients clients = clients(1);
        int gapMinutes = timetable.gapMinutes(host);
        long backlog = Math.round(plan.writesIn(gapMinutes) * Workload.shareOf(train.number(), Workload.WRITERS));
        clients.sendBacklog(backlog);
        sleepUntil(timetable.returnSeconds(host) - CREW_WARM_UP_SECONDS);
        try (CrewCalls crew = new CrewCalls(plan.workload(), plan.writesPerSecond(), clients)) {
            sleepUntil(timetable.returnSeconds(host));
            crew.startTiming();
            report.put("gap_minutes", gapMinutes).put("own_backlog", backlog).put("returned_at_seconds", seconds());
            Stopwatch sinceReturn = new Stopwatch();
            Future<Double> safe = Parallel.start(clients::timeUntilSafe);
            Arrival arrival = Arrival.watch(expected, train, POLL);
            crew.reportTo(report.put("seconds", arrival.seconds()));
            WrongResult.unless(
                    TimeSignal.ageSeconds(api, 0) < sinceReturn.seconds() + CURRENT_SLACK_SECONDS,
                    "it was current without what its depot had when it returned");
            report.put("came", Arrival.wayOf(arrival.received())).put("link_mb", arrival.linkBytes() / 1e6);
            report.put("cpu_seconds", arrival.cpuSeconds()).put("own_backlog_safe_seconds", Parallel.await(safe));
            arrival.inflow().reportTo(report);
        }
        announceFinished();
        Thread.sleep(Duration.ofSeconds(CURRENT_SLACK_SECONDS));
        watchLag(0, timetable.endSeconds(), report);
    }

    private void watchLag(int sender, double untilSeconds, BenchReport report)
            throws IOException, InterruptedException {
        Latencies lag = new Latencies();
        for (; seconds() < untilSeconds; Thread.sleep(POLL)) {
            double ageSeconds = TimeSignal.ageSeconds(api, sender);
            lag.record(ageSeconds);
            if (ageSeconds > 1) {
                Progress.update("%.1f s behind at %.0f s", ageSeconds, seconds());
            }
        }
        lag.reportTo(report, "lag");
    }

    /** A train's last write. Whoever can read it has all of that train's others. */
    private void announceFinished() throws IOException, InterruptedException {
        api.send("PUT", finishedPath(timetable.nameOf(host)), "{}".getBytes(UTF_8))
                .json();
    }

    private void digestOnceAllHaveFinished(BenchReport report) throws IOException, InterruptedException {
        Progress.say("so far: %s", report);
        for (String train : timetable.trainNames()) {
            while (api.get(finishedPath(train)).status() != 200) {
                WrongResult.unless(
                        seconds() < timetable.endSeconds() + FOR_STRAGGLERS.toSeconds(), "%s never finished", train);
                Thread.sleep(POLL);
            }
        }
        report.put("had_everything_after_seconds", seconds() - timetable.endSeconds());
        Stopwatch watch = new Stopwatch();
        JsonNode digest = api.digest();
        report.put("digest", digest.path("digest").asText())
                .put("records", digest.path("records").asLong());
        report.put("digest_seconds", watch.seconds());
        // With little data the digest is done at once, and others may still need the last writes from here.
        watch.sleepUntil(LINGER_SECONDS);
    }

    private static String finishedPath(String train) {
        return "/v1/records/finished/" + train;
    }

    private BenchClients clients(int writers) {
        return new BenchClients(plan.workload(), expected, api, 1 + host, writers);
    }

    private double seconds() {
        return (System.currentTimeMillis() - startMillis) / 1e3;
    }

    private void sleepUntil(double seconds) throws InterruptedException {
        new Stopwatch().sleepUntil(seconds - seconds());
    }
}
