package tideline.store;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tideline.store.rocks.Edition;
import tideline.store.run.Run;

/**
 * All that the store holds at one instant. Immutable, so taking a view is reading one reference.
 *
 * @param flushing runs on their way to disk
 * @param fresh runs that came after those
 * @param applied what is in all three
 * @param step counts the changes to what is applied, since the store was opened
 */
record Contents(Disk disk, List<Layer> flushing, List<Layer> fresh, Applied applied, long step) {
    /** @param step the last that brought anything in it */
    record Disk(Edition rows, Applied flushed, long step) {}

    /** @param step the last that brought anything in it */
    record Layer(Run run, long step) {
        static Layer merge(List<Layer> parts) {
            return new Layer(
                    Run.merge(parts.stream().map(Layer::run).toList()),
                    parts.stream().mapToLong(Layer::step).max().orElseThrow());
        }
    }

    static Contents of(Edition rows) {
        Applied flushed = Applied.fromLabel(rows.label());
        return new Contents(new Disk(rows, flushed, 0), List.of(), List.of(), flushed, 0);
    }

    List<Run> runs() {
        return runsAfter(0);
    }

    List<Run> runsAfter(long knownStep) {
        List<Run> runs = new ArrayList<>(flushing.size() + fresh.size());
        for (List<Layer> layers : List.of(flushing, fresh)) {
            for (Layer layer : layers) {
                if (layer.step() > knownStep) {
                    runs.add(layer.run());
                }
            }
        }
        return runs;
    }

    long freshBytes() {
        return bytesOf(fresh);
    }

    long heapBytes() {
        return bytesOf(fresh) + bytesOf(flushing);
    }

    Contents adding(List<Run> runs, Applied withThem) {
        List<Layer> layers = new ArrayList<>(fresh);
        runs.forEach(run -> layers.add(new Layer(run, step + 1)));
        return new Contents(disk, flushing, layers, withThem, step + 1);
    }

    /** No change if a flush, or another merge, has taken any of the parts meanwhile. */
    Contents replacing(List<Layer> parts, Layer merged) {
        List<Layer> layers = new ArrayList<>(fresh);
        layers.removeAll(parts);
        if (layers.size() + parts.size() != fresh.size()) {
            return this;
        }
        layers.add(merged);
        return new Contents(disk, flushing, layers, applied, step);
    }

    Contents onDisk() {
        return new Contents(disk, List.of(), List.of(), disk.flushed(), disk.step());
    }

    Contents startingFlush() {
        return new Contents(
                disk, Stream.concat(flushing.stream(), fresh.stream()).toList(), List.of(), applied, step);
    }

    /** @param start as they were when the flush started */
    Contents afterFlush(Edition rows, Contents start) {
        return new Contents(new Disk(rows, start.applied, start.step), List.of(), fresh, applied, step);
    }

    Contents afterInstall(Edition rows, Applied nowFlushed, Applied nowApplied) {
        return new Contents(new Disk(rows, nowFlushed, step + 1), flushing, fresh, nowApplied, step + 1);
    }

    Contents afterRewrite(Edition rows) {
        return new Contents(new Disk(rows, disk.flushed(), disk.step()), flushing, fresh, applied, step);
    }

    Contents afterRelabel(Edition rows, Reclamation reclamation) {
        Disk relabelled = new Disk(rows, disk.flushed().with(reclamation), disk.step());
        return new Contents(relabelled, flushing, fresh, applied.with(reclamation), step);
    }

    private static long bytesOf(List<Layer> layers) {
        long bytes = 0;
        for (Layer layer : layers) {
            bytes += layer.run().sizeBytes();
        }
        return bytes;
    }
}
