package tideline.record.page;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Tombstone;
import tideline.record.merge.RecordState;

class PageTest {
    private static final long LAST_TICK = 1_000_000;
    private static final long OLD_CLOCK = -7;
    private static final long OLD_CLOCKS_LAST_TICK = 5;
    private static final ClockMap MAP = ClockMap.of(LongStream.range(0, 1_024)
            .mapToObj(clock -> new Tag(clock, LAST_TICK))
            .toList());

    private final long seed = new Random().nextLong();
    private final Random random = new Random(seed);
    private final List<ByteWriter> rows = new ArrayList<>();

    @Test
    void theTagsOfAWriterThatWalksTheRecordsCostOnlyItsSteps() {
        long millis = 0;
        for (int i = 0; i < 4_000; i++) {
            millis += 1 + random.nextInt(16);
            version(900, 1 + 4 * i + random.nextInt(2), millis, newRow());
        }
        assertBitsEach(4 + 2 + 1, rows.size());
    }

    @Test
    void aTagThatIsBothRemoverAndRemovedIsSentOnce() {
        List<Tombstone> history = new ArrayList<>();
        long tick = 1;
        for (long clock = 0; clock < 1_000; clock++) {
            long removerTick = random.nextLong(1, LAST_TICK);
            history.add(new Tombstone(clock, tick, clock + 1, removerTick, EntrySlice.NONE));
            tick = removerTick;
        }
        Collections.shuffle(history, random);
        ByteWriter row = newRow();
        history.forEach(tombstone -> tombstone.writeTo(row));
        assertBitsEach(10 + 20 + 3, history.size());
    }

    @Test
    void tombstonesThatRemoveEachOtherAllArrive() {
        ByteWriter row = newRow();
        new Tombstone(1, 10, 2, 20, EntrySlice.of("a")).writeTo(row);
        new Tombstone(2, 20, 1, 10, EntrySlice.of("b")).writeTo(row);
        new Tombstone(3, 30, 3, 30, EntrySlice.NONE).writeTo(row);
        assertArrives(pack());
    }

    @Test
    void sparingVersionsAndSpansArrive() {
        ByteWriter row = newRow();
        new RecordVersion(RecordVersion.SPARING, 1, 1, 11, EntrySlice.of("ann"), EntrySlice.of("a"), EntrySlice.of("1"))
                .writeTo(row);
        new Tombstone(1, 10, 1, 11, 3, EntrySlice.of("a")).writeTo(row);
        new Tombstone(1, 10, 1, 11, 5, EntrySlice.of("b")).writeTo(row);
        new Tombstone(1, 10, 1, 11, EntrySlice.of("c")).writeTo(row);
        assertArrives(pack());
    }

    @Test
    void aWriteIsAcceptedOnlyIfTheMapClaimsItOrImpliesIt() {
        version(OLD_CLOCK, OLD_CLOCKS_LAST_TICK, 1, newRow());
        version(1, LAST_TICK, 1, newRow());
        assertArrives(pack());
        for (Tag beyond : List.of(new Tag(OLD_CLOCK, OLD_CLOCKS_LAST_TICK + 1), new Tag(1, LAST_TICK + 1))) {
            rows.clear();
            version(beyond.clock(), beyond.tick(), 1, newRow());
            assertThrows(MalformedException.class, () -> assertArrives(pack()));
            rows.clear();
            new Tombstone(2, 1, beyond.clock(), beyond.tick(), EntrySlice.NONE).writeTo(newRow());
            assertThrows(MalformedException.class, () -> assertArrives(pack()));
        }
    }

    private ByteWriter newRow() {
        rows.add(new ByteWriter());
        return rows.getLast();
    }

    private static void version(long clock, long tick, long millis, ByteWriter row) {
        new RecordVersion(
                        RecordVersion.LATEST,
                        Stamps.next(0, millis),
                        clock,
                        tick,
                        EntrySlice.NONE,
                        EntrySlice.of("n"),
                        EntrySlice.of("1"))
                .writeTo(row);
    }

    private void assertBitsEach(int most, int count) {
        byte[] packed = pack();
        assertArrives(packed);
        assertTrue(8 * packed.length <= most * count, () -> 8.0 * packed.length / count + " bits each, seed " + seed);
    }

    private byte[] pack() {
        PageWriter page = new PageWriter(new NumberedHeads(MAP), new ByteWriter());
        IntStream.range(0, rows.size()).forEach(i -> {
            byte[] key = ("key" + i).getBytes(UTF_8);
            page.add(key, 0, key.length, rows.get(i).buffer(), 0, rows.get(i).size());
        });
        return page.pack();
    }

    private void assertArrives(byte[] packed) {
        Lineage lineage = new Lineage();
        lineage.add(new Clock(OLD_CLOCK, "restarted", List.of()));
        lineage.add(new Clock(0, "restarted", List.of(new Tag(OLD_CLOCK, OLD_CLOCKS_LAST_TICK))));
        PageReader page = new PageReader(
                packed, new NumberedHeads(MAP), new PageContext(new CausalContext(lineage, MAP), Long.MAX_VALUE));
        for (ByteWriter sent : rows) {
            ByteWriter row = new ByteWriter();
            int keySize = page.next(row);
            RecordState arrived = new RecordState(Arrays.copyOfRange(row.buffer(), keySize, row.size()));
            assertEquals(new RecordState(sent.toBytes()).reduced(), arrived.reduced(), "seed " + seed);
        }
        assertFalse(page.hasNext());
    }
}
