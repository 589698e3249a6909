package tideline.lab.prepare;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.function.Supplier;
import java.util.stream.*;
import tideline.base.bytes.*;
import tideline.base.disk.*;
import tideline.clock.*;
import tideline.lab.workload.*;
import tideline.log.*;
import tideline.record.range.RangeSet;
import tideline.store.RocksStore;
import tideline.store.api.*;
import tideline.store.snapshot.prepared.PreparationPolicy;

/** Makes a depot at a tenth of the railway's size, if the folder has none, and times snapshots of some ranges. */
public final class RangeSnapshotBench {
    private static final int RATE = 3_000;

    public static void main(String[] args) throws Exception {
        Path root = Path.of(args[0]);
        if (!Files.exists(root.resolve("depot"))) {
            build(root);
        }
        var lineage = new Lineage();
        Log.open(new FileDisk(root.resolve("depot/log")), lineage, LogLimits.of(Long.MAX_VALUE, Long.MAX_VALUE));
        RocksStore depot = RocksStore.open(root.resolve("depot/store"), lineage);
        depot.snapshotPreparer(PreparationPolicy.ofDepot(Duration.ofHours(6)), 0);
        for (String scope : List.of(args).subList(1, args.length)) {
            RangeSet ranges = tideline.sync.host.Scopes.stored(RangeSet.parse(List.of(scope.split(","))), RangeSet.ALL);
            System.out.println(scope);
            for (int hours : new int[] {1, 1, 9}) {
                ClockMap base = ClockMap.readFrom(new ByteReader(Files.readAllBytes(root.resolve("base" + hours))));
                System.out.println(time(hours + " h, estimate", () -> depot.estimateSnapshot(base, ranges)));
                PreparedSnapshot prepared = time("  open", () -> depot.preparedSnapshot(base, new byte[0], ranges));
                List<SnapshotChunk> chunks = time("  read", () -> IntStream.range(0, prepared.chunks()).mapToObj(prepared::read).toList());
                System.out.printf("%,d bytes, guessed %,d%n", sizeOf(chunks), prepared.sizeBytes());
                FileTrees.delete(root.resolve("train"));
                try (RocksStore train = RocksStore.open(root.resolve("train"), lineage)) {
                    train.rescope(ranges, ClockMap.EMPTY);
                    time("  install", () -> install(chunks, prepared.map(), train));
                }
                prepared.close();
                try (SnapshotReader reader = depot.readSnapshot(new SnapshotRequest(base, new byte[0], ranges))) {
                    var scanned = time("  on demand", () -> Stream.generate(reader::nextChunk).takeWhile(Objects::nonNull).toList());
                    System.out.printf("%,d bytes%n", sizeOf(scanned));
                }
            }
        }
        Runtime.getRuntime().halt(0);
    }

    private static boolean install(List<SnapshotChunk> chunks, ClockMap map, Store store) {
        try (SnapshotInstaller installer = store.stageSnapshot()) {
            installer.begin(map);
            chunks.forEach(chunk -> installer.add(chunk.bytes()));
            installer.install(map);
            return true;
        }
    }

    private static long sizeOf(List<SnapshotChunk> chunks) {
        return chunks.stream().mapToLong(chunk -> chunk.bytes().length).sum();
    }

    private static <T> T time(String name, Supplier<T> work) {
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long cpu = system.getProcessCpuTime();
        long wall = System.nanoTime();
        T result = work.get();
        System.out.printf("%s %.2f s, %.2f CPU-s; ", name, (System.nanoTime() - wall) / 1e9, (system.getProcessCpuTime() - cpu) / 1e9);
        return result;
    }

    private static void build(Path root) throws Exception {
        var workload = new Workload(1, 10_000_000, RecordShape.RAILWAY);
        long start = System.currentTimeMillis() - Duration.ofHours(10).toMillis();
        var builder = new HistoryBuilder(workload, new tideline.lab.oracle.RecordOracle(workload), start, RATE);
        try (var depot = new PreparedFolder(root.resolve("depot"), "depot-1", new Lineage())) {
            HistoryBuilder.Sink apply = (blocks, _) -> depot.apply(blocks);
            builder.add(workload.assets(), builder.preloadOfAssets()::next, apply);
            builder.deliverAll();
            depot.settle();
            var replay = depot.prepareSnapshots(Duration.ofHours(6), start, start + Duration.ofMinutes(550).toMillis());
            for (int left = 550; left > 0; left--) {
                int minutes = left;
                builder.afterDelivery(() -> {
                    depot.afterApplying(() -> replay.passTo(start + (550 - minutes) * 60_000L));
                    if (minutes % 60 == 0) {
                        var out = new ByteWriter();
                        depot.map().writeTo(out);
                        Files.write(root.resolve("base" + minutes / 60), out.toBytes());
                    }
                });
                builder.add(60L * RATE, builder.history()::next, apply);
            }
            builder.deliverAll();
            depot.cutLog();
            depot.settle();
        }
    }
}
