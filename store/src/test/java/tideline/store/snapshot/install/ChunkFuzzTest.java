package tideline.store.snapshot.install;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.merge.Entries;
import tideline.record.merge.RecordState;
import tideline.record.origin.WritePreparer;
import tideline.record.page.NumberedHeads;
import tideline.record.page.PageContext;
import tideline.record.page.PageReader;
import tideline.record.page.PageWriter;
import tideline.store.RandomEdits;
import tideline.store.row.RowKeys;

/** Set JAZZER_FUZZ=1 to search; otherwise only the seeds and some random changes to them are run. */
class ChunkFuzzTest {
    private static final ClockMap MAP = ClockMap.of(List.of(new Tag(0, 1_000), new Tag(1, 1_000), new Tag(2, 1_000)));

    static Stream<byte[]> pages() {
        return IntStream.of(1, 5, 40, 200).mapToObj(ChunkFuzzTest::pageOf);
    }

    /** The bytes skip the checksum, as a hostile peer's would. Whatever is let in must be safe to merge and pass on. */
    @MethodSource("pages")
    @FuzzTest(maxDuration = "60s")
    void aPageIsRefusedOrWhollySound(byte[] packed) {
        List<RecordState> states = new ArrayList<>();
        PageWriter again = new PageWriter(new NumberedHeads(MAP), new ByteWriter());
        try {
            CheckedRows rows = new CheckedRows(
                    List.of(unpack(packed == null ? new byte[0] : packed)).iterator());
            while (rows.next()) {
                states.add((RecordState) rows.state());
                again.add(
                        rows.bytes(), rows.keyFrom(), rows.keySize(), rows.bytes(), rows.stateFrom(), rows.stateSize());
            }
        } catch (MalformedException refusal) {
            return;
        }
        CheckedRows passedOn = new CheckedRows(List.of(unpack(again.pack())).iterator());
        for (RecordState state : states) {
            passedOn.next();
            assertEquals(sortedEntries(state), sortedEntries((RecordState) passedOn.state()));
            assertEquals(state.visible(passedOn.key()), state.merge(state).visible(passedOn.key()));
        }
        assertFalse(passedOn.next());
    }

    @Test
    void aPageWithAFewBytesChangedIsRefusedOrWhollySound() {
        long seed = new Random().nextLong();
        Random random = new Random(seed);
        for (byte[] page : pages().toList()) {
            for (int trial = 0; trial < 1_000; trial++) {
                byte[] changed = page.clone();
                random.ints(random.nextInt(1, 4), 0, page.length)
                        .forEach(at -> changed[at] += (byte) random.nextInt(-3, 4));
                try {
                    aPageIsRefusedOrWhollySound(changed);
                } catch (RuntimeException | AssertionError e) {
                    throw new AssertionError("seed " + seed, e);
                }
            }
        }
    }

    /** A page may reorder a row's entries, but must neither drop nor change one, even if others imply it. */
    private static List<String> sortedEntries(RecordState state) {
        byte[] bytes = state.bytes();
        List<String> entries = new ArrayList<>();
        for (int from = 0; from < bytes.length; ) {
            int size = Entries.firstEntries(bytes, from, bytes.length - from, 1);
            entries.add(HexFormat.of().formatHex(bytes, from, from + size));
            from += size;
        }
        return entries.stream().sorted().toList();
    }

    private static PageReader unpack(byte[] packed) {
        return new PageReader(
                packed, new NumberedHeads(MAP), new PageContext(new CausalContext(new Lineage(), MAP), 1L << 40));
    }

    private static byte[] pageOf(int writes) {
        Random random = new Random(writes);
        Map<byte[], RecordState> states = new TreeMap<>(Arrays::compareUnsigned);
        for (int tick = 1; tick <= writes; tick++) {
            Edit any = RandomEdits.next(random, _ -> null);
            Key key = new Key("c", "id" + random.nextInt(1 + writes / 4));
            RecordState held = states.getOrDefault(RowKeys.of(key), RecordState.EMPTY);
            List<Edit> edit = List.of(new Edit(any.op(), any.merge(), key, any.fields(), List.of()));
            WritePreparer preparer = new WritePreparer(_ -> held);
            states.put(
                    RowKeys.of(key),
                    held.merge(RecordState.of(preparer.prepare(edit, new Tag(tick % 3, tick), 0, tick)
                            .getFirst())));
        }
        PageWriter page = new PageWriter(new NumberedHeads(MAP), new ByteWriter());
        states.forEach((key, state) -> page.add(key, 0, key.length, state.bytes(), 0, state.bytes().length));
        return page.pack();
    }
}
