package tideline.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.block.Block;
import tideline.testkit.MemoryDisk;

/** Thirty commits of one write each, all in one segment. */
class SalvagedLogTest {
    private static final LogLimits LIMITS = new LogLimits(100_000, Long.MAX_VALUE, 1 << 20);
    private static final String SEGMENT = "000000000001.log";

    private final MemoryDisk disk = new MemoryDisk();
    private final LoggedWrites history = new LoggedWrites(8, 4);
    private final Log log = Log.open(disk, new Lineage(), LIMITS);
    private final List<Long> offsets = new ArrayList<>();

    @BeforeEach
    void write() {
        for (int i = 0; i < 30; i++) {
            offsets.add(log.extent().sizeBytes());
            log.append(history.next(1), 0);
        }
    }

    @Test
    void whatFollowsAGapWaitsForAPeerToFillIt() {
        disk.open(SEGMENT).write(offsets.get(10), new byte[40]);
        SalvagedLog salvage = new SalvagedLog(disk);

        assertEquals(history.tags(4, 10), tagsOf(salvage.next(history.heldAt(4))));
        assertEquals(List.of(), salvage.next(history.heldAt(10)));
        assertEquals(history.tags(12, 30), tagsOf(salvage.next(history.heldAt(12))));
        assertFalse(salvage.isSpent());

        assertEquals(List.of(), salvage.next(history.heldAt(30)));
        assertTrue(salvage.isHeld(history.heldAt(30)));
        salvage.deleteIfHeld(history.heldAt(30));
        assertTrue(salvage.isSpent());
        assertFalse(Log.exists(disk));
    }

    @Test
    void readingWhatAnotherMapLacksNeitherMovesTheRefillNorDependsOnIt() {
        SalvagedLog salvage = new SalvagedLog(disk);

        assertEquals(List.of(), salvage.unplaced(history.heldAt(30)).toList());
        assertEquals(history.tags(4, 30), tagsOf(salvage.next(history.heldAt(4))));

        assertEquals(List.of(), salvage.next(history.heldAt(30)));
        assertEquals(
                history.tags(4, 30), tagsOf(salvage.unplaced(history.heldAt(4)).toList()));
    }

    @Test
    void nothingIsDeletedBeforeItIsHeldAgain() {
        log.raise(history.mapAt(30));
        log.append(history.next(1), 0);
        SalvagedLog salvage = new SalvagedLog(disk);

        assertEquals(List.of(), salvage.next(history.heldAt(31)));
        salvage.deleteIfHeld(history.heldAt(29));
        assertTrue(disk.list().contains(SEGMENT));
        salvage.deleteIfHeld(history.heldAt(30));
        assertFalse(disk.list().contains(SEGMENT));
        assertFalse(salvage.isSpent());
    }

    @Test
    void whatFollowsAGapInTheNewestSegmentWaitsForAWriteThatNothingThereNames() {
        long offset = log.extent().sizeBytes();
        log.append(history.nextBy(0), 0);
        log.append(history.next(1), 0);
        disk.open(SEGMENT).write(offset, new byte[16]);
        SalvagedLog salvage = new SalvagedLog(disk);

        assertEquals(List.of(), salvage.next(history.heldAt(30)));
        assertTrue(salvage.hasUnplaced(history.heldAt(30)));
        assertEquals(history.tags(31, 32), tagsOf(salvage.next(history.heldAt(31))));
    }

    @Test
    void aGapOfWhichNothingIsKnownIsNeverPassedOrForgotten() {
        disk.open(SEGMENT).write(offsets.get(10), new byte[40]);
        disk.delete(OpenSpans.NAME);
        SalvagedLog salvage = new SalvagedLog(disk);

        assertEquals(List.of(), salvage.next(history.heldAt(12)));
        salvage.deleteIfHeld(history.heldAt(30));
        assertFalse(salvage.isHeld(history.heldAt(30)));
        assertTrue(disk.list().contains(SEGMENT));
    }

    @Test
    void aLostEndIsAwaited() {
        disk.open(SEGMENT).truncate(offsets.get(20));
        SalvagedLog salvage = new SalvagedLog(disk);

        assertEquals(history.tags(0, 20), tagsOf(salvage.next(history.heldAt(0))));
        assertFalse(salvage.hasUnplaced(history.heldAt(20)));
        assertFalse(salvage.isHeld(history.heldAt(29)));
        assertTrue(salvage.isHeld(history.heldAt(30)));
    }

