import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;
import tideline.base.disk.FileDisk;
import tideline.clock.*;
import tideline.lab.workload.*;
import tideline.log.*;
import tideline.log.run.*;
import tideline.record.block.Blocks;
import tideline.record.range.RangeSet;

/** One thread's CPU time for sealing, for a catch-up by slices, and for 200 live scopes. The argument is an empty folder. */
public class SliceCost {
    static double cpu() { return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e9; }

    static RangeSet scope(int line) {
        return RangeSet.parse(List.of("assets/A%03d..A%03d".formatted(line, line + 19), "defects/D%03d..D%03d".formatted(line, line + 19), "alerts"));
    }

    static void drain(SliceReader reader, LogExtent to, long[] writesAndBytes) {
        for (SliceRead read; !(read = reader.next(to.end(), to.newest())).equals(new SliceRead.Nothing(false)); ) {
            if (read instanceof SliceRead.Found(var slice)) {
                writesAndBytes[0] += slice.head().writeCount();
                writesAndBytes[1] += slice.head().toBytes(slice.stretch().start()).length + slice.head().sectionBytes();
            }
        }
    }

    static void catchUp(String name, RunShelf shelf, ClockMap from, Log log) {
        for (int line = 20; line < 140; line += 20) {
            long[] sum = new long[2];
            double start = cpu();
            drain(shelf.reader(scope(line), from, true), log.extent(), sum);
            System.out.printf("%s: %.2f s, %d writes, %d bytes%n", name, cpu() - start, sum[0], sum[1]);
        }
    }

    public static void main(String[] args) {
        var lineage = new Lineage();
        var history = new WriteHistory(new Workload(new Random().nextLong(), 100_000_000, RecordShape.LINES), 2400, lineage, System.currentTimeMillis());
        Log log = Log.open(new FileDisk(Path.of(args[0])), lineage, LogLimits.of(1L << 40, 1L << 40));
        log.append(Blocks.encode(history.restartEveryWriter().get(), lineage), 0);
        ClockMap from = log.extent().newest();
        for (int i = 0; i < 3_000; i++) log.append(Blocks.encode(history.next(6_000).get(), lineage), 0);
        while (log.repack(32_768)) {}
        var shelf = new RunShelf(log, lineage, 16 << 20);
        catchUp("from blocks", shelf, from, log);
        double start = cpu();
        shelf.want();
        while (shelf.maintain(false)) {}
        System.out.printf("sealing %d segments: %.1f s%n", log.sealedSegments().size(), cpu() - start);
        catchUp("from runs", shelf, from, log);
        List<SliceReader> live = new ArrayList<>();
        for (int i = 0; i < 200; i++) live.add(shelf.reader(scope(i * 380 / 200), log.extent().newest(), true));
        for (boolean shared : new boolean[] {true, true, false}) {
            long[] sum = new long[2];
            double spent = 0;
            for (int second = 0; second < 10; second++) {
                for (int i = 0; i < 5; i++) log.append(Blocks.encode(history.next(6_000).get(), lineage), 0);
                spent -= cpu();
                if (shared) shelf.sortLive(log.extent(), 100_000);
                live.forEach(reader -> drain(reader, log.extent(), sum));
                spent += cpu();
            }
            System.out.printf("live, shared %b: %.2f cores, %d kbit/s each%n", shared, spent / 10, sum[1] * 8 / 2_000_000);
        }
    }
}
