package tideline.lab.extremes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import tideline.lab.fleet.LocalFleet;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.measure.Job;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.WrongResult;
import tideline.sync.model.Role;
import tideline.testkit.link.LinkProxy;

/** One seed: a depot and a train go through an outage, a catch-up, a crash and a snapshot, under loads and a crowd. */
final class Trial {
    /** RocksDB's cache and files, compiled code, threads and the collector's own tables. */
    private static final long NATIVE_ALLOWANCE_BYTES = 640 << 20;

    record Size(int heapMegabytes, int loadMegabytes, int clients, Path launcher) {}

    private enum Phase {
        OUTAGE,
        CATCH_UP,
        SNAPSHOT
    }

    private final Size size;
    private final SplittableRandom random;
    private final Consumer<String> progress;
    private final List<LoadWriter> writers = new ArrayList<>();
    private final LocalFleet fleet;
    private final LinkProxy link;
    private final ReplicaProcess train;
    private final ReplicaProcess depot;
    private final LongAdder answers = new LongAdder();
    private long peakResidentBytes;

    Trial(long seed, Size size, LocalFleet fleet, Consumer<String> progress) throws IOException {
        this.size = size;
        this.random = new SplittableRandom(seed);
        this.progress = progress;
        this.fleet = fleet;
        depot = fleet.add(spec("depot", Role.DEPOT));
        link = fleet.linkTo(depot.spec());
        train = fleet.add(spec("train", Role.TRAIN).withPeers(List.of(link.address())));
    }

    /** Returns a summary if all was well. */
    String run() throws IOException, InterruptedException {
        fleet.startAll();
        train.api().get("/v1/status?wait_for=current&timeout=60s").json();

        link.cut();
        link.reset();
        run(Phase.OUTAGE, List.of(depot, depot, depot, train));
        run(Phase.CATCH_UP, List.of(depot, train));

        crashBoth();
        awaitLogCut();
        noteMemory(train);
        train.kill();
        train.wipe();
        writers.forEach(writer -> writer.noteWiped(train.api()));
        link.cut();
        train.start();
        run(Phase.SNAPSHOT, List.of(depot, train));
        WrongResult.unless(train.api().status().at("/received/snapshots").asInt() > 0, "there was no snapshot");

        Parallel.forEach(fleet.replicas(), this::checkAll);
        WrongResult.unless(digest(depot).equals(digest(train)), "the digests differ");
        return "%d answers checked, %d MB resident at most".formatted(answers.sum(), peakResidentBytes >> 20);
    }

    /** The last words of each replica that is down. */
    List<String> deaths() throws IOException, InterruptedException {
        // Its clients notice before the process has ended.
        Thread.sleep(1_000);
        List<String> deaths = new ArrayList<>();
        for (ReplicaProcess replica : List.of(depot, train)) {
            if (!replica.isRunning()) {
                deaths.add("the " + replica.spec().name() + " is down: "
                        + Files.readAllLines(replica.spec().logFile()).getLast());
            }
        }
        return deaths;
    }

    private ReplicaSpec spec(String name, Role role) {
        return fleet.spec(name, role)
                .withLauncher(size.launcher())
                .withJavaOptions("-Xmx" + size.heapMegabytes() + "m");
    }

    /** Writes a new load to each of these replicas while a crowd reads, until both have all that can reach them. */
    private void run(Phase phase, List<ReplicaProcess> homes) throws IOException, InterruptedException {
        List<LoadWriter> writing = new ArrayList<>();
        for (ReplicaProcess home : homes) {
            Load load = Load.draw("load" + writers.size(), (long) size.loadMegabytes() << 20, random);
            progress.accept(phase + ", at the " + home.spec().name() + ": " + load);
            writers.add(new LoadWriter(load, home.api()));
            writing.add(writers.getLast());
        }
        var readers =
                new RandomReaders(List.of(depot.api(), train.api()), List.copyOf(writers), phase != Phase.SNAPSHOT);
        List<Job> tasks = new ArrayList<>();
        for (int i = 0; i < size.clients(); i++) {
            SplittableRandom its = random.split();
            tasks.add(() -> answers.add(readers.readUntilStopped(its)));
        }
        tasks.add(() -> {
            if (phase == Phase.OUTAGE) {
                Parallel.forEach(writing, LoadWriter::writeAll);
            } else {
                link.heal();
                Parallel.forEach(writing, LoadWriter::writeAll);
                awaitAllShown();
            }
            readers.stop();
        });
        Parallel.forEach(tasks, Job::run);
    }

    /** The depot comes back with next to no room for its log, so that an empty train will need a snapshot. */
    private void crashBoth() throws IOException, InterruptedException {
        noteMemory(depot);
        noteMemory(train);
        depot.kill();
        train.kill();
        depot.respecify(spec -> spec.withFlags("--log-max-size", "1K"));
        fleet.startAll();
    }

    private void awaitLogCut() throws IOException, InterruptedException {
        for (int polls = 0;
                depot.api().get("/v1/clocks").json().required("oldest").isEmpty();
                polls++) {
            WrongResult.unless(polls < 6_000, "the depot never cut its log");
            // Only a sealed segment is cut, and only a write seals one.
            depot.api().call("DELETE", "/v1/records/none/none", "");
            Thread.sleep(50);
        }
    }

    private void awaitAllShown() throws IOException, InterruptedException {
        for (LoadWriter writer : writers) {
            writer.awaitShownAt(depot.api());
            writer.awaitShownAt(train.api());
        }
    }

    private void checkAll(ReplicaProcess replica) throws IOException, InterruptedException {
        var reader = new CheckedReader(replica.api(), writers, UnaryOperator.identity());
        reader.export();
        for (LoadWriter writer : writers) {
            reader.query(writer);
        }
        noteMemory(replica);
    }

    private synchronized void noteMemory(ReplicaProcess replica) throws IOException {
        long bytes = replica.usage().peakResidentBytes();
        peakResidentBytes = Math.max(peakResidentBytes, bytes);
        WrongResult.unless(
                bytes <= ((long) size.heapMegabytes() << 20) + NATIVE_ALLOWANCE_BYTES,
                "the %s had %d MB resident",
                replica.spec().name(),
                bytes >> 20);
    }

    private static String digest(ReplicaProcess replica) throws IOException, InterruptedException {
        return replica.api().get("/v1/digest").json().required("digest").asText();
    }
}
