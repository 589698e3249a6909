package tideline.query.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tideline.query.index.Checkpoint.Build;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.store.RecordCursor;
import tideline.store.View;
import tideline.store.run.Keys;

/**
 * One slice of a build: reads the next stretch of a collection, and corrects whatever its indexes say about that
 * stretch. So building an index, and bringing one up to date after a snapshot, are the same work.
 */
final class IndexBuilder {
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long SLICE_BYTES = 2 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 150;

    /** An index that is being built, and what the slice's records should have in it. */
    private record Target(Index index, SortedMap<byte[], byte[]> entries) {}

    private final Map<Long, Build> builds;
    private final List<Target> targets = new ArrayList<>();
    private final @Nullable String collection;
    private final Build from;

    /** Takes the first index that is not built, and the others of its collection, which share the one reading. */
    IndexBuilder(List<Index> indexes, Map<Long, Build> builds) {
        this.builds = builds;
        List<Index> unbuilt =
                indexes.stream().filter(index -> !buildOf(index).isDone()).toList();
        collection = unbuilt.getFirst().collection();
        for (Index index : unbuilt) {
            if (Objects.equals(index.collection(), collection)) {
                targets.add(new Target(index, new TreeMap<>(Arrays::compareUnsigned)));
            }
        }
        from = targets.stream()
                .map(target -> buildOf(target.index()))
                .min(Comparator.comparing(IndexBuilder::startOf, Arrays::compareUnsigned))
                .orElseThrow();
    }

    /** Returns how far every index is built once the batch has been committed. */
    Map<Long, Build> run(View view, IndexFiles files, IndexBatch batch) {
        Build to = read(view);
        Map<Long, Build> after = new HashMap<>(builds);
        for (Target target : targets) {
            // One that began earlier waits here until the others have reached it.
            if (to.isDone() || Arrays.compareUnsigned(startOf(buildOf(target.index())), startOf(to)) < 0) {
                correct(target, to, files, batch);
                after.put(target.index().id(), to);
            }
        }
        return after;
    }

    private Build read(View view) {
        long startNanos = System.nanoTime();
        long bytes = 0;
        long keys = from.keys();
        try (RecordCursor cursor = view.after(collection, from.through())) {
            while (cursor.next()) {
                keys++;
                bytes += cursor.record() instanceof Merged record ? add(record) : 0;
                if (bytes > SLICE_BYTES || System.nanoTime() - startNanos > SLICE_NANOS) {
                    return new Build(false, cursor.key(), keys);
                }
            }
        }
        return new Build(true, null, keys);
    }

    private long add(Merged record) {
        long bytes = 0;
        for (Target target : targets) {
            if (IndexBatch.encode(target.index().entriesOf(record)) instanceof byte[] entries) {
                target.entries().put(IndexFiles.recordKey(target.index(), record.key()), entries);
                bytes += entries.length + ENTRY_OVERHEAD_BYTES;
            }
        }
        return bytes;
    }

    private void correct(Target target, Build to, IndexFiles files, IndexBatch batch) {
        long id = target.index().id();
        byte[] start =
                IndexFiles.prefix(IndexFiles.RECORDS, id).raw(startOf(from)).toBytes();
        byte[] end = IndexFiles.prefix(IndexFiles.RECORDS, id)
                .raw(to.isDone() ? IndexFiles.endOf(new byte[0]) : startOf(to))
                .toBytes();
        try (IndexCursor listed = files.cursor()) {
            listed.ascend(start, end, (key, before) -> {
                batch.replace(id, key, before, target.entries().remove(key));
                batch.commitIfLarge();
                return true;
            });
        }
        target.entries().forEach((key, entries) -> batch.replace(id, key, null, entries));
    }

    private Build buildOf(Index index) {
        return builds.getOrDefault(index.id(), Build.START);
    }

    /** The lowest key that it has not read. */
    private static byte[] startOf(Build build) {
        return build.through() instanceof Key key ? Keys.after(key) : new byte[0];
    }
}
