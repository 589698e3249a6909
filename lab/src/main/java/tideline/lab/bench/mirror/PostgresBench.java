package tideline.lab.bench.mirror;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.stub.FleetWriteStream;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Latencies;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.lab.postgres.MirrorProcess;
import tideline.lab.postgres.PostgresProcess;
import tideline.lab.postgres.TableCheck;

@Command(
        name = "postgres",
        description = "Mirrors a whole fleet's writes into PostgreSQL. Needs Debian's package postgresql.")
public final class PostgresBench extends BusyDepotBench {
    private static final int PROBES_PER_SECOND = 13;
    private static final String PROBE_IDS = "SELECT id FROM probes WHERE id <> 'first'";

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "PostgreSQL's settings. May be repeated.")
    private String[] settings = {"shared_buffers=4GB", "max_wal_size=8GB"};

    @Override
    void measure(Testbed testbed, DepotHistory past, ReplicaProcess depot, BenchReport report)
            throws IOException, InterruptedException, SQLException {
        depot.api().call("PUT", "/v1/records/probes/first", "{}");
        try (var postgres = new PostgresProcess(settings);
                var mirror = new MirrorProcess(testbed.folderOf(""), postgres.url(), List.of(depot), "--scope", "*")) {
            try (var writes = new FleetWriteStream(testbed, past, depot, 0)) {
                Progress.say("the first copy, while the fleet writes");
                var watch = new Stopwatch();
                TableCheck.awaitCheckpoint(postgres, mirror);
                report.put("first_copy_seconds", watch.seconds());
                awaitLevel(postgres, mirror);
                report.put("caught_up_seconds", watch.seconds());
                Thread.sleep(warmUp());
                Progress.say("measuring");
                var depotMeter = new ProcessMeter(depot);
                var mirrorMeter = new ProcessMeter(mirror.process().toHandle());
                long writesBefore = writes.writesSent();
                watch = new Stopwatch();
                measureLag(depot.api(), postgres).reportWithMedianTo(report, "lag");
                report.put("writes_per_second", (writes.writesSent() - writesBefore) / watch.seconds());
                report.put("depot_cores", depotMeter.cores())
                        .put("mirror_cores", mirrorMeter.cores())
                        .put("mirror_peak_mb", mirrorMeter.peakMegabytes());
            }
            Progress.say("comparing the tables with the export");
            Thread.sleep(2_000);
            TableCheck.awaitCheckpoint(postgres, mirror);
            report.put("rows_checked", TableCheck.requireEqual(postgres, depot.api()));
        }
    }

    /** A mirror that gains nothing in several rounds is measured as it is. */
    private static void awaitLevel(PostgresProcess postgres, MirrorProcess mirror)
            throws IOException, InterruptedException, SQLException {
        double roundSeconds = Double.MAX_VALUE;
        for (int rounds = 0; rounds < 8 && roundSeconds > 5; rounds++) {
            var round = new Stopwatch();
            TableCheck.awaitCheckpoint(postgres, mirror);
            roundSeconds = round.seconds();
            Progress.say("the mirror is %.1f s behind", roundSeconds);
        }
    }

    /** From before a write is sent until a query shows it. A probe's id is the time of its sending. */
    private Latencies measureLag(Api depot, PostgresProcess postgres)
            throws IOException, InterruptedException, SQLException {
        Set<Long> unseen = ConcurrentHashMap.newKeySet();
        Future<?> probing = Parallel.startJob(() -> {
            try (var _ = new FixedRateCalls(PROBES_PER_SECOND, () -> {
                long nanos = System.nanoTime();
                unseen.add(nanos);
                return () -> depot.call("PUT", "/v1/records/probes/" + nanos, "{}");
            })) {
                Thread.sleep(Duration.ofSeconds(seconds));
            }
        });
        var lag = new Latencies();
        var watch = new Stopwatch();
        try (Connection connection = postgres.connect();
                PreparedStatement query = connection.prepareStatement(PROBE_IDS)) {
            for (; !probing.isDone() || !unseen.isEmpty(); Thread.sleep(50)) {
                WrongResult.unless(
                        watch.seconds() < seconds + 600, "%d probes never reached the database", unseen.size());
                for (ResultSet ids = query.executeQuery(); ids.next(); ) {
                    if (unseen.remove(ids.getLong(1))) {
                        lag.record((System.nanoTime() - ids.getLong(1)) / 1e9);
                    }
                }
            }
        }
        Parallel.await(probing);
        return lag;
    }
}
