import java.io.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import tideline.base.disk.FileDisk;
import tideline.clock.*;
import tideline.lab.workload.*;
import tideline.log.*;
import tideline.log.run.*;
import tideline.record.block.*;
import tideline.record.range.RangeSet;
import tideline.sync.slice.SliceCodec;

/** One thread's CPU time for turning ten long slices into sparse blocks. The first call with an empty folder makes them. */
public class UnpackCost {
    static double cpu() { return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e9; }

    @SuppressWarnings("unchecked")
    public static void main(String[] args) throws Exception {
        Path file = Path.of(args[0], "slices");
        if (!Files.exists(file)) {
            make(file);
            return;
        }
        for (List<byte[]> parts : (List<List<byte[]>>) new ObjectInputStream(Files.newInputStream(file)).readObject()) {
            double start = cpu();
            var slice = new SliceCodec().decode(parts, List.of());
            List<Row> rows = new ArrayList<>();
            for (int i = 0; i < slice.head().sections().size(); i++) rows.addAll(slice.rows(i));
            double decoded = cpu();
            var blocks = SparseBlocks.of(slice.stretch().ranges(), slice.stretch().highestStamp(), rows);
            System.out.printf("%d rows: decode %.2f s, pack %.2f s, %d bytes in, %d out%n",
                    rows.size(), decoded - start, cpu() - decoded, slice.head().sectionBytes(), Blocks.sizeBytes(blocks));
        }
    }

    static void make(Path file) throws Exception {
        var lineage = new Lineage();
        var history = new WriteHistory(new Workload(new Random().nextLong(), 100_000_000, RecordShape.LINES), 2400, lineage, System.currentTimeMillis());
        Log log = Log.open(new FileDisk(file.getParent()), lineage, LogLimits.of(1L << 40, 1L << 40));
        log.append(Blocks.encode(history.restartEveryWriter().get(), lineage), 0);
        while (log.sealedSegments().size() < 12) log.append(Blocks.encode(history.next(6_000).get(), lineage), 0);
        var shelf = new RunShelf(log, lineage, 16 << 20);
        shelf.want();
        while (shelf.maintain(false)) {}
        List<List<byte[]>> slices = new ArrayList<>();
        for (int line = 0; slices.size() < 10; line += 20) {
            var scope = RangeSet.parse(List.of("assets/A%03d..A%03d".formatted(line, line + 19), "defects/D%03d..D%03d".formatted(line, line + 19), "alerts"));
            var reader = shelf.reader(scope, ClockMap.EMPTY, true);
            while (reader.next(log.extent().end(), log.extent().newest()) instanceof SliceRead.Found(var slice)) {
                if (slice.head().writeCount() > 40_000) slices.add(new SliceCodec().encode(slice, List.of()));
            }
        }
        try (var out = new ObjectOutputStream(Files.newOutputStream(file))) { out.writeObject(slices); }
    }
}
