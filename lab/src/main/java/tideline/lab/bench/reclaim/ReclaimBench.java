package tideline.lab.bench.reclaim;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Progress;
import tideline.lab.measure.WrongResult;
import tideline.lab.prepare.PreparedFolder;
import tideline.lab.workload.Preload;
import tideline.lab.workload.Workload;
import tideline.lab.workload.WriteHistory;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.entry.StoredRecord;
import tideline.record.large.LargeRecord;
import tideline.record.merge.RecordState;
import tideline.store.RocksStore;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;

/** Drives two stores directly, with time scaled away, and moves the reclaimed map of one as a depot would. */
@Command(
        name = "reclaim",
        description = {
            "Follows the defects for weeks in two stores, of which one reclaims tombstones after a day.",
            "The ids are a sample (try --assets 40000), each written as often as at full size. Every writer restarts daily."
        })
public final class ReclaimBench extends Benchmark {
    private static final int FULL_SIZE_ASSETS = 100_000_000;
    private static final int STEPS_A_DAY = 4;
    private static final int STRETCH_WRITES = 50_000;

    @Option(names = "--days", description = "How long to follow them.")
    private int days = 30;

    @Option(names = "--preload", description = "Also stores every asset, which a sweep must read.")
    private boolean preload;

    private final Lineage lineage = new Lineage();

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException {
        Workload workload = testbed.workload();
        Path reclaimingFolder = Files.createDirectory(testbed.folderOf("reclaiming"));
        Path keepingFolder = Files.createDirectory(testbed.folderOf("keeping"));
        try (RocksStore reclaiming = RocksStore.open(reclaimingFolder, lineage);
                RocksStore keeping = RocksStore.open(keepingFolder, lineage)) {
            List<RocksStore> both = List.of(reclaiming, keeping);
            long startMillis =
                    System.currentTimeMillis() - Duration.ofDays(days).toMillis();
            Preload assets = new Preload(workload, lineage, startMillis);
            for (int left = preload ? workload.assets() : 0; left > 0; left -= STRETCH_WRITES) {
                apply(assets.next(Math.min(left, STRETCH_WRITES)).get(), both);
            }
            int rate = (int) Math.max(1, (long) Workload.WRITES_PER_SECOND * workload.assets() / FULL_SIZE_ASSETS);
            WriteHistory history = new WriteHistory(workload, Workload.WRITERS, lineage, startMillis, rate);
            Queue<ClockMap> checkpoints = new ArrayDeque<>();
            for (int day = 1; day <= days; day++) {
                Progress.update("day %d", day);
                apply(defectsOf(history.restartEveryWriter()), both);
                double sweepSeconds = 0;
                for (int step = 0; step < STEPS_A_DAY; step++) {
                    for (long left = rate * Duration.ofDays(1).toSeconds() / STEPS_A_DAY;
                            left > 0;
                            left -= STRETCH_WRITES) {
                        apply(defectsOf(history.next((int) Math.min(left, STRETCH_WRITES))), both);
                    }
                    both.forEach(RocksStore::flush);
                    checkpoints.add(reclaiming.applied());
                    sweepSeconds += checkpoints.size() > STEPS_A_DAY ? sweep(reclaiming, checkpoints.remove()) : 0;
                }
                WrongResult.unless(showTheSame(reclaiming, keeping), "the stores differ on day %d", day);
                BenchReport today = report.appendSection("days").put("day", day).put("sweep_cpu_seconds", sweepSeconds);
                countRows(reclaiming, today);
                Key hottest = new Key("defects", workload.hottestDefect());
                size(reclaiming, reclaimingFolder, hottest, today.section("reclaiming"));
                size(keeping, keepingFolder, hottest, today.section("keeping"));
            }
        }
    }

    /** The readings' tags are kept, so that maps have no holes, but they all go to one asset. */
    private static List<Write> defectsOf(Supplier<List<Write>> stretch) {
        Key anyAsset = new Key("assets", "A");
        return stretch.get().stream()
                .map(write -> write.key().collection().equals("defects")
                        ? write
                        : new Write(
                                write.tag(),
                                write.stamp(),
                                write.op(),
                                write.merge(),
                                anyAsset,
                                write.fields(),
                                write.replaces()))
                .toList();
    }

    private void apply(List<Write> writes, List<RocksStore> stores) {
        List<Block> blocks = Blocks.encode(writes, lineage);
        stores.forEach(store -> store.apply(blocks));
    }

    /** Returns the whole process's CPU seconds meanwhile, so as to count RocksDB's threads. */
    private static double sweep(RocksStore store, ClockMap checkpoint) throws IOException {
        ProcessMeter meter = new ProcessMeter(ProcessHandle.current());
        store.reclaim(checkpoint);
        store.sweep();
        return meter.cpuSeconds();
    }

    private static boolean showTheSame(RocksStore one, RocksStore other) {
        try (View mine = one.view();
                View theirs = other.view()) {
            return isIn(mine, theirs) && isIn(theirs, mine);
        }
    }

    private static void countRows(RocksStore store, BenchReport report) {
        long records = 0;
        long bytes = 0;
        try (View view = store.view();
                RecordCursor rows = view.all(null)) {
            while (rows.next()) {
                records += rows.record() == null ? 0 : 1;
                bytes += sizeOf(rows.stored());
            }
        }
        report.put("records", records).put("reclaimed_rows_kb", bytes / 1000);
    }

    private static long sizeOf(StoredRecord record) {
        return record instanceof RecordState state
                ? state.reduced().bytes().length
                : LargeRecord.of(record).reduce().sizeBytes();
    }

    private static boolean isIn(View part, View whole) {
        try (RecordCursor rows = part.all(null)) {
            while (rows.next()) {
                if (!Objects.equals(rows.record(), whole.get(rows.key()))) {
                    return false;
                }
            }
            return true;
        }
    }

    private void size(RocksStore store, Path folder, Key hottest, BenchReport report) throws IOException {
        // A sample has as many writers as the whole fleet, so their lineage would swamp it.
        List<Clock> clocks = new CausalContext(lineage, ClockMap.EMPTY).clocksMissing(store.applied());
        long lineageBytes = new ByteWriter().list(clocks, Clock::writeTo).size();
        long snapshotBytes = PreparedFolder.snapshotBytes(store, ClockMap.EMPTY) - lineageBytes;
        try (Stream<Path> files = Files.list(folder);
                View view = store.view()) {
            long diskBytes = files.filter(file -> file.toString().endsWith(".sst"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
            long hottestBytes = sizeOf(view.find(hottest));
            report.put("disk_kb", diskBytes / 1000).put("snapshot_kb", snapshotBytes / 1000);
            report.put("lineage_kb", lineageBytes / 1000).put("hottest_kb", hottestBytes / 1000);
        }
    }
}