    @Test
    void eachIntactBlockNeedsAllThatWasLoggedBeforeItGapsIncluded() {
        disk.open(SEGMENT).write(offsets.get(10), new byte[40]);
        List<Tag> given = new ArrayList<>();

        new SalvagedLog(disk).forEachUnplaced(history.lineage, history.heldAt(4), (needs, block) -> {
            Tag tag = block.writes().getFirst().tag();
            int position = history.tags(0, 30).indexOf(tag);
            assertTrue(new CausalContext(history.lineage, needs).covers(history.mapAt(position)));
            given.add(tag);
        });

        assertEquals(history.tags(4, 10), given.subList(0, 6));
        assertEquals(history.tags(12, 30), given.subList(given.size() - 18, given.size()));
    }

    @Test
    void aBlockBetweenTwoGapsNeedsTheFirstAndNotTheSecond() {
        disk.open(SEGMENT).write(offsets.get(10), new byte[16]);
        disk.open(SEGMENT).write(offsets.get(25), new byte[16]);
        List<Integer> given = new ArrayList<>();

        new SalvagedLog(disk).forEachUnplaced(history.lineage, history.heldAt(4), (needs, block) -> {
            int position = history.tags(0, 30).indexOf(block.writes().getFirst().tag());
            assertEquals(history.mapAt(position), ClockMap.EMPTY.join(needs, history.lineage), "at " + position);
            given.add(position);
        });

        assertEquals(24, given.size());
    }

    @Test
    void soItIsWhereverTheGapsAreAndWhoeverWroteInThem() {
        byte[] sound = disk.readAll(SEGMENT);
        for (int first = 0; first < 28; first++) {
            for (int second = first + 2; second < 30; second++) {
                disk.replace(SEGMENT, sound);
                disk.open(SEGMENT).write(offsets.get(first), new byte[16]);
                disk.open(SEGMENT).write(offsets.get(second), new byte[16]);
                List<Integer> given = new ArrayList<>();

                new SalvagedLog(disk).forEachUnplaced(history.lineage, history.heldAt(0), (needs, block) -> {
                    given.add(history.tags(0, 30)
                            .indexOf(block.writes().getFirst().tag()));
                    assertEquals(history.mapAt(given.getLast()), ClockMap.EMPTY.join(needs, history.lineage));
                });

                assertEquals(28, given.size());
            }
        }
    }

    @Test
    void noBlockOvertakesAWriteWhateverIsLeftOfTheSpans() {
        for (int seed = 0; seed < 300; seed++) {
            var random = new Random(seed);
            var damaged = new MemoryDisk();
            var writes = new LoggedWrites(seed, 5);
            Log written = Log.open(damaged, new Lineage(), LIMITS);
            for (int commit = 0; commit < 40; commit++) {
                List<Block> blocks = new ArrayList<>();
                random.ints(1 + random.nextInt(3), 1, 4).forEach(count -> blocks.addAll(writes.next(count)));
                written.append(blocks, 0);
                if (random.nextInt(40) == 0) {
                    written.close();
                    written = Log.open(damaged, new Lineage(), LIMITS);
                }
            }
            for (int spots = 2 + random.nextInt(4); spots > 0; spots--) {
                String file = random.nextInt(6) == 0 ? OpenSpans.NAME : SEGMENT;
                long size = file.equals(SEGMENT) ? written.extent().sizeBytes() : damaged.readAll(file).length;
                damaged.open(file).write(random.nextLong(size), new byte[24]);
            }
            String story = "seed " + seed;
            List<Tag> tags = writes.tags(0, writes.writes.size());
            Lineage known = random.nextBoolean() ? writes.lineage : new Lineage();

            new SalvagedLog(damaged).forEachUnplaced(known, writes.heldAt(0), (needs, block) -> {
                ClockMap earlier =
                        writes.mapAt(tags.indexOf(block.writes().getFirst().tag()));
                boolean awaitsUnknown = needs.headTick(0) > 0;
                assertTrue(awaitsUnknown || new CausalContext(writes.lineage, needs).covers(earlier), story);
            });
        }
    }

