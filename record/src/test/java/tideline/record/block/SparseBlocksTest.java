package tideline.record.block;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;

class SparseBlocksTest {
    @Test
    void aSparseBlockHasItsRowsAndAccountsForEveryTick() {
        for (int seed = 0; seed < 150; seed++) {
            var made = new RandomWrites(seed);
            List<Block> whole = Blocks.encode(made.next(1 + new Random(seed).nextInt(3_000)), made.lineage);
            int share = 1 + seed % 7;
            Predicate<Write> isKept = write -> share < 7 && write.key().hashCode() % share == 0;

            List<Block> sparse = sparse(whole, isKept);

            assertEquals(
                    new HashSet<>(writesOf(whole).stream().filter(isKept).toList()), new HashSet<>(writesOf(sparse)));
            assertEquals(Blocks.writeCount(whole), Blocks.writeCount(sparse));
            assertEquals(Blocks.lastTags(whole), Blocks.lastTags(sparse));
        }
    }

    @Test
    void joiningLeavesEveryRowAtItsPosition() {
        var made = new RandomWrites(1);
        List<Block> log = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            List<Block> whole = Blocks.encode(made.next(1 + i * 3), made.lineage);
            log.addAll(i % 4 == 0 ? whole : sparse(whole, write -> write.key().hashCode() % 5 == 0));
        }

        List<Block> joined = Blocks.join(log).stream()
                .map(block -> Block.parse(block.bytes()))
                .toList();

        assertEquals(1, joined.size());
        assertEquals(byPosition(log), byPosition(joined));
        assertEquals(Blocks.writeCount(log), Blocks.writeCount(joined));
    }

    @Test
    void heldTicksAreCutOutOfASparseBlock() {
        var made = new RandomWrites(2);
        List<Write> writes = made.next(400);
        List<Block> sparse =
                sparse(Blocks.encode(writes, made.lineage), write -> write.tag().tick() % 2 == 0);
        var held = CausalContext.ofTicks(
                ClockMap.of(writes.stream().limit(150).map(Write::tag).toList()));

        List<Block> rest = Blocks.without(sparse, held);

        assertEquals(250, Blocks.writeCount(rest));
        assertEquals(
                writesOf(sparse).stream()
                        .filter(write -> !held.covers(write.tag()))
                        .toList(),
                writesOf(rest));
    }

    @Test
    void aSliceThatTakesSeveralBlocksLeavesNoHoleAndIsMarkedToBeShownTogether() {
        var lineage = new Lineage();
        List<Write> writes = new ArrayList<>();
        int ticks = 50_000;
        for (long clock = 5; clock > 0; clock--) {
            lineage.add(new Clock(clock, "train", clock == 5 ? List.of() : List.of(new Tag(clock + 1, ticks))));
            for (int tick = 1; tick <= ticks; tick++) {
                // Each clock's stamps lie below its parent's.
                writes.add(new Write(
                        new Tag(clock, tick),
                        (clock * ticks + tick) << 16,
                        Op.PUT,
                        Merge.LATEST,
                        new Key("notes", "n" + tick),
                        List.of(Field.of("a", "1")),
                        List.of()));
            }
        }

        List<Block> sparse = sparse(
                Blocks.encode(writes, lineage),
                write -> write.tag().clock() != 4 && write.tag().tick() < ticks - 9);

        assertTrue(sparse.size() > 2);
        var held = new CausalContext(lineage, ClockMap.EMPTY);
        for (Block block : sparse) {
            assertTrue(held.admits(block.ranges()));
            assertEquals(0, held.overlap(block.ranges()));
            assertEquals(!block.equals(sparse.getLast()), block.isContinued());
            held.add(block.ranges());
        }
        assertEquals(writes.size(), Blocks.writeCount(sparse));
    }

    @Test
    void noPeerTakesASparseBlock() {
        var made = new RandomWrites(3);
        List<Block> whole = Blocks.encode(made.next(10), made.lineage);
        byte[] sparse = sparse(whole, _ -> true).getFirst().bytes();

        assertFalse(Block.parseFromPeer(whole.getFirst().bytes()).isSparse());
        assertThrows(MalformedException.class, () -> Block.parseFromPeer(sparse));
    }

    /** As they would be read back from a log. */
    private static List<Block> sparse(List<Block> whole, Predicate<Write> isKept) {
        List<Row> rows = new ArrayList<>(whole.stream()
                .flatMap(block -> Row.allOf(block.decoded()))
                .filter(row -> isKept.test(row.write()))
                .toList());
        Collections.shuffle(rows, new Random(0));
        long highestStamp = whole.stream().mapToLong(Block::highestStamp).max().orElseThrow();
        return SparseBlocks.of(TickRanges.join(whole.stream().map(Block::ranges).toList()), highestStamp, rows).stream()
                .map(block -> Block.parse(block.bytes()))
                .toList();
    }

    private static List<Write> writesOf(List<Block> blocks) {
        return blocks.stream().flatMap(block -> block.writes().stream()).toList();
    }

    private static Map<Integer, Write> byPosition(List<Block> log) {
        Map<Integer, Write> writes = new TreeMap<>();
        int start = 0;
        for (Block block : log) {
            int[] offsets = block.offsetsOfRows();
            List<Write> rows = block.writes();
            for (int row = 0; row < offsets.length; row++) {
                writes.put(start + offsets[row], rows.get(row));
            }
            start += block.writeCount();
        }
        return writes;
    }
}
