package tideline.lab.extremes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import tideline.lab.fleet.LinkProxy;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.measure.WrongResult;
import tideline.sync.model.Role;

/** One seed: a depot and a train go through an outage, a catch-up, a crash and a snapshot, under loads and a crowd. */
final class Trial implements AutoCloseable {
    /** RocksDB's cache and files, compiled code, threads and the collector's own tables. */
    private static final long NATIVE_ALLOWANCE_BYTES = 640 << 20;

    record Size(int heapMegabytes, int loadMegabytes, int clients, Path launcher) {}

    private enum Phase {
        OUTAGE,
        CATCH_UP,
        SNAPSHOT
    }

    private interface Work {
        void run() throws IOException, InterruptedException;
    }

    private final Size size;
    private final SplittableRandom random;
    private final Consumer<String> progress;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<LoadWriter> writers = new ArrayList<>();
    private final LinkProxy link;
    private final ReplicaProcess train;
    private ReplicaProcess depot;
    private long answers;
    private long peakResidentBytes;

    Trial(long seed, Size size, Path folder, Consumer<String> progress) throws IOException {
        this.size = size;
        this.random = new SplittableRandom(seed);
        this.progress = progress;
        depot = new ReplicaProcess(spec("depot", Role.DEPOT, folder));
        link = LinkProxy.to(depot.spec().link());
        train = new ReplicaProcess(spec("train", Role.TRAIN, folder).withPeers(List.of(link.address())));
    }

    /** Returns a summary if all was well. */
    String run() throws IOException, InterruptedException, ExecutionException {
        together(List.of(depot::start, train::start));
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

        together(List.of(() -> checkAll(depot), () -> checkAll(train)));
        WrongResult.unless(digest(depot).equals(digest(train)), "the digests differ");
        return "%d answers checked, %d MB resident at most".formatted(answers, peakResidentBytes >> 20);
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

    @Override
    public void close() throws IOException {
        threads.shutdownNow();
        train.close();
        depot.close();
        link.close();
    }

    private ReplicaSpec spec(String name, Role role, Path folder) {
        return ReplicaSpec.loopback(name, role, folder.resolve(name))
                .withLauncher(size.launcher())
                .withJavaOptions("-Xmx" + size.heapMegabytes() + "m");
    }

    /** Writes a new load to each of these replicas while a crowd reads, until both have all that can reach them. */
    private void run(Phase phase, List<ReplicaProcess> homes) throws InterruptedException, ExecutionException {
        List<Work> writing = new ArrayList<>();
        for (ReplicaProcess home : homes) {
            Load load = Load.draw("load" + writers.size(), (long) size.loadMegabytes() << 20, random);
            progress.accept(phase + ", at the " + home.spec().name() + ": " + load);
            writers.add(new LoadWriter(load, home.api()));
            writing.add(writers.getLast()::writeAll);
        }
        var readers =
                new RandomReaders(List.of(depot.api(), train.api()), List.copyOf(writers), phase != Phase.SNAPSHOT);
        List<Callable<Integer>> tasks = new ArrayList<>();
        for (int i = 0; i < size.clients(); i++) {
            tasks.add(readers.client(random.split()));
        }
        tasks.add(() -> {
            if (phase == Phase.OUTAGE) {
                together(writing);
            } else {
                link.heal();
                together(writing);
                awaitAllShown();
            }
            readers.stop();
            return 0;
        });
        answers += awaitAll(tasks);
    }

    /** The depot comes back with next to no room for its log, so that an empty train will need a snapshot. */
    private void crashBoth() throws IOException, InterruptedException, ExecutionException {
        noteMemory(depot);
        noteMemory(train);
        depot.kill();
        train.kill();
        depot = new ReplicaProcess(depot.spec().withFlags("--log-max-size", "1K"));
        together(List.of(depot::start, train::start));
    }

    private void awaitLogCut() throws IOException, InterruptedException {
        for (int polls = 0;
                depot.api().get("/v1/clocks").json().required("oldest").isEmpty();
                polls++) {
            WrongResult.unless(polls < 6_000, "the depot never cut its log");
            // Only a sealed segment is cut, and only a write seals one.
            depot.api().send("DELETE", "/v1/records/none/none", new byte[0]).json();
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

    private void together(List<Work> jobs) throws InterruptedException, ExecutionException {
        awaitAll(jobs.stream()
                .<Callable<Integer>>map(job -> () -> {
                    job.run();
                    return 0;
                })
                .toList());
    }

    /** Returns the sum of the results, or fails as soon as any task has. */
    private int awaitAll(List<Callable<Integer>> tasks) throws InterruptedException, ExecutionException {
        CompletionService<Integer> running = new ExecutorCompletionService<>(threads);
        tasks.forEach(running::submit);
        int sum = 0;
        for (int i = 0; i < tasks.size(); i++) {
            sum += running.take().get();
        }
        return sum;
    }
}