    @Test
    void aGapThatNobodyFillsNeverBecomesAHoleAndItsSuccessorsAreKept() {
        disk.open(SEGMENT).write(offsets.get(10), new byte[40]);
        SalvagedLog salvage = new SalvagedLog(disk);
        CausalContext held = history.heldAt(10);
        for (Block block : salvage.next(held)) {
            assertTrue(held.admits(block.ranges()));
            held.add(block.ranges());
        }
        assertEquals(List.of(), salvage.next(held));

        List<Block> unplaced = salvage.unplaced(history.heldAt(10)).toList();
        assertEquals(history.tags(11, 30), tagsOf(unplaced));
    }

    @Test
    void aDeleteNeverOvertakesAValueThatWasInTheGap() {
        long offset = log.extent().sizeBytes();
        log.append(history.nextBy(0), 0);
        log.append(history.nextDeleting(30), 0);
        disk.open(SEGMENT).write(offset, new byte[16]);
        SalvagedLog salvage = new SalvagedLog(disk);

        assertEquals(List.of(), salvage.next(history.heldAt(30)));
        assertEquals(history.tags(31, 32), tagsOf(salvage.next(history.heldAt(31))));
    }

    @Test
    void theNextSegmentSaysWhatAGapHeldEvenIfNoWriteNamesIt() {
        long offset = log.extent().sizeBytes();
        log.append(history.nextBy(0), 0);
        log.append(history.next(1), 0);
        log.raise(history.mapAt(32));
        disk.open(SEGMENT).write(offset, new byte[16]);
        SalvagedLog salvage = new SalvagedLog(disk);

        assertEquals(List.of(), salvage.next(history.heldAt(30)));
        assertEquals(history.tags(31, 32), tagsOf(salvage.next(history.heldAt(31))));
    }

    @Test
    void halfOfATornAppendIsNotSalvaged() {
        long offset = log.extent().sizeBytes();
        byte[] spansBefore = disk.readAll(OpenSpans.NAME);
        log.append(List.of(history.next(1).getFirst(), history.next(1).getFirst()), 0);
        // They are written only once the append is durable.
        disk.replace(OpenSpans.NAME, spansBefore);
        disk.open(SEGMENT).truncate(log.extent().sizeBytes());
        disk.open(SEGMENT).write(offset, new byte[40]);

        List<Block> unplaced = new SalvagedLog(disk).unplaced(history.heldAt(0)).toList();
        assertEquals(history.tags(0, 30), tagsOf(unplaced));
    }

    @Test
    void theNewLogInheritsTheLineage() {
        MemoryDisk successor = new MemoryDisk();
        new SalvagedLog(disk).passLineageTo(successor);
        Lineage lineage = new Lineage();
        Log.open(successor, lineage, LIMITS);
        assertEquals(history.lineage.size(), lineage.size());
    }

    @Test
    void clocksThatTheLineageHasLostAreTakenFromTheBlocksThatOpenedThem() {
        disk.open(LineageFile.NAME).write(0, new byte[16]);
        theNewLogInheritsTheLineage();
    }

    @Test
    void onlyWhatAPeerHoldsGivesWayAndItIsStillAwaited() {
        log.raise(history.mapAt(30));
        log.append(history.next(1), 0);
        SalvagedLog salvage = new SalvagedLog(disk);

        salvage.giveWay(history.heldAt(29));
        assertTrue(disk.list().contains(SEGMENT));
        salvage.giveWay(history.heldAt(31));
        assertFalse(disk.list().contains(SEGMENT));

        assertEquals(history.mapAt(30), history.mapAt(30).join(salvage.onlyInStore(history.lineage), history.lineage));
        assertTrue(new CausalContext(history.lineage, salvage.onlyInStore(history.lineage)).covers(history.mapAt(30)));
        assertEquals(List.of(), salvage.next(history.heldAt(29)));
        assertEquals(history.tags(30, 31), tagsOf(salvage.next(history.heldAt(30))));
    }

    private static List<Tag> tagsOf(List<Block> blocks) {
        return blocks.stream()
                .flatMap(block -> block.writes().stream())
                .map(write -> write.tag())
                .toList();
    }
}
