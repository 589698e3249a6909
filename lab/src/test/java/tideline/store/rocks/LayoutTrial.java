package tideline.store.rocks;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import tideline.clock.ByteWriter;
import tideline.clock.Lineage;
import tideline.lab.workload.History;
import tideline.lab.workload.RecordShape;
import tideline.lab.workload.Workload;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.merge.Entries;
import tideline.record.merge.RecordState;
import tideline.store.run.Keys;

/**
 * Weighs cell layouts, and the memtable against ingest. Only RocksDB's share of the work is timed. Arguments: a folder,
 * a record shape or SUBSETS, the number of assets and of writes, and then any of LAYOUT:memtable|ingest:BATCH.
 */
public final class LayoutTrial {
    private enum Layout {
        /** A cell for each field, and under {@code keep} for each clock, merged by RocksDB's {@code max}. */
        FIELD,
        /** As that, but a cell for each set of fields that was written together. Removals are still by field. */
        SET,
        /** A row for each record, merged by our own rules. */
        RECORD
    }

    private LayoutTrial() {}

    public static void main(String[] args) throws Exception {
        RocksDB.loadLibrary();
        long seed = new Random().nextLong();
        List<Write> writes = writes(args[1], seed, Integer.parseInt(args[2]), Integer.parseInt(args[3]));
        Map<Key, Integer> counts = new HashMap<>();
        writes.stream()
                .filter(write -> write.merge() == Merge.KEEP || args[1].equals("SUBSETS"))
                .forEach(write -> counts.merge(write.key(), 1, Integer::sum));
        Key hottest = counts.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .orElseThrow()
                .getKey();
        for (String trial : List.of(args).subList(4, args.length)) {
            String[] parts = trial.split(":", -1);
            System.out.print(args[1] + " seed " + seed + " " + trial + ": ");
            Path folder = Files.createTempDirectory(Path.of(args[0]), "trial");
            run(
                    folder,
                    writes,
                    hottest,
                    Layout.valueOf(parts[0]),
                    parts[1].equals("ingest"),
                    Integer.parseInt(parts[2]));
        }
    }

    private static List<Write> writes(String shape, long seed, int assets, int count) {
        boolean subsets = shape.equals("SUBSETS");
        Workload workload = new Workload(seed, assets, subsets ? RecordShape.RAILWAY : RecordShape.valueOf(shape));
        List<Write> writes = new History(workload, 2_400, new Lineage(), 1_790_000_000_000L)
                .next(count)
                .get();
        Random random = new Random(seed);
        return writes.stream()
                .map(w -> !subsets || w.merge() == Merge.KEEP
                        ? w
                        : new Write(
                                w.tag(),
                                w.stamp(),
                                w.op(),
                                w.merge(),
                                w.key(),
                                IntStream.range(0, 20)
                                        .filter(i -> i == w.tag().tick() % 20 || random.nextInt(5) == 0)
                                        .mapToObj(i -> Field.of("field_" + i, "" + random.nextInt(10_000)))
                                        .toList(),
                                w.replaces()))
                .toList();
    }

    private static void run(Path folder, List<Write> writes, Key hottest, Layout layout, boolean ingest, int batch)
            throws Exception {
        try (Tuning tuning = new Tuning()) {
            Options options = tuning.options().setWriteBufferSize(64 << 20);
            if (layout != Layout.RECORD) {
                options.setMergeOperatorName("max");
            }
            List<TreeMap<byte[], byte[]>> batches = new ArrayList<>();
            for (int from = 0; from < writes.size(); from += batch) {
                batches.add(fold(writes.subList(from, Math.min(writes.size(), from + batch)), layout));
            }
            List<List<Map.Entry<byte[], byte[]>>> sorted = batches.stream()
                    .map(cells -> cells.entrySet().stream()
                            .map(cell -> Map.entry(
                                    cell.getKey().clone(), cell.getValue().clone()))
                            .toList())
                    .toList();
            batches.clear();
            System.gc();
            try (RocksDB db = RocksDB.open(options, folder.toString());
                    FlushOptions flush = new FlushOptions();
                    CompactRangeOptions all = new CompactRangeOptions()) {
                long start = cpuNanos();
                for (var cells : sorted) {
                    store(cells, db, options, ingest ? folder.resolve("next") : null);
                }
                db.flush(flush);
                long stored = cpuNanos();
                db.compactRange(
                        db.getDefaultColumnFamily(),
                        null,
                        null,
                        all.setBottommostLevelCompaction(
                                CompactRangeOptions.BottommostLevelCompaction.kForceOptimized));
                System.out.printf(
                        "%.2f cells a write, %d + %d ns a write, %.1f MB, hottest %s%n",
                        sorted.stream().mapToInt(List::size).sum() / (double) writes.size(),
                        (stored - start) / writes.size(),
                        (cpuNanos() - stored) / writes.size(),
                        db.getLongProperty("rocksdb.live-sst-files-size") / 1e6,
                        read(db, Keys.of(hottest)));
            }
            RocksDB.destroyDB(folder.toString(), options);
        }
    }

