package tideline.query.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;

/** Holds levels of segments against a sorted map. */
class SegmentLevelsTest {
    private static final int SMALL_SEGMENT_BYTES = 6_000;

    private final long seed = Long.getLong("seed", new Random().nextLong());
    private final Random random = new Random(seed);
    private final SortedMap<String, Integer> model = new TreeMap<>();
    private SegmentFolder folder;
    private HeldLevels current;

    @BeforeEach
    void open(@TempDir Path dir) {
        folder = new SegmentFolder(dir, 1, (_, _) -> true);
        current = folder.hold(SegmentLevels.EMPTY);
    }

    @AfterEach
    void close() {
        folder.close();
    }

    @Test
    void aMergeThatIsOvertakenByChangesLeavesEachKeyItsNewestRow() {
        int mergeSteps = 0;
        Optional<SegmentMerge> merge = Optional.empty();
        for (int round = 0; round < 120; round++) {
            merge = merge.or(() -> SegmentMerge.ofLargeLevels(current.levels(), false));
            try (HeldLevels before = folder.hold(current.levels());
                    var edit = new LevelsEdit(folder)) {
                SegmentBuilder out = edit.newBuilder(0, SMALL_SEGMENT_BYTES);
                mergeSteps += merge.isPresent() ? 1 : 0;
                merge = merge.filter(each -> each.step(
                        before.levels(),
                        edit,
                        row -> add(keyOf(row), row.value().fixedInt(), out)));
                out.finish();
                change(random.nextBoolean() ? 20 : 600);
                commit(edit);
            }
            assertEquals(model, rowsOf(current.levels()), "seed " + seed);
        }
        assertTrue(mergeSteps > 20, "only " + mergeSteps + " steps of merges were taken");
        current.close();
        assertEquals(0, folder.heapBytes());
    }

    @Test
    void mergingComesToRestThoughSegmentsFillUpWithFewRows() {
        for (int i = 0; i < 12; i++) {
            change(600);
        }

        int steps = 0;
        while (SegmentMerge.ofSmallLevels(current.levels()).orElse(null) instanceof SegmentMerge merge) {
            for (boolean goesOn = true; goesOn; ) {
                assertTrue(++steps < 1_000, "it merges for ever, with seed " + seed);
                try (var edit = new LevelsEdit(folder)) {
                    SegmentBuilder out = edit.newBuilder(0, SMALL_SEGMENT_BYTES);
                    goesOn = merge.step(
                            current.levels(),
                            edit,
                            row -> add(keyOf(row), row.value().fixedInt(), out));
                    out.finish();
                    commit(edit);
                }
            }
        }

        assertEquals(model, rowsOf(current.levels()), "seed " + seed);
    }

    @Test
    void aReaderHoldsLittleOfABlockOfWideRowsAndCanDoWithoutEvenThat() {
        try (var edit = new LevelsEdit(folder)) {
            SegmentBuilder out = edit.newBuilder(0, Long.MAX_VALUE);
            for (int i = 100; i < 300; i++) {
                var value =
                        new ByteWriter().raw(new byte[i % 3 == 0 ? 0 : 30_000]).fixedInt(i);
                out.addRow(("" + i).getBytes(UTF_8), 0, 3, value);
            }
            out.finish();
            commit(edit);
        }

        var rows = new RowFinder(current.levels());
        for (int i = 100; i < 300; i += 1 + random.nextInt(4)) {
            BlockTableReader row = rows.find(("" + i).getBytes(UTF_8), 0, 3);
            assertTrue(row.heldBytes() < 30_000, row.heldBytes() + " bytes are held");
            row.keepAtMost(random.nextBoolean() ? 0 : Integer.MAX_VALUE);
            ByteReader value = row.value();
            value.skip(i % 3 == 0 ? 0 : 30_000);
            assertEquals(i, value.fixedInt(), "seed " + seed);
            row.keepAtMost(random.nextBoolean() ? 0 : Integer.MAX_VALUE);
        }
    }

    @Test
    void aFlippedBitAnywhereInASavedSegmentIsAFailureAndNeverAWrongRow() throws Exception {
        change(150);
        folder.makeDurable(current.levels());
        ByteWriter checkpoint = new ByteWriter();
        current.levels().writeTo(checkpoint);
        folder.close();
        Path file;
        try (Stream<Path> files = Files.list(folder.path())) {
            file = files.findFirst().orElseThrow();
        }
        byte[] sound = Files.readAllBytes(file);
        assertEquals(model, reopen(checkpoint));
        for (int at = random.nextInt(16); at < sound.length; at += 16) {
            byte[] damaged = sound.clone();
            damaged[at] ^= (byte) (1 << random.nextInt(8));
            Files.write(file, damaged);
            assertThrows(IndexFailure.class, () -> reopen(checkpoint), "at " + at + " with seed " + seed);
        }
    }

    private SortedMap<String, Integer> reopen(ByteWriter checkpoint) {
        try (var again = new SegmentFolder(folder.path(), 1_000, (_, _) -> true)) {
            return rowsOf(SegmentLevels.readFrom(new ByteReader(checkpoint.toBytes()), again)
                    .levels());
        }
    }

    /** Replaces or deletes some rows, and checks what the finder says of each on the way. */
    private void change(int count) {
        var keys = new TreeSet<>(Stream.generate(this::anyKey).limit(count).toList());
        var oldRows = new RowFinder(current.levels());
        try (var edit = new LevelsEdit(folder)) {
            SegmentBuilder out = edit.newBuilder(0, SMALL_SEGMENT_BYTES);
            for (String key : keys) {
                BlockTableReader old = oldRows.find(key.getBytes(UTF_8), 0, key.length());
                assertEquals(
                        model.remove(key), old == null ? null : old.value().fixedInt(), key + " with seed " + seed);
                if (old != null) {
                    assertEquals(key, keyOf(old));
                    edit.kill(old);
                }
                if (random.nextInt(5) > 0) {
                    model.put(key, random.nextInt());
                    add(key, model.get(key), out);
                }
            }
            out.finish();
            commit(edit);
        }
    }

    /** Some are the starts of others, and many differ only beyond the eight bytes that a fence holds. */
    private String anyKey() {
        return List.of("a", "a-long-shared-start-", "b").get(random.nextInt(3))
                + Integer.toString(random.nextInt(1_500), 3);
    }

    private void commit(LevelsEdit edit) {
        try (HeldLevels _ = current) {
            current = folder.hold(current.levels().with(edit));
        }
    }

    private static void add(String key, int value, SegmentBuilder out) {
        out.addRow(key.getBytes(UTF_8), 0, key.length(), new ByteWriter().fixedInt(value));
    }

    private static SortedMap<String, Integer> rowsOf(SegmentLevels levels) {
        SortedMap<String, Integer> found = new TreeMap<>();
        var rows = new LiveRows(levels, new byte[0]);
        for (BlockTableReader row = rows.next(); row != null; row = rows.next()) {
            assertTrue(
                    found.isEmpty() || found.lastKey().compareTo(keyOf(row)) < 0,
                    "a key is live twice, or out of order");
            found.put(keyOf(row), row.value().fixedInt());
        }
        return found;
    }

    private static String keyOf(BlockTableReader row) {
        return new String(row.key(), 0, row.keySize(), UTF_8);
    }
}
