package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.Merged;
import tideline.store.api.StoreDamagedException;

class FlippedBitsTest {
    private static final int FLIPS_PER_FILE = Integer.getInteger("flips", 8);

    @TempDir
    Path dir;

    /** A store may fall back to an earlier flush, since the log then supplies the rest, but its map must say so. */
    @Test
    @Timeout(value = 300, threadMode = SEPARATE_THREAD)
    void aFlippedBitInAnyFileIsReportedOrLeavesRecordsThatMatchTheMap() throws IOException {
        Map<ClockMap, List<Merged>> states = new HashMap<>(Map.of(ClockMap.EMPTY, List.of()));
        var replica = new TestReplica("train", dir.resolve("sound"), TestReplica.ORDINARY);
        try (replica) {
            for (int flush = 0; flush < 2; flush++) {
                String value = Integer.toString(flush);
                replica.write(
                        IntStream.range(0, 200)
                                .mapToObj(i -> TestReplica.put("k" + i, "f", value))
                                .toList(),
                        1);
                replica.store.flush();
                states.put(replica.store.applied(), TestReplica.export(replica.store));
            }
        }
        var random = new Random();
        int reported = 0;
        for (Path file : filesOf(replica.folder)) {
            for (int flip = 0; flip < FLIPS_PER_FILE; flip++) {
                int bit = random.nextInt(Byte.SIZE * (int) Files.size(file));
                String where = "bit " + bit + " of " + file.getFileName();
                try (var store = RocksStore.open(copyWithFlip(file, bit), replica.lineage)) {
                    assertEquals(states.get(store.applied()), TestReplica.export(store), where);
                } catch (StoreDamagedException _) {
                    reported++;
                } catch (RuntimeException other) {
                    throw new AssertionError(where, other);
                }
            }
        }
        assertTrue(reported > FLIPS_PER_FILE);
    }

    @Test
    @Timeout(value = 60, threadMode = SEPARATE_THREAD)
    void aFlippedRecordTypeInTheManifestDoesNotHangTheStart() throws IOException {
        RocksStore.open(dir.resolve("sound"), new Lineage()).close();
        Path manifest = dir.resolve("sound")
                .resolve(Files.readString(dir.resolve("sound/CURRENT")).strip());
        int secondRecordType = 7 + Files.readAllBytes(manifest)[4] + 6;
        Path flipped = copyWithFlip(manifest, Byte.SIZE * secondRecordType + 2);
        assertThrows(StoreDamagedException.class, () -> RocksStore.open(flipped, new Lineage()));
    }

    private Path copyWithFlip(Path target, int bit) throws IOException {
        Path copy = Files.createDirectories(dir.resolve("flipped"));
        TestReplica.deleteTree(copy);
        Files.createDirectory(copy);
        for (Path file : filesOf(target.getParent())) {
            byte[] bytes = Files.readAllBytes(file);
            if (file.equals(target)) {
                bytes[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            }
            Files.write(copy.resolve(file.getFileName()), bytes);
        }
        return copy;
    }

    private static List<Path> filesOf(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(
                            file -> Files.isRegularFile(file) && file.toFile().length() > 0)
                    .sorted()
                    .toList();
        }
    }
}
