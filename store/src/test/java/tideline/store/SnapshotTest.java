package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.store.TestReplica.put;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.ClockMap;
import tideline.clock.MalformedException;

class SnapshotTest {
    private TestReplica depot;
    private TestReplica train;

    @BeforeEach
    void open(@TempDir Path root) {
        depot = new TestReplica("depot", root.resolve("depot"), TestReplica.ORDINARY);
        train = new TestReplica("train", root.resolve("train"), TestReplica.ORDINARY);
    }

    @AfterEach
    void close() {
        depot.close();
        train.close();
    }

    @Test
    void aLargeStoreIsReadInSeveralRangesAndATrimmedSnapshotHoldsOnlyWhatIsNew() {
        Random random = new Random();
        for (int flush = 0; flush < 4; flush++) {
            int first = flush;
            depot.write(
                    IntStream.range(0, 400)
                            .mapToObj(i -> put("r" + (4 * i + first), "noise", noise(random)))
                            .toList(),
                    0);
            depot.store.flush();
        }
        try (ContentsView view = (ContentsView) depot.store.view()) {
            assertTrue(view.ranges().size() > 1);
        }
        train.installFrom(depot, ClockMap.EMPTY);
        assertTrue(TestReplica.export(depot.store).equals(TestReplica.export(train.store)));

        depot.write(List.of(put("r7", "small", "1")), 0);
        assertTrue(depot.snapshot(train.store.applied()).stream()
                        .mapToInt(chunk -> chunk.length)
                        .sum()
                < 1_000);
        train.installFrom(depot, train.store.applied());
        assertTrue(TestReplica.export(depot.store).equals(TestReplica.export(train.store)));
    }

    @Test
    void aCutLosesLittleOfEvenASmallSnapshot() {
        Random random = new Random();
        depot.write(
                IntStream.range(0, 100)
                        .mapToObj(i -> put("r" + i, "noise", noise(random)))
                        .toList(),
                0);
        IntSummaryStatistics sizes = depot.snapshot(ClockMap.EMPTY).stream()
                .mapToInt(chunk -> chunk.length)
                .summaryStatistics();
        assertTrue(sizes.getMax() < sizes.getSum() / 50, sizes::toString);
    }

    @Test
    void writesMadeWhileASnapshotArrivesSurviveItsInstall() {
        depot.write(List.of(put("shared", "n", "1")), 0);
        try (SnapshotInstaller installer = train.store.installSnapshot(depot.store.applied())) {
            for (byte[] chunk : depot.snapshot(ClockMap.EMPTY)) {
                installer.add(chunk);
                train.write(List.of(put("shared", "own", "2")), 0);
            }
            installer.install();
        }
        depot.receive(depot.missingFrom(train), train.lineage);
        assertEquals(2, TestReplica.export(train.store).getFirst().body().size());
        assertEquals(TestReplica.export(depot.store), TestReplica.export(train.store));
        assertEquals(depot.store.applied(), train.store.applied());
    }

    @Test
    void chunksThatAreLostRepeatedDamagedOrMixedUpChangeNothing() {
        depot.write(List.of(put("r", "n", "1")), 0);
        List<byte[]> another = depot.snapshot(ClockMap.EMPTY);
        for (int i = 0; i < another.size(); i++) {
            int at = i;
            assertRefused(chunks -> chunks.remove(at));
            assertRefused(chunks -> chunks.add(at, chunks.get(at)));
            assertRefused(chunks -> chunks.get(at)[chunks.get(at).length / 2] ^= 1);
            assertRefused(chunks -> chunks.set(at, another.get(at)));
        }
    }

    private void assertRefused(Consumer<List<byte[]>> spoil) {
        List<byte[]> chunks = new ArrayList<>(depot.snapshot(ClockMap.EMPTY));
        spoil.accept(chunks);
        try (SnapshotInstaller installer = train.store.installSnapshot(depot.store.applied())) {
            assertThrows(MalformedException.class, () -> {
                chunks.forEach(installer::add);
                installer.install();
            });
        }
        assertEquals(ClockMap.EMPTY, train.store.applied());
        assertEquals(List.of(), TestReplica.export(train.store));
    }

    /** About 25 KB that will not compress on disk. */
    private static String noise(Random random) {
        return random.longs(2_000)
                .mapToObj(n -> Long.toUnsignedString(n, 36))
                .collect(Collectors.joining("", "\"", "\""));
    }
}
