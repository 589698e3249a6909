package tideline.store.rocks;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.store.work.WorkerPool;

/** Each of these could stop working with a new RocksDB, JDK or C library, and no answer would be wrong. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class NativeTricksTest {
    private static final int SIGKILL = 9;

    @TempDir
    Path dir;

    @Test
    void rocksDbCallsBackToReduceWhatItMerges() throws Exception {
        byte[] key = {1};
        try (Options options = new Options().setCreateIfMissing(true)) {
            MergeOperator.installIn(options);
            try (RocksDB db = RocksDB.open(options, dir.toString())) {
                db.merge(key, patchAt(2));
                db.merge(key, patchAt(1));
                assertArrayEquals(patchAt(2), db.get(key));
            }
        }
    }

    @Test
    void aNewTableStaysInThePageCache() throws Exception {
        assertTrue(TableWriter.canKeepInPageCache());
        Path table = dir.resolve("table.sst");
        byte[] row = new byte[100_000];
        new Random().nextBytes(row);
        try (Options options = new Options();
                TableWriter writer = new TableWriter(options, () -> table)) {
            writer.put(row, 0, 1, row.length - 1);
            writer.finish();
            try (FileChannel file = FileChannel.open(table)) {
                assertTrue(
                        file.map(FileChannel.MapMode.READ_ONLY, 0, file.size()).isLoaded());
            }
        }
    }

    @Test
    void workersRunAtALowPriority() {
        try (WorkerPool pool = new WorkerPool("test", 1)) {
            String stat = WorkerPool.await(pool.supply(NativeTricksTest::statOfThisThread));
            String nice = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16];
            assertTrue(Integer.parseInt(nice) >= 7, stat);
        }
    }

    @Test
    void exitEndsTheProcessBeforeEarlierHandlersRun() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + dir,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Exiting.class.getName())
                .start();
        assertEquals(SIGKILL, process.waitFor());
    }

    /** Its handler stands for RocksDB's. If it runs, it raises the exit status as a signal, which makes the status 137. */
    static final class Exiting {
        private Exiting() {}

        static void main() {
            RocksCApi.call(RocksCApi.procedure("on_exit", 2), RocksCApi.addressOf("raise"), 0L);
            MergeOperator.installIn(new Options());
            System.exit(SIGKILL);
        }
    }

    private static String statOfThisThread() {
        try {
            return Files.readString(Path.of("/proc/thread-self/stat"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] patchAt(long tick) {
        List<Field> fields = List.of(Field.of("n", Long.toString(tick)));
        return RecordState.of(
                        new Write(new Tag(1, tick), tick, Op.PATCH, Merge.LATEST, new Key("c", "1"), fields, List.of()))
                .bytes();
    }
}