    private static void store(List<Map.Entry<byte[], byte[]>> cells, RocksDB db, Options options, Path file)
            throws RocksDBException {
        if (file == null) {
            try (WriteBatch batch = new WriteBatch();
                    WriteOptions write = new WriteOptions()) {
                for (var cell : cells) {
                    batch.merge(cell.getKey(), cell.getValue());
                }
                db.write(write.setDisableWAL(true), batch);
            }
            return;
        }
        try (EnvOptions env = new EnvOptions();
                SstFileWriter writer = new SstFileWriter(env, options);
                IngestExternalFileOptions ingest = new IngestExternalFileOptions()) {
            writer.open(file.toString());
            for (var cell : cells) {
                writer.merge(cell.getKey(), cell.getValue());
            }
            writer.finish();
            db.ingestExternalFile(List.of(file.toString()), ingest.setMoveFiles(true));
        }
    }

    private static String read(RocksDB db, byte[] key) {
        long bestNanos = Long.MAX_VALUE;
        long cells = 0;
        long bytes = 0;
        for (int attempt = 0; attempt < 20; attempt++) {
            long start = System.nanoTime();
            try (RocksIterator cursor = db.newIterator()) {
                cells = 0;
                bytes = 0;
                for (cursor.seek(key);
                        cursor.isValid() && Arrays.equals(Arrays.copyOf(cursor.key(), key.length), key);
                        cursor.next()) {
                    cells++;
                    bytes += cursor.value().length;
                }
            }
            bestNanos = Math.min(bestNanos, System.nanoTime() - start);
        }
        return "%d cells, %d KB, %.2f ms".formatted(cells, bytes / 1000, bestNanos / 1e6);
    }

    private static TreeMap<byte[], byte[]> fold(List<Write> writes, Layout layout) {
        Map<Key, ByteWriter> rows = new HashMap<>();
        TreeMap<byte[], byte[]> cells = new TreeMap<>(Arrays::compareUnsigned);
        for (Write write : writes) {
            if (layout == Layout.RECORD) {
                Entries.append(write, rows.computeIfAbsent(write.key(), _ -> new ByteWriter()));
            } else {
                cellsOf(
                        write,
                        layout,
                        (key, value) -> cells.merge(key, value, (a, b) -> Arrays.compareUnsigned(a, b) > 0 ? a : b));
            }
        }
        rows.forEach((key, row) -> cells.put(
                Keys.of(key),
                new RecordState(row.toBytes()).merge(RecordState.EMPTY).bytes()));
        return cells;
    }

    /** A removal is one cell even if it is of every field, which flatters both layouts: it then frees no value. */
    private static void cellsOf(Write write, Layout layout, BiConsumer<byte[], byte[]> out) {
        long slot = write.merge() == Merge.KEEP ? write.tag().clock() : 0;
        List<List<Field>> groups = layout == Layout.SET
                ? List.of(write.fields())
                : write.fields().stream().map(List::of).toList();
        for (List<Field> group : groups) {
            ByteWriter value = new ByteWriter().fixedLong(write.stamp());
            write.tag().writeTo(value);
            group.forEach(field -> value.sized(field.json()));
            if (!group.isEmpty()) {
                out.accept(
                        keyOf(write.key(), slot, group.stream().map(Field::name).toList()), value.toBytes());
            }
        }
        for (Replaced replaced : write.replaces()) {
            ByteWriter marker = new ByteWriter()
                    .fixedLong(Long.MAX_VALUE)
                    .fixedLong(replaced.tag().tick());
            write.tag().writeTo(marker);
            for (String field : replaced.presence() ? List.of("") : replaced.fields()) {
                out.accept(keyOf(write.key(), replaced.tag().clock(), List.of(field)), marker.toBytes());
            }
        }
    }

    private static byte[] keyOf(Key key, long slot, List<String> fields) {
        return new ByteWriter()
                .raw(Keys.of(key))
                .oneByte(0)
                .varLong(slot)
                .string(String.join(",", fields))
                .toBytes();
    }

    private static long cpuNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    }
}
