package tideline.store.memtable;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.store.memtable.StoreState.Layer;
import tideline.store.rocks.RunFile;
import tideline.store.row.PackedRun;

/**
 * Some runs, in no order. Immutable. A busy machine has hundreds of packed ones, and every commit asks for their sizes, so
 * those are added up as they come.
 *
 * @param plain the few that may yet be merged on the heap
 */
record Layers(List<Layer> plain, List<Layer> packed, long heapBytes, Spilled spilled) {
    static final Layers NONE = new Layers(List.of(), List.of(), 0, new Spilled(0, 0, 0, 0, null));

    /**
     * The totals of those that are in files.
     *
     * @param heapBytes of their indexes
     * @param keyBytes the most that any one key can have in them
     */
    record Spilled(
            int runs,
            long fileBytes,
            long heapBytes,
            long keyBytes,
            @Nullable RunFile lastFile) {
        Spilled plus(PackedRun run, RunFile file) {
            return new Spilled(
                    runs + 1,
                    fileBytes + run.rowBytes(),
                    heapBytes + run.sizeBytes(),
                    keyBytes + run.heaviestKeyBytes(),
                    file);
        }
    }

    boolean isEmpty() {
        return plain.isEmpty() && packed.isEmpty();
    }

    Stream<Layer> stream() {
        return Stream.concat(packed.stream(), plain.stream());
    }

    /** Without the indexes of those that are spilled. */
    long unspilledBytes() {
        return heapBytes - spilled.heapBytes();
    }

    Layers plus(List<Layer> more) {
        List<Layer> morePlain = new ArrayList<>();
        List<Layer> morePacked = new ArrayList<>();
        long bytes = heapBytes;
        Spilled inFiles = spilled;
        for (Layer layer : more) {
            bytes += layer.run().sizeBytes();
            if (layer.run() instanceof PackedRun run) {
                morePacked.add(layer);
                inFiles = layer.file() instanceof RunFile file ? inFiles.plus(run, file) : inFiles;
            } else {
                morePlain.add(layer);
            }
        }
        return new Layers(joined(plain, morePlain), joined(packed, morePacked), bytes, inFiles);
    }

    /** No change if a flush, or another merge, has taken any of the parts meanwhile. They are all plain. */
    Layers replacing(List<Layer> parts, Layer merged) {
        List<Layer> left = new ArrayList<>(plain);
        left.removeAll(parts);
        if (left.size() + parts.size() != plain.size()) {
            return this;
        }
        long partBytes =
                parts.stream().mapToLong(part -> part.run().sizeBytes()).sum();
        return new Layers(left, packed, heapBytes - partBytes, spilled).plus(List.of(merged));
    }

    private static List<Layer> joined(List<Layer> some, List<Layer> more) {
        if (more.isEmpty()) {
            return some;
        }
        List<Layer> all = new ArrayList<>(some.size() + more.size());
        all.addAll(some);
        all.addAll(more);
        return all;
    }
}
