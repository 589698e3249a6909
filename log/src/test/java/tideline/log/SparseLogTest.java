package tideline.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.block.Block;
import tideline.record.block.Excerpt;
import tideline.record.block.RowFilter;
import tideline.record.range.RangeSet;
import tideline.testkit.MemoryDisk;

/** A scoped train's log. It has an own write, a slice of twenty, and another own write. */
class SparseLogTest {
    private static final LogLimits LIMITS = new LogLimits(60_000, 1 << 30, 1 << 20);
    private static final RangeSet SCOPE = RangeSet.parse(List.of("assets/A1..A3"));

    private final MemoryDisk disk = new MemoryDisk();
    private final LoggedWrites history = new LoggedWrites(8, 4);
    private Log log = Log.open(disk, new Lineage(), LIMITS);

    @BeforeEach
    void write() {
        log.append(history.nextBy(0), 0);
        log.append(sliceOf(history.next(20)), 0);
        log.append(history.nextBy(0), 0);
    }

    @Test
    void aPeerMustHoldAllThatASliceCoversButNoWriteOfTheTrains() {
        assertEquals(mapOf(1, 21), log.servable().oldest());
        assertEquals(ClockMap.EMPTY, log.extent().oldest());
        assertTrue(log.canServe(held(1, 21)));
        assertFalse(log.canServe(held(0, 20)));
    }

    @Test
    void thatSurvivesSealingRepackingAndRestarts() {
        for (int round = 0; round < 3; round++) {
            log.close();
            log = Log.open(disk, new Lineage(), LIMITS);
            assertEquals(mapOf(1, 21), log.servable().oldest());
            log.append(history.nextBy(0), 0);
            log.maintain(LIMITS.retentionMillis());
            log.repack(1_000);
            assertEquals(mapOf(1, 21), log.servable().oldest());
        }
    }

    @Test
    void aPeerIsNeverGivenASliceThoughTheStoreIs() {
        assertInstanceOf(LogRead.Gone.class, log.readAroundDamage(0, 22, held(1, 20), 1 << 20));
        var found = assertInstanceOf(LogRead.Found.class, log.readAroundDamage(0, 22, held(1, 21), 1 << 20));
        assertEquals(ownTags(), tagsOf(found.blocks()));

        found = assertInstanceOf(LogRead.Found.class, log.read(0, 22, held(0, 1), 1 << 20));
        assertTrue(found.blocks().getFirst().isSparse());
    }

    @Test
    void aLogThatWasSetAsideGivesBackNoSliceAndWhatFollowsOneWaitsForIt() {
        var salvage = new SalvagedLog(disk);
        List<Block> unplaced = new ArrayList<>();
        salvage.forEachUnplaced(history.lineage, held(0, 0), (_, block) -> unplaced.add(block));

        assertEquals(ownTags(), tagsOf(unplaced));
        assertEquals(ownTags(), tagsOf(salvage.unplaced(held(0, 0)).toList()));
        assertEquals(history.tags(0, 1), tagsOf(salvage.next(held(0, 0))));
        assertEquals(List.of(), salvage.next(held(0, 1)));
        assertEquals(history.tags(21, 22), tagsOf(salvage.next(held(0, 21))));
    }

    private List<Tag> ownTags() {
        return List.of(history.writes.getFirst().tag(), history.writes.get(21).tag());
    }

    private ClockMap mapOf(int from, int to) {
        return ClockMap.EMPTY.join(ClockMap.of(history.tags(from, to)), history.lineage);
    }

    private CausalContext held(int from, int to) {
        return new CausalContext(history.lineage, mapOf(from, to));
    }

    private static List<Block> sliceOf(List<Block> whole) {
        return Excerpt.pack(whole.stream()
                .map(block -> Objects.requireNonNull(Excerpt.of(
                        block.decoded(),
                        RowFilter.of(SCOPE).rowsOf(block.decoded()),
                        block.ranges(),
                        block.highestStamp())))
                .toList());
    }

    private static List<Tag> tagsOf(List<Block> blocks) {
        return blocks.stream()
                .flatMap(block -> block.writes().stream())
                .map(write -> write.tag())
                .toList();
    }
}
