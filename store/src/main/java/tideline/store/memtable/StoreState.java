package tideline.store.memtable;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.store.rocks.DiskView;
import tideline.store.rocks.RunFile;
import tideline.store.row.SortedRun;

/**
 * All that the store holds at one instant. Immutable, so taking a view is reading one reference.
 *
 * @param flushing runs on their way to disk
 * @param fresh runs that came after those
 * @param applied what is in all three
 * @param step counts the changes to what is applied, since the store was opened
 */
public record StoreState(Disk disk, Layers flushing, Layers fresh, AppliedMaps applied, long step) {
    /** @param step the last that brought anything in it */
    public record Disk(DiskView rows, AppliedMaps flushed, long step) {}

    /**
     * @param step the last that brought anything in it
     * @param file has the run's pages, if it is spilled. The layer has a share of it until it is flushed
     */
    record Layer(SortedRun run, long step, @Nullable RunFile file) {
        static Layer onHeap(SortedRun run) {
            return new Layer(run, 0, null);
        }

        static Layer merge(List<Layer> parts) {
            return new Layer(
                    SortedRun.merge(parts.stream().map(Layer::run).toList()),
                    parts.stream().mapToLong(Layer::step).max().orElseThrow(),
                    null);
        }
    }

    static StoreState of(DiskView rows, AppliedMaps flushed) {
        return new StoreState(new Disk(rows, flushed, 0), Layers.NONE, Layers.NONE, flushed, 0);
    }

    List<SortedRun> runs() {
        return runsAfter(0);
    }

    List<SortedRun> runsAfter(long knownStep) {
        List<SortedRun> runs = new ArrayList<>();
        for (List<Layer> layers : List.of(flushing.packed(), flushing.plain(), fresh.packed(), fresh.plain())) {
            for (Layer layer : layers) {
                if (layer.step() > knownStep) {
                    runs.add(layer.run());
                }
            }
        }
        return runs;
    }

    public long heapBytes() {
        return fresh.heapBytes() + flushing.heapBytes();
    }

    /** Once for each run that is spilled. */
    Stream<RunFile> runFiles() {
        return Stream.concat(flushing.stream(), fresh.stream()).map(Layer::file).filter(Objects::nonNull);
    }

    StoreState adding(List<Layer> more, AppliedMaps withThem) {
        List<Layer> stepped = more.stream()
                .map(layer -> new Layer(layer.run(), step + 1, layer.file()))
                .toList();
        return new StoreState(disk, flushing, fresh.plus(stepped), withThem, step + 1);
    }

    StoreState replacing(List<Layer> parts, Layer merged) {
        return new StoreState(disk, flushing, fresh.replacing(parts, merged), applied, step);
    }

    public StoreState onDisk() {
        return new StoreState(disk, Layers.NONE, Layers.NONE, disk.flushed(), disk.step());
    }

    StoreState startingFlush() {
        return new StoreState(disk, flushing.plus(fresh.stream().toList()), Layers.NONE, applied, step);
    }

    /** @param start as they were when the flush started */
    StoreState afterFlush(DiskView rows, StoreState start) {
        return new StoreState(new Disk(rows, start.applied, start.step), Layers.NONE, fresh, applied, step);
    }

    StoreState afterInstall(DiskView rows, AppliedMaps nowFlushed, AppliedMaps nowApplied) {
        return new StoreState(new Disk(rows, nowFlushed, step + 1), flushing, fresh, nowApplied, step + 1);
    }

    StoreState afterRewrite(DiskView rows) {
        return new StoreState(new Disk(rows, disk.flushed(), disk.step()), flushing, fresh, applied, step);
    }

    StoreState afterRelabel(DiskView rows, ReclaimProgress reclaimProgress) {
        Disk relabelled = new Disk(rows, disk.flushed().with(reclaimProgress), disk.step());
        return new StoreState(relabelled, flushing, fresh, applied.with(reclaimProgress), step);
    }
}
