package tideline.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.run.RunShelf;
import tideline.log.run.SliceRead;
import tideline.log.run.SliceReader;
import tideline.record.Write;
import tideline.record.block.Dictionary;
import tideline.record.range.RangeSet;
import tideline.record.run.Run;
import tideline.testkit.MemoryDisk;

class SlicesTest {
    private static final RangeSet SCOPE = RangeSet.parse(List.of("assets/A20..A39", "assets/A7", "defects"));
    private static final long RETENTION_MILLIS = 1_000;

    private final MemoryDisk disk = new MemoryDisk();
    private LoggedWrites made = new LoggedWrites(1, 6);
    private Log log = open(disk, 4_000);
    private RunShelf shelf = new RunShelf(log, made.lineage);

    @Test
    void aReceiverGetsExactlyTheWritesOfItsScopeWhateverHappensToTheRuns() {
        for (long seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            var own = new MemoryDisk();
            made = new LoggedWrites(seed, 6);
            log = open(own, 4_000);
            shelf = new RunShelf(log, made.lineage, 2_000L + random.nextInt(1 << random.nextInt(14, 21)));
            append(1 + random.nextInt(2_000));
            var receiver = new Receiver(random.nextInt(made.writes.size()), random.nextBoolean());
            int limit = 0;
            for (int step = 0; step < 100; step++) {
                switch (random.nextInt(8)) {
                    case 0, 1 -> append(1 + random.nextInt(300));
                    case 2 ->
                        IntStream.range(0, random.nextInt(20)).forEach(_ -> shelf.maintain(random.nextInt(100) == 0));
                    case 3 -> shelf.sortLive(log.extent(), 1_000);
                    case 4 -> log.repack(1_000);
                    case 5 ->
                        runFiles(own).stream()
                                .skip(random.nextInt(30))
                                .findFirst()
                                .ifPresent(name -> own.flipBit(name, random.nextLong(own.sizeOf(name))));
                    case 6 ->
                        limit = random.nextBoolean()
                                ? made.writes.size()
                                : random.nextInt(limit, made.writes.size() + 1);
                    default -> receiver.take(limit);
                }
            }
            receiver.requireAll();
        }
    }

    @Test
    void aCatchUpFromRunsReadsLittleMoreThanItsScope() {
        log = open(new MemoryDisk(), 1 << 20);
        shelf = new RunShelf(log, made.lineage);
        IntStream.range(0, 10).forEach(_ -> log.append(made.next(10_000), 0));
        sealAll();
        var narrow = shelf.reader(RangeSet.parse(List.of("assets/A20..A24")), ClockMap.EMPTY, true);
        var folder = (MemoryDisk) log.disk();
        long before = folder.bytesRead();

        long writes = 0;
        while (narrow.next(log.extent().end(), log.extent().newest()) instanceof SliceRead.Found found) {
            writes += found.slice().head().writeCount();
        }

        assertEquals(
                made.writes.stream()
                        .filter(write -> write.key().id().matches("A2[0-4].*"))
                        .count(),
                writes);
        assertEquals(0, shelf.unsealedWrites());
        assertTrue(folder.bytesRead() - before < log.extent().sizeBytes() / 4);
    }

    @Test
    void aCoverThatLacksAnInstalledSnapshotIsRefused() {
        append(1_000);
        sealAll();
        var receiver = new Receiver(0, true);
        made.next(10);
        log.raise(made.mapAt(1_010));
        append(10);

        assertEquals(
                new SliceRead.Failed(new LogRead.Gone()),
                receiver.take(log.extent().end()));
    }

    @Test
    void runsAreMadeOnlyWhenWantedAndGoWithTheirSegments() {
        append(6_000);
        assertFalse(shelf.maintain(false));
        sealAll();
        assertTrue(runFiles(disk).containsAll(List.of("1-1.run", "7-1.run", "6-6.run")));

        shelf = new RunShelf(log, made.lineage);
        log.truncate(10 * RETENTION_MILLIS, LoggedWrites.KEEP_NOTHING);
        shelf.maintain(false);

        assertEquals(List.of(), runFiles(disk));
    }

    @Test
    void runsLeaveHalfOfTheRoomFreeAndTheNewestStay() {
        append(10_000);
        log.maintain(RETENTION_MILLIS);
        disk.capacity(disk.usedBytes() + 30_000);
        sealAll();

        assertTrue(disk.usableBytes() >= 15_000);
        assertTrue(runFiles(disk).contains(log.sealedSegments().getLast().number() + "-1.run"));
        new Receiver(0, true).requireAll();
    }

    @Test
    void runsThatAPowerCutToreAreMadeAgain() {
        append(5_000);
        sealAll();
        disk.syncFolder();
        disk.crash(new Random(1));
        log = open(disk, 4_000);
        shelf = new RunShelf(log, made.lineage);
        shelf.maintain(false);

        new Receiver(0, true).requireAll();
        assertTrue(shelf.unsealedWrites() > 0);
        sealAll();
        new Receiver(0, true).requireAll();
        assertEquals(0, shelf.unsealedWrites());
    }

    private Log open(MemoryDisk folder, int segmentBytes) {
        return Log.open(folder, made.lineage, new LogLimits(RETENTION_MILLIS, Long.MAX_VALUE, segmentBytes));
    }

    private void append(int writes) {
        for (int left = writes; left > 0; left -= 50) {
            log.append(made.next(Math.min(left, 50)), 0);
        }
    }

    private void sealAll() {
        log.maintain(RETENTION_MILLIS);
        shelf.want();
        for (boolean more = true; more; ) {
            more = shelf.maintain(false);
        }
    }

    private static List<String> runFiles(MemoryDisk folder) {
        return folder.list().stream().filter(name -> name.endsWith(".run")).toList();
    }

    private final class Receiver {
        final SliceReader reader;
        final CausalContext cover;
        private final int from;
        private final boolean sharesDictionary;
        private final List<Write> received = new ArrayList<>();

        Receiver(int from, boolean sharesDictionary) {
            this.from = from;
            this.sharesDictionary = sharesDictionary;
            reader = shelf.reader(SCOPE, made.mapAt(from), sharesDictionary);
            cover = made.heldAt(from);
        }

        SliceRead take(long limit) {
            SliceRead read = reader.next(limit, made.mapAt(limit));
            if (read instanceof SliceRead.Found(Run slice)) {
                assertTrue(cover.covers(slice.stretch().start()));
                assertTrue(made.heldAt(limit).covers(slice.stretch().ranges().after(cover)));
                assertTrue(sharesDictionary || slice.dictionary().hash().equals(Dictionary.EMPTY.hash()));
                IntStream.range(0, slice.head().sections().size())
                        .forEach(i -> slice.rows(i).forEach(row -> received.add(row.write())));
                cover.add(slice.stretch().ranges());
                assertTrue(cover.covers(made.mapAt(reader.position())));
            }
            return read;
        }

        void takeAll(long limit) {
            for (SliceRead read = take(limit); !read.equals(new SliceRead.Nothing(false)); read = take(limit)) {
                assertFalse(read instanceof SliceRead.Failed);
            }
        }

        void requireAll() {
            takeAll(log.extent().end());
            Comparator<Write> byTag = Comparator.comparing(Write::tag);

            assertEquals(log.extent().end(), reader.position());
            assertTrue(cover.covers(log.extent().newest()));
            assertEquals(
                    made.writes.stream()
                            .skip(from)
                            .filter(write -> SCOPE.contains(write.key()))
                            .sorted(byTag)
                            .toList(),
                    received.stream().sorted(byTag).toList());
        }
    }
}
