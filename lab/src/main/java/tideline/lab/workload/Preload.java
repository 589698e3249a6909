package tideline.lab.workload;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Write;

/** The writes with which one importer loaded every asset or defect, in order of id, before the fleet began. */
public final class Preload {
    private static final int ASSETS_PER_MILLISECOND = 100;

    private final BiFunction<Integer, Long, Edit> puts;
    private final long clock;
    private final long startMillis;
    private int loaded;

    /** @param lineage learns the importer's clock */
    public Preload(Workload workload, Lineage lineage, long endMillis) {
        this(workload, workload.assets(), workload::preloaded, lineage, endMillis);
    }

    public static Preload ofDefects(Workload workload, Lineage lineage, long endMillis) {
        return new Preload(workload, workload.defects(), workload::preloadedDefect, lineage, endMillis);
    }

    private Preload(
            Workload workload, int count, BiFunction<Integer, Long, Edit> puts, Lineage lineage, long endMillis) {
        this.puts = puts;
        this.clock = workload.random(Long.MAX_VALUE).nextLong();
        this.startMillis = endMillis - Math.ceilDiv(count, ASSETS_PER_MILLISECOND);
        lineage.add(new Clock(clock, "importer", List.of()));
    }

    /** The puts of the next so many assets, to be made on any thread. */
    public Supplier<List<Write>> next(int count) {
        int first = loaded;
        loaded += count;
        return () -> IntStream.range(first, first + count).mapToObj(this::put).toList();
    }

    Tag tagOf(int asset) {
        return new Tag(clock, asset + 1L);
    }

    private Write put(int asset) {
        long millis = startMillis + asset / ASSETS_PER_MILLISECOND;
        long stamp = Stamps.next(0, millis) + asset % ASSETS_PER_MILLISECOND;
        Edit edit = puts.apply(asset, millis);
        return new Write(tagOf(asset), stamp, edit.op(), edit.merge(), edit.key(), edit.fields(), List.of());
    }
}
