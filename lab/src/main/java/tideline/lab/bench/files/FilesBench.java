package tideline.lab.bench.files;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.BenchClients;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.LagProbe;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Job;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.testkit.link.Direction;
import tideline.testkit.link.LinkShape;

@Command(name = "files", description = "Times files on narrow links, and what they cost the records beside them.")
public final class FilesBench extends Benchmark {
    private static final int CUTS = 5;
    private static final int CLIENTS = 8;

    @Option(names = "--megabytes", description = "The size of the file that crosses the narrow links.")
    private int megabytes = 200;

    @Option(names = "--mbit", description = "The rate of each train's link, whose round trip is 60 ms.")
    private double megabits = 20;

    @Option(names = "--small-files", description = "How many files of 100 kB cross uncapped links.")
    private int smallFiles = 2000;

    @Option(names = "--backlog", description = "The writes in a catch-up, which is timed alone and beside a file.")
    private int backlogWrites = 3_000_000;

    private SplittableRandom random = new SplittableRandom(0);

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        random = new SplittableRandom(testbed.workload().seed());
        ReplicaProcess depot = testbed.depot("depot-1");
        testbed.depot("depot-2", "--peer", ReplicaSpec.text(depot.spec().link()));
        Train author = testbed.train(depot, "--catch-up", "exact");
        Train reader = testbed.train(depot, "--catch-up", "exact");
        List<Train> trains = List.of(author, reader);
        trains.forEach(train -> train.link().heal());
        testbed.startAll();
        Parallel.forEach(testbed.replicas(), replica -> AgreementCheck.awaitReadable(replica.api(), "current"));

        sendSmallFiles(author, reader, report.section("small_files"));
        trains.forEach(train -> train.link().shape(new LinkShape(megabits, 60)));
        var file = new RandomFile(random.nextLong(), megabytes * 1_000_000L);
        timeTransfer(author, reader, report.section("upload"), () -> {
            file.uploadTo(author.api());
            awaitSent(author.api());
        });
        timeTransfer(author, reader, report.section("download"), () -> file.checkAt(reader.api(), "current"));
        sendAmidCuts(author, report);
        catchUp(testbed, depot, reader, report.section("catch_up"));
        report.put("depot_peak_resident_bytes", depot.usage().peakResidentBytes());
    }

    private void sendSmallFiles(Train author, Train reader, BenchReport report)
            throws IOException, InterruptedException {
        Progress.say("small files");
        List<List<RandomFile>> shares = Stream.generate(() -> random.longs(smallFiles / CLIENTS)
                        .mapToObj(seed -> new RandomFile(seed, 100_000))
                        .toList())
                .limit(CLIENTS)
                .toList();
        var watch = new Stopwatch();
        Parallel.forEach(shares, share -> {
            for (RandomFile file : share) {
                file.uploadTo(author.api());
            }
        });
        report.put("uploaded_per_second", smallFiles / watch.seconds());
        awaitSent(author.api());
        report.put("on_two_depots_per_second", smallFiles / watch.seconds());
        for (String figure : List.of("fetched_per_second", "read_from_cache_per_second")) {
            watch = new Stopwatch();
            Parallel.forEach(shares, share -> {
                for (RandomFile file : share) {
                    file.checkAt(reader.api(), "current");
                }
            });
            report.put(figure, smallFiles / watch.seconds());
        }
    }

    private void timeTransfer(Train author, Train reader, BenchReport report, Job transfer)
            throws IOException, InterruptedException {
        Progress.say("a large file");
        try (FixedRateCalls probe = LagProbe.start(author.api(), reader.api())) {
            var watch = new Stopwatch();
            transfer.run();
            report.put("seconds", watch.seconds()).put("times_its_bytes", watch.seconds() / (megabytes * 8 / megabits));
            probe.latencies().reportWithMedianTo(report, "write_lag");
        }
    }

    private void sendAmidCuts(Train author, BenchReport report) throws IOException, InterruptedException {
        Progress.say("cuts");
        var file = new RandomFile(random.nextLong(), megabytes * 200_000L);
        long before = author.link().bytes(Direction.OUT);
        file.uploadTo(author.api());
        for (int cut = 0; cut < CUTS; cut++) {
            author.link().breakAfter(Direction.OUT, file.sizeBytes() / (CUTS + 2));
            while (!author.link().hasBroken(Direction.OUT)) {
                Thread.sleep(10);
            }
        }
        awaitSent(author.api());
        report.put("extra_bytes_per_cut", (author.link().bytes(Direction.OUT) - before - file.sizeBytes()) / CUTS);
    }

    private void catchUp(Testbed testbed, ReplicaProcess depot, Train train, BenchReport report)
            throws IOException, InterruptedException {
        var file = new RandomFile(random.nextLong(), megabytes * 250_000L);
        String tag = file.uploadTo(depot.api());
        AgreementCheck.awaitReadable(train.api(), tag);
        var clients = new BenchClients(testbed, depot.api(), 1, 100);
        for (boolean hasFile : new boolean[] {false, true}) {
            Progress.say("a catch-up");
            train.link().setRefusing(true);
            clients.sendBacklog(backlogWrites);
            String last = clients.send(clients.next(1));
            Future<?> reading = Parallel.startJob(hasFile ? () -> file.checkAt(train.api(), tag) : () -> {});
            long before = train.link().bytes(Direction.BACK);
            train.link().setRefusing(false);
            while (train.link().bytes(Direction.BACK) == before) {
                Thread.sleep(2);
            }
            var watch = new Stopwatch();
            AgreementCheck.awaitReadable(train.api(), last);
            report.put(hasFile ? "seconds_beside_a_file" : "seconds_alone", watch.seconds());
            Parallel.await(reading);
        }
    }

    private static void awaitSent(Api author) throws IOException, InterruptedException {
        while (author.status().path("unsent_files").asLong() > 0) {
            Thread.sleep(20);
        }
    }
}
