package tideline.store;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import tideline.record.Edit;
import tideline.record.Write;
import tideline.store.memtable.MemtableBudget;

/**
 * Trains that exchange writes with a depot and with one another, so that their maps are no prefix of its history, and
 * that take its prepared snapshots while it crashes and its files rot. They must always match the model. More runs:
 * {@code -Dtideline.preparedRuns=100}.
 */
class PreparedModelTest {
    private static final int RUNS = Integer.getInteger("tideline.preparedRuns", 1);

    private final Model model = new Model();

    @Property(tries = 2, shrinking = ShrinkingMode.OFF)
    void aTrainShowsWhatTheModelDoesAfterEveryPreparedSnapshot(@ForAll Random random) throws IOException {
        for (int run = 0; run < RUNS; run++) {
            new PreparedModelTest().run(random, UnaryOperator.identity(), 300, 12);
        }
    }

    @Property(tries = 1, shrinking = ShrinkingMode.OFF)
    void preparedSnapshotsMatchTheModelWhenRecordsAreLarge(@ForAll Random random) throws IOException {
        for (int run = 0; run < RUNS; run++) {
            new PreparedModelTest().run(random, edit -> RandomEdits.inflate(edit, random), 300 << 10, 4);
        }
    }

    private void run(Random random, UnaryOperator<Edit> shape, int pageBytes, int snapshots) throws IOException {
        Path folder = Files.createTempDirectory("prepared-model");
        List<TestReplica> trains = new ArrayList<>();
        try (TestDepot depot = new TestDepot(folder.resolve("depot"), pageBytes, 3 * pageBytes)) {
            depot.replica.startClock(random.nextLong());
            for (String name : List.of("ann", "bob", "ann")) {
                // The smaller heap has no room to merge a shard at once.
                long heapBytes = trains.isEmpty() ? 4_000 : 1 << 30;
                trains.add(new TestReplica(
                        name, folder.resolve("" + trains.size()), new MemtableBudget(1 << 30, heapBytes, pageBytes)));
                trains.getLast().startClock(random.nextLong());
            }
            for (int step = 0, installed = 0; installed < snapshots; step++) {
                assertTrue(step < 2_000, "too few snapshots were prepared");
                TestReplica train = trains.get(random.nextInt(trains.size()));
                if (random.nextInt(8) > 0) {
                    disturb(random, shape, depot, train, trains.get(random.nextInt(trains.size())));
                } else if (trySending(depot, train)) {
                    installed++;
                    StoreModelTest.check(model, train);
                }
            }
        } finally {
            trains.forEach(TestReplica::close);
            TestReplica.deleteTree(folder);
        }
    }

    private void disturb(
            Random random, UnaryOperator<Edit> shape, TestDepot depot, TestReplica train, TestReplica other) {
        int choice = random.nextInt(100);
        if (choice < 45) {
            StoreModelTest.write(random, shape, model, random.nextInt(3) == 0 ? depot.replica : train);
        } else if (choice < 65) {
            receiveSome(random, depot.replica, train);
        } else if (choice < 73) {
            receiveSome(random, train, random.nextBoolean() ? other : depot.replica);
        } else if (choice < 87) {
            depot.step();
        } else if (choice < 94) {
            depot.replica.store.flush();
        } else if (choice < 95) {
            depot.replica.installFrom(train, depot.replica.store.applied());
        } else if (choice < 98) {
            depot.crash(() -> {});
            depot.replica.startClock(random.nextLong());
        } else {
            spoilAFile(depot.replica.folder.resolve("prepared"), random);
        }
    }

    private static void receiveSome(Random random, TestReplica replica, TestReplica peer) {
        List<Write> missing = replica.missingFrom(peer);
        replica.receive(missing.subList(0, Math.min(missing.size(), random.nextInt(30))), peer.lineage);
    }

    private static boolean trySending(TestDepot depot, TestReplica train) {
        try {
            return depot.sendTo(train);
        } catch (UncheckedIOException damage) {
            return false;
        }
    }

    private static void spoilAFile(Path folder, Random random) {
        try (Stream<Path> paths = Files.exists(folder) ? Files.walk(folder) : Stream.empty()) {
            List<Path> files = paths.filter(
                            path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                    .sorted()
                    .toList();
            if (files.isEmpty()) {
                return;
            }
            Path file = files.get(random.nextInt(files.size()));
            byte[] bytes = Files.readAllBytes(file);
            bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            switch (random.nextInt(3)) {
                case 0 -> Files.delete(file);
                case 1 -> Files.write(file, bytes);
                default -> Files.write(file, new byte[random.nextInt(bytes.length)]);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
