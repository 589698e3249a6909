package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.store.rocks.TableRemains;
import tideline.store.row.RowCursor;

class TableRemainsTest {
    private static final int RECORDS = 2_000;
    private static final int MOST_IN_A_BLOCK = 41;

    private final Random random = new Random(1);

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"D%05d", "%d", "%0200d"})
    void severalBadBlocksCostOnlyWhatEachCostsAlone(String ids) throws IOException {
        byte[] sound = tableOf(ids);
        assertEquals(RECORDS, readable(sound).size());
        for (int trial = 0; trial < 20; trial++) {
            // The index of the blocks is at the end.
            int[] places = random.ints(2 + trial % 5, 0, sound.length * 9 / 10).toArray();
            Set<Key> expected = readable(sound);
            for (int place : places) {
                Set<Key> alone = readable(sound, place);
                assertTrue(alone.size() < RECORDS && alone.size() >= RECORDS - MOST_IN_A_BLOCK, "at " + place);
                expected.retainAll(alone);
            }
            assertEquals(expected.size(), readable(sound, places).size(), Arrays.toString(places));
        }
    }

    private byte[] tableOf(String ids) throws IOException {
        try (TestReplica replica = new TestReplica("ann", folder.resolve("store"), TestReplica.ORDINARY)) {
            replica.write(
                    IntStream.range(0, RECORDS)
                            .mapToObj(i -> put(ids.formatted(i)))
                            .toList(),
                    1);
            replica.store.flush();
        }
        return Files.readAllBytes(TableRemains.tablesIn(folder.resolve("store")).stream()
                .max(Comparator.comparingLong(table -> table.toFile().length()))
                .orElseThrow());
    }

    private Edit put(String id) {
        byte[] noise = new byte[100];
        random.nextBytes(noise);
        Field notes = Field.of("notes", '"' + HexFormat.of().formatHex(noise) + '"');
        return new Edit(Op.PUT, Merge.KEEP, new Key("c", id), List.of(notes), List.of());
    }

    private Set<Key> readable(byte[] table, int... spoiltPlaces) throws IOException {
        byte[] spoilt = table.clone();
        Arrays.stream(spoiltPlaces).forEach(place -> spoilt[place] ^= 1);
        Set<Key> keys = new HashSet<>();
        try (var remains = new TableRemains(List.of(Files.write(folder.resolve("spoilt.sst"), spoilt)))) {
            for (RowCursor rows = remains.rows(); rows.next(); ) {
                keys.add(rows.key());
            }
        }
        return keys;
    }
}
