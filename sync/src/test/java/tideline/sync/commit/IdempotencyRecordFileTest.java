package tideline.sync.commit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tideline.base.disk.DiskFullException;
import tideline.clock.Tag;
import tideline.testkit.MemoryDisk;
import tideline.testkit.PowerCut;

/** On a disk whose power cuts destroy the sectors that are being written. */
class IdempotencyRecordFileTest {
    private static final int SECTOR_BYTES = 256;

    private final Map<String, IdempotencyRecord> logged = new LinkedHashMap<>();

    /** Those of commits that found the disk full, until their ticks are given to other writes. */
    private final List<IdempotencyRecord> refused = new ArrayList<>();

    private final List<IdempotencyRecord> takenBack = new ArrayList<>();

    private MemoryDisk disk;
    private IdempotencyRecordFile file;
    private long clock;
    private long lastTick;

    @Test
    void noFaultCostsAnIdempotencyRecordWhoseWritesWereLoggedOrBringsBackOneWhoseTicksWereUsedAgain() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            begin();
            for (int step = 0; step < 60; step++) {
                switch (random.nextInt(8)) {
                    case 0, 1, 2 -> disk.failAfter(random.nextInt(24));
                    case 3 -> disk.failNextSync();
                    case 4 -> disk.capacity(disk.usedBytes() + random.nextInt(200));
                    default -> {}
                }
                try {
                    commit(random.nextInt(5), random.nextInt(5) > 0);
                } catch (PowerCut _) {
                    // Or only the process dies, and what it left unsynced is still in danger.
                    if (random.nextBoolean()) {
                        disk.crash(random);
                    }
                    restart();
                } catch (DiskFullException _) {
                    // The commit is refused.
                }
                disk.disarm();
                disk.capacity(Long.MAX_VALUE);
                requireTrue("seed " + seed + ", step " + step);
            }
        }
    }

    @Test
    void fewCommitsChangeTheSizeOfAFileThatTheySync() {
        begin();
        Set<List<Long>> sizes = new HashSet<>();
        for (int i = 0; i < 100; i++) {
            commit(1, true);
            sizes.add(Stream.of("receipts", "receipts-tail-0", "receipts-tail-1")
                    .map(disk::sizeOf)
                    .toList());
        }
        assertTrue(sizes.size() < 20, sizes::toString);
        requireTrue("");
    }

    @Test
    void aWriteThatFailsCostsNoEarlierIdempotencyRecord() {
        begin();
        commit(20, true);
        commit(1, true);
        disk.failNextWriteTo("receipts");
        commit(1, true);
        assertFalse(disk.awaitsFailingWrite());
        requireTrue("");
    }

    @Test
    void aSectorThatIsRefusedWhileItFillsCostsNoIdempotencyRecord() {
        begin();
        commit(1, true);
        disk.refuseReadsAt("receipts", 0);
        while (disk.sizeOf("receipts-mirror") < SECTOR_BYTES) {
            commit(1, true);
        }
        for (int i = 0; i < 40; i++) {
            commit(1, true);
        }
        restart();
        requireTrue("at the start");
        commit(1, true);
        requireTrue("in the new file");
    }

    @Test
    void aSectorThatStaysBadCostsNoIdempotencyRecordWhicheverFileHasIt() {
        forEachFileInUse(name -> disk.refuseReadsAt(name, 0));
    }

    @Test
    void norDoesAFlippedBit() {
        forEachFileInUse(name -> disk.flipBit(name, 0));
    }

    @Test
    void aIdempotencyRecordThatOnlyTheMirrorHasKeepsItsPlaceAlsoIfTheMirrorEndsWithIt() {
        begin();
        commit(1, true);
        long secondOffset = disk.sizeOf("receipts-mirror");
        commit(1, true);
        long thirdOffset = disk.sizeOf("receipts-mirror");
        for (int i = 0; i < 40; i++) {
            commit(1, true);
        }
        disk.flipBit("receipts", secondOffset);
        try (var mirror = disk.open("receipts-mirror")) {
            mirror.truncate(thirdOffset);
        }
        restart();
        requireInOrder("");
    }

    @Test
    void norDoesDamageToTheFilesOfABuildThatMadeNoMirrors() {
        for (String name : List.of("receipts", "receipts-older")) {
            fillOneFileAndBeginTheNext();
            disk.delete("receipts-mirror");
            disk.delete("receipts-mirror-older");
            restart();
            file.makeMissingMirrors();
            disk.flipBit(name, 0);
            restart();
            requireInOrder("with damage in " + name);
        }
    }

    @Test
    void norDoesABadSectorAmongRestoredIdempotencyRecords() {
        begin();
        logged.put("restored", idempotencyRecord("restored", 1));
        IdempotencyRecordFile.restore(disk, List.copyOf(logged.values()));
        disk.refuseReadsAt(disk.list().getFirst(), 0);
        requireTrue("");
    }

    @Test
    void aReadErrorThatPassesCostsNoIdempotencyRecord() {
        begin();
        commitManyAndRefuseTheFirst();
        restart();
        commit(1, true);
        disk.stopRefusingReads();
        requireTrue("at once");
        restart();
        commit(1, true);
        requireTrue("after a restart");
    }

    @Test
    void norDoesOneBesideAFailedWriteAndNoVoidIdempotencyRecordComesBack() {
        begin();
        commitManyAndRefuseTheFirst();
        commit(1, false);
        disk.failNextWriteTo("receipts");
        commit(1, true);
        disk.stopRefusingReads();
        requireTrue("");
    }

    @Test
    void filesThatWereSetAsideGoOnceAWholeFileHasFilled() {
        begin();
        commit(1, true);
        IdempotencyRecordFile.setAside(disk);
        restart();
        file.write(List.of(idempotencyRecord("long".repeat(200_000), 1)));
        file.keep();
        requireTrue("until the next commit");
        commit(1, true);
        assertEquals(2, file.readKept().size());
    }

    @Test
    void aIdempotencyRecordThatACrashMadeVoidDoesNotHideItsSuccessorInTheNextFile() {
        String fillsTheFile = "resent".repeat(140_000);
        begin();
        file.write(List.of(idempotencyRecord(fillsTheFile, 1)));
        restart();
        // This start cannot tell that the idempotency record is void, and so keeps it.
        file = new IdempotencyRecordFile(disk, _ -> true);
        IdempotencyRecord again = idempotencyRecord(fillsTheFile, 1);
        file.write(List.of(again));
        file.keep();
        logged.put(again.key(), again);

        assertTrue(disk.list().contains("receipts-older"));
        requireTrue("at once");
        restart();
        commit(1, true);
        requireTrue("after a restart");
    }

    private void forEachFileInUse(Consumer<String> damage) {
        fillOneFileAndBeginTheNext();
        for (String name : disk.list()) {
            fillOneFileAndBeginTheNext();
            damage.accept(name);
            restart();
            requireInOrder("at the start, with damage in " + name);
            commit(1, true);
            restart();
            requireInOrder("after a commit, with damage in " + name);
        }
    }

    private void fillOneFileAndBeginTheNext() {
        begin();
        commit(1, true);
        file.write(List.of(idempotencyRecord("long".repeat(200_000), 1)));
        file.keep();
        for (int i = 0; i < 40; i++) {
            commit(1, true);
        }
    }

    private void commitManyAndRefuseTheFirst() {
        for (int i = 0; i < 40; i++) {
            commit(1, true);
        }
        disk.refuseReadsAt("receipts", 0);
    }

    private void begin() {
        disk = new MemoryDisk();
        disk.sectorBytes(SECTOR_BYTES);
        logged.clear();
        takenBack.clear();
        restart();
    }

    private void restart() {
        file = new IdempotencyRecordFile(
                disk,
                tag -> logged.values().stream()
                        .anyMatch(
                                idempotencyRecord -> idempotencyRecord.lastTag().equals(tag)));
        clock++;
        lastTick = 0;
        refused.clear();
    }

    private IdempotencyRecord idempotencyRecord(String key, long tick) {
        return IdempotencyRecord.of(key, List.of(new Tag(clock, tick)));
    }

    private void commit(int keys, boolean logHasRoom) {
        List<IdempotencyRecord> idempotencyRecords = new ArrayList<>();
        for (int i = 1; i <= keys; i++) {
            idempotencyRecords.add(
                    idempotencyRecord("key " + (logged.size() + i) + " after " + refused.size(), lastTick + i));
        }
        refused.addAll(idempotencyRecords);
        file.write(idempotencyRecords);
        if (logHasRoom) {
            file.keep();
            lastTick += 5;
            idempotencyRecords.forEach(idempotencyRecord -> logged.put(idempotencyRecord.key(), idempotencyRecord));
            refused.removeAll(idempotencyRecords);
            takenBack.addAll(refused);
            refused.clear();
        }
    }

    /** A writer sends its keeper only the idempotency records that follow the keeper's last. */
    private void requireInOrder(String when) {
        requireTrue(when);
        List<IdempotencyRecord> found =
                file.readKept().stream().filter(logged::containsValue).toList();
        assertEquals(List.copyOf(logged.values()), found, when);
    }

    private void requireTrue(String when) {
        Map<String, IdempotencyRecord> found = new HashMap<>();
        IdempotencyRecordFile.read(disk, idempotencyRecord -> found.put(idempotencyRecord.key(), idempotencyRecord));
        logged.forEach((key, idempotencyRecord) -> assertEquals(idempotencyRecord, found.get(key), when));
        takenBack.forEach(
                idempotencyRecord -> assertNotEquals(idempotencyRecord, found.get(idempotencyRecord.key()), when));
    }
}
