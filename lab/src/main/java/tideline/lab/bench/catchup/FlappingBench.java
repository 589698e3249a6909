package tideline.lab.bench.catchup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.BenchClients;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.CatchUpRun;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.Ndjson;
import tideline.testkit.link.Direction;
import tideline.testkit.link.LinkShape;

/**
 * Two trains make the same transfer, one over a link that flaps and one over a steady link. All that the steady one
 * needs is progress, so the ratio of their bytes is the share of the flapping link's bytes that were.
 */
@Command(name = "flapping", description = "Measures how much of what crosses a link that comes and goes is progress.")
public final class FlappingBench extends Benchmark {
    private static final int WRITES_BEFORE = 60_000;
    private static final int REWRITES_WHEN_COMPACTED = 6;
    private static final int BODIES_IN_A_BATCH = 4;

    /** As Base64, just under the limit of 1 MiB. */
    private static final int BODY_NOISE_BYTES = 786_000;

    private static final int GIVE_UP_SECONDS = 600;

    enum Transfer {
        UPLOAD,
        DELTA,
        COMPACTED,
        SNAPSHOT
    }

    /** @param bytesBeforeSwitch of the delta that a compacted transfer took over from, which are not counted as progress */
    private record Run(double seconds, long bytesBeforeSwitch) {}

    @Option(names = "--transfers", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<Transfer> transfers = List.of(Transfer.values());

    @Option(names = "--writes", description = "How many of the workload's writes are missed.")
    private long writes = 1_000_000;

    @Option(
            names = "--large-bodies",
            description =
                    "How many incompressible records of 1 MiB are missed too. For COMPACTED, each is written six times.")
    private int largeBodies;

    @Option(names = "--mbit", description = "The link's rate each way, in Mbit/s.")
    private double megabitsPerSecond = 4;

    @Option(names = "--round-trip", description = "The link's round trip, in milliseconds.")
    private int roundTripMillis = 40;

    @Option(names = "--up", description = "For how many milliseconds the link works, before each reset.")
    private int upMillis = 3_000;

    @Option(names = "--down", description = "For how many milliseconds it then refuses connections.")
    private int downMillis = 3_000;

    @Override
    protected void measure(Testbed testbed, BenchReport report)
            throws IOException, InterruptedException, GeneralSecurityException {
        report.put("writes", writes).put("large_bodies", largeBodies);
        for (Transfer transfer : transfers) {
            try (Testbed fresh = testbed.another()) {
                compare(transfer, fresh, report.section(Ndjson.word(transfer)));
            }
        }
    }

    private void compare(Transfer transfer, Testbed testbed, BenchReport report)
            throws IOException, InterruptedException {
        prepare(transfer, testbed);
        ReplicaProcess depot = testbed.depot(DepotHistory.DEPOT);
        String mode = transfer == Transfer.COMPACTED ? "auto" : "exact";
        Train flapping = testbed.train(depot, "--catch-up", mode);
        Train steady = testbed.train(depot, "--catch-up", mode);
        testbed.startAll();
        if (transfer == Transfer.UPLOAD) {
            for (Train train : List.of(flapping, steady)) {
                new BenchClients(testbed, train.api(), 1 + train.number(), 1).sendBacklog(writes);
                writeLargeBodies(train.api(), testbed.workload().seed() + train.number(), 1);
            }
        } else {
            int times = transfer == Transfer.COMPACTED ? REWRITES_WHEN_COMPACTED : 1;
            writeLargeBodies(depot.api(), testbed.workload().seed(), times);
        }

        flapping.link().flap(Duration.ofMillis(upMillis), Duration.ofMillis(downMillis));
        report.put("seconds", sync(flapping).seconds());
        long crossed = flapping.linkBytes();
        flapping.link().stopFlapping();
        Run baseline = sync(steady);
        report.put("steady_seconds", baseline.seconds());
        // After an upload the second train also fetches the first one's writes, which is no part of the comparison.
        long needed = transfer == Transfer.UPLOAD
                ? steady.link().bytes(Direction.OUT)
                : steady.linkBytes() - baseline.bytesBeforeSwitch();
        report.put("crossed_mb", crossed / 1e6).put("needed_mb", needed / 1e6);
        report.put("progress_share", (double) needed / crossed);

        JsonNode received = flapping.api().status().path("received");
        WrongResult.unless(
                received.path("snapshots").asInt() == (transfer == Transfer.SNAPSHOT ? 1 : 0)
                        && received.path("compacted").asInt() == (transfer == Transfer.COMPACTED ? 1 : 0),
                "%s was wanted, but the train received %s",
                transfer,
                received);
        AgreementCheck.check(testbed, report);
    }

    private void prepare(Transfer transfer, Testbed testbed) throws IOException, InterruptedException {
        try (DepotHistory past = new DepotHistory(testbed, WRITES_BEFORE + writes)) {
            past.logged(WRITES_BEFORE);
            past.leaveWith(CatchUpRun.names(2));
            switch (transfer) {
                case UPLOAD -> {}
                case DELTA, COMPACTED -> past.logged(writes);
                case SNAPSHOT -> past.truncated(Math.max(1, writes));
            }
        }
    }

    private void writeLargeBodies(Api api, long seed, int times) throws IOException, InterruptedException {
        var random = new SplittableRandom(seed);
        var batch = new StringBuilder();
        byte[] noise = new byte[BODY_NOISE_BYTES];
        for (int i = 1; i <= largeBodies * times; i++) {
            random.nextBytes(noise);
            batch.append("{\"op\":\"put\",\"collection\":\"photos\",\"id\":\"%d-%d\",\"body\":{\"jpeg\":\"%s\"}}\n"
                    .formatted(seed, i % largeBodies, Base64.getEncoder().encodeToString(noise)));
            if (i % BODIES_IN_A_BATCH == 0 || i == largeBodies * times) {
                int status = api.batch(batch.toString().getBytes(UTF_8), "").status();
                WrongResult.unless(status == 200, "a batch of large bodies got HTTP %d", status);
                batch.setLength(0);
            }
        }
    }

    private Run sync(Train train) throws IOException, InterruptedException {
        train.link().shape(new LinkShape(megabitsPerSecond, roundTripMillis));
        train.link().heal();
        Stopwatch watch = new Stopwatch();
        long bytesBeforeSwitch = 0;
        while (true) {
            JsonNode status = train.api().status();
            if (bytesBeforeSwitch == 0 && status.at("/links/0/method").asText().equals("compacted")) {
                bytesBeforeSwitch = train.linkBytes();
            }
            if (status.path("state").asText().equals("current")
                    && status.path("unsent_writes").asLong() == 0) {
                return new Run(watch.seconds(), bytesBeforeSwitch);
            }
            WrongResult.unless(watch.seconds() < GIVE_UP_SECONDS, "%s never caught up", status);
            Progress.update("%s: %,d bytes have crossed", status.path("name").asText(), train.linkBytes());
            Thread.sleep(50);
        }
    }
}
