package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.store.TestReplica.key;
import static tideline.store.TestReplica.put;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Blocks;
import tideline.record.range.RangeSet;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.SnapshotReader;
import tideline.store.api.SnapshotRequest;
import tideline.store.memtable.StoreView;
import tideline.store.row.RowKeys;

class SnapshotInstallTest {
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
        try (StoreView view = (StoreView) depot.store.view()) {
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
    void aLaterPieceLeavesOutTheLineageThatTheFirstHasBrought() {
        Lineage fleet = new Lineage();
        List<Write> firstWrites = new ArrayList<>();
        for (int clock = 1; clock <= 2_000; clock++) {
            fleet.add(new Clock(clock, "restarted", clock == 1 ? List.of() : List.of(new Tag(clock - 1, 1))));
            firstWrites.add(new Write(new Tag(clock, 1), clock, Op.PUT, Merge.LATEST, key("r"), List.of(), List.of()));
        }
        depot.receive(firstWrites, fleet);
        ClockMap firstPiece = depot.store.applied();
        depot.write(List.of(put("s", "n", "1")), 0);

        long sizeBytes = 0;
        try (SnapshotReader rest = depot.store.readSnapshot(
                new SnapshotRequest(ClockMap.EMPTY, RowKeys.of(key("s")), firstPiece, RangeSet.ALL))) {
            while (rest.nextChunk() instanceof SnapshotChunk chunk) {
                sizeBytes += chunk.bytes().length;
            }
        }
        assertTrue(sizeBytes < 1_000, sizeBytes + " bytes");
    }

    /** A forked writer's clocks must be walked one by one, which takes far longer than a local write. */
    @Test
    void anInstallOfALongLineageEndsAlthoughLocalWritesGoOn() {
        Lineage fleet = new Lineage();
        fleet.add(new Clock(-1, "restarted", List.of()));
        List<Write> firstWrites = new ArrayList<>();
        for (int clock = 1; clock <= 200_000; clock++) {
            fleet.add(new Clock(clock, "restarted", clock == 1 ? List.of() : List.of(new Tag(clock - 1, 1))));
            firstWrites.add(new Write(new Tag(clock, 1), clock, Op.PUT, Merge.LATEST, key("r"), List.of(), List.of()));
        }
        depot.receive(firstWrites, fleet);
        train.lineage.add(fleet.require(-1));
        train.receive(firstWrites.subList(0, 1), fleet);

        List<SnapshotChunk> chunks = depot.snapshot(ClockMap.EMPTY, new byte[0]);
        CompletableFuture<Void> install = CompletableFuture.runAsync(() -> {
            try (SnapshotInstaller installer = train.store.stageSnapshot()) {
                installer.begin(depot.store.applied());
                TestReplica.stage(chunks, installer);
                installer.install(depot.store.applied());
            }
        });
        int written = 0;
        for (; !install.isDone() && written < 150_000; written++) {
            train.write(List.of(put("own", "n", "" + written)), 0);
            LockSupport.parkNanos(100_000);
        }
        assertTrue(install.isDone());
        install.join();
        assertEquals(
                firstWrites.size() + written,
                new CausalContext(train.lineage, ClockMap.EMPTY).countMissing(train.store.applied()));
    }

    @Test
    void aSampleTellsTheSizeOfASnapshotThatIsTrimmedOrNot() {
        Random random = new Random(1);
        List<ClockMap> bases = new ArrayList<>();
        for (int third = 0; third < 3; third++) {
            bases.add(depot.store.applied());
            depot.write(
                    IntStream.range(0, 400)
                            .mapToObj(_ -> put("r" + random.nextLong(), "noise", noise(random)))
                            .toList(),
                    0);
            depot.store.flush();
        }
        for (ClockMap base : bases.subList(0, 2)) {
            long sizeBytes = depot.snapshot(base).stream()
                    .mapToLong(chunk -> chunk.length)
                    .sum();
            assertEquals(sizeBytes, depot.store.estimateSnapshot(base).sizeBytes(), 0.15 * sizeBytes);
        }
    }

    /** New ids often sort together, and so the files' ranges put all that is still in memory into one. */
    @Test
    void aSampleCountsRowsThatAreNotFlushedYetAndAllSortLast() {
        Random random = new Random(1);
        depot.write(
                IntStream.range(0, 400)
                        .mapToObj(i -> put("a" + i, "noise", noise(random)))
                        .toList(),
                0);
        depot.store.flush();
        ClockMap base = depot.store.applied();
        depot.write(
                IntStream.range(0, 40)
                        .mapToObj(i -> put("b" + i, "noise", noise(random)))
                        .toList(),
                0);
        long sizeBytes =
                depot.snapshot(base).stream().mapToLong(chunk -> chunk.length).sum();
        assertEquals(sizeBytes, depot.store.estimateSnapshot(base).sizeBytes(), 0.15 * sizeBytes);
    }

    @Test
    void aCutLosesLittleOfEvenASmallSnapshot() {
        writeAHundredRecordsOfNoise();
        IntSummaryStatistics sizes = depot.snapshot(ClockMap.EMPTY).stream()
                .mapToInt(chunk -> chunk.length)
                .summaryStatistics();
        assertTrue(sizes.getMax() < sizes.getSum() / 50, sizes::toString);
    }

    @Test
    void aTrainThatNeverStaysForAWholePageKeepsMostOfWhatItGets() {
        writeAHundredRecordsOfNoise();
        long wholeBytes = depot.snapshot(ClockMap.EMPTY).stream()
                .mapToLong(chunk -> chunk.length)
                .sum();
        byte[] reached = {};
        try (SnapshotInstaller installer = train.store.stageSnapshot()) {
            boolean isCut = true;
            for (int stays = 1; isCut; stays++) {
                assertTrue(stays <= 6, "each stay carries a fifth");
                installer.begin(depot.store.applied());
                Iterator<SnapshotChunk> chunks =
                        depot.snapshot(ClockMap.EMPTY, reached).iterator();
                for (long left = wholeBytes / 5; left > 0 && chunks.hasNext(); ) {
                    SnapshotChunk chunk = chunks.next();
                    TestReplica.stage(List.of(chunk), installer);
                    left -= chunk.bytes().length;
                    reached = Objects.requireNonNullElse(chunk.completeBefore(), reached);
                }
                isCut = chunks.hasNext();
            }
            installer.install(depot.store.applied());
        }
        assertTrue(TestReplica.export(depot.store).equals(TestReplica.export(train.store)));
    }

    @Test
    void writesMadeWhileASnapshotArrivesSurviveItsInstall() {
        depot.write(List.of(put("shared", "n", "1")), 0);
        try (SnapshotInstaller installer = train.store.stageSnapshot()) {
            installer.begin(depot.store.applied());
            for (byte[] chunk : depot.snapshot(ClockMap.EMPTY)) {
                installer.add(chunk);
                train.write(List.of(put("shared", "own", "2")), 0);
            }
            installer.install(depot.store.applied());
        }
        depot.receive(depot.missingFrom(train), train.lineage);
        assertEquals(2, TestReplica.export(train.store).getFirst().body().size());
        assertEquals(TestReplica.export(depot.store), TestReplica.export(train.store));
        assertEquals(depot.store.applied(), train.store.applied());
    }

    @Test
    void snapshotsOfTwoInstantsAndTheWritesBetweenThemAddUpToTheLaterOne(@TempDir Path folder) {
        try (TestReplica source = new TestReplica("source", folder, TestReplica.SMALL_PAGES);
                SnapshotInstaller installer = train.store.stageSnapshot()) {
            source.write(edits("1"), 0);
            installer.begin(source.store.applied());
            List<SnapshotChunk> whole = source.snapshot(ClockMap.EMPTY, new byte[0]);
            List<SnapshotChunk> half = whole.subList(0, whole.size() / 2);
            TestReplica.stage(half, installer);

            List<Write> between = source.write(edits("2").subList(10, 30), 0);
            installer.begin(source.store.applied());
            List<SnapshotChunk> rest =
                    source.snapshot(ClockMap.EMPTY, half.getLast().completeBefore());
            rest.forEach(chunk -> installer.add(chunk.bytes()));
            installer.addWrites(Blocks.encode(between, source.lineage));
            installer.install(source.store.applied());

            assertTrue(rest.size() < whole.size());
            assertEquals(TestReplica.export(source.store), TestReplica.export(train.store));
        }
    }

    @Test
    void stagedFilesOutliveARestartUntilTheyAreDiscarded() throws IOException {
        depot.write(edits("1"), 0);
        List<byte[]> chunks = depot.snapshot(ClockMap.EMPTY);
        stage(chunks).close();
        Map<Path, Object> staged = stagedFiles();
        train.crash();
        stage(chunks).close();

        assertEquals(1, staged.size());
        assertEquals(staged, stagedFiles());
        train.store.stageSnapshot().discard();
        assertEquals(Map.of(), stagedFiles());

        stage(chunks).close();
        try (SnapshotInstaller installer = stage(chunks)) {
            installer.install(depot.store.applied());
        }
        assertEquals(TestReplica.export(depot.store), TestReplica.export(train.store));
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

    private void writeAHundredRecordsOfNoise() {
        Random random = new Random();
        depot.write(
                IntStream.range(0, 100)
                        .mapToObj(i -> put("r" + i, "noise", noise(random)))
                        .toList(),
                0);
    }

    private SnapshotInstaller stage(List<byte[]> chunks) {
        SnapshotInstaller installer = train.store.stageSnapshot();
        installer.begin(depot.store.applied());
        chunks.forEach(installer::add);
        return installer;
    }

    /** With their inodes, which would change if they were written again. */
    private Map<Path, Object> stagedFiles() throws IOException {
        Map<Path, Object> inodes = new HashMap<>();
        try (Stream<Path> files = Files.list(train.folder.resolve("incoming"))) {
            for (Path file : files.toList()) {
                inodes.put(file, Files.getAttribute(file, "unix:ino"));
            }
        }
        return inodes;
    }

    private static List<Edit> edits(String value) {
        return IntStream.range(10, 50).mapToObj(i -> put("r" + i, "n", value)).toList();
    }

    private void assertRefused(Consumer<List<byte[]>> spoil) {
        List<byte[]> chunks = new ArrayList<>(depot.snapshot(ClockMap.EMPTY));
        spoil.accept(chunks);
        try (SnapshotInstaller installer = train.store.stageSnapshot()) {
            installer.begin(depot.store.applied());
            assertThrows(MalformedException.class, () -> {
                chunks.forEach(installer::add);
                installer.install(depot.store.applied());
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
