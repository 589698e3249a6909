package tideline.query.index;

import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.budget.HeapShare;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.store.View;
import tideline.store.work.Workers;

/**
 * Makes afresh, from one view, the entries of records that have changed. That is a random read or two for each, so
 * when there are many it uses several threads: one alone has too little to spare to recover from falling behind.
 */
record EntryRefresher(List<Index> indexes, Checkpoint progress, IndexFiles files, View view, IndexBatch batch) {
    private static final int RECORDS_TO_A_THREAD = 20;

    /** Each may meet a huge record, so a small heap gets one. */
    private static final int MAX_THREADS =
            Math.clamp(HeapShare.INDEXES.bytes() / (50 << 20), 1, Math.max(1, Workers.CORES - 1));

    /** @param records see {@link LogFollower.Changes} */
    void refresh(Map<Key, BitSet> records) {
        List<Map.Entry<Key, BitSet>> all = List.copyOf(records.entrySet());
        int shares = Math.clamp(all.size() / RECORDS_TO_A_THREAD, 1, MAX_THREADS);
        Executor threads = shares == 1 ? Runnable::run : ForkJoinPool.commonPool();
        Workers.await(CompletableFuture.allOf(IntStream.range(0, shares)
                .mapToObj(i -> all.subList(i * all.size() / shares, (i + 1) * all.size() / shares))
                .map(share -> CompletableFuture.runAsync(
                        () -> share.forEach(record -> refresh(record.getKey(), record.getValue())), threads))
                .toArray(CompletableFuture<?>[]::new)));
    }

    private void refresh(Key key, BitSet changed) {
        var before = entriesThatMayChange(key, changed);
        Merged record = before.isEmpty() ? null : view.get(key);
        var after = new IdentityHashMap<Index, byte @Nullable []>();
        if (record != null) {
            before.keySet().forEach(index -> after.put(index, IndexBatch.encode(index.entriesOf(record))));
        }
        synchronized (batch) {
            before.forEach((index, entries) ->
                    batch.replace(index.id(), IndexFiles.recordKey(index, key), entries, after.get(index)));
            batch.commitIfLarge();
        }
    }

    /** The indexes that the writes left alone are looked at only if the record may be new. */
    private IdentityHashMap<Index, byte @Nullable []> entriesThatMayChange(Key key, BitSet changed) {
        var found = new IdentityHashMap<Index, byte @Nullable []>();
        changed.stream().mapToObj(indexes::get).forEach(index -> found.put(index, entriesOf(key, index)));
        boolean existed = found.entrySet().stream().anyMatch(entry -> proveExistence(entry.getKey(), entry.getValue()));
        for (Index index : indexes) {
            if (!existed
                    && index instanceof FieldIndex
                    && index.covers(key.collection())
                    && !found.containsKey(index)) {
                byte[] entries = entriesOf(key, index);
                existed = proveExistence(index, entries);
                if (!existed) {
                    found.put(index, entries);
                }
            }
        }
        return found;
    }

    /** An index that is being built again may have entries of records that are gone. */
    private boolean proveExistence(Index index, byte @Nullable [] entries) {
        return entries != null
                && index instanceof FieldIndex
                && progress.buildOf(index.id()).isDone();
    }

    private byte @Nullable [] entriesOf(Key key, Index index) {
        return files.get(IndexFiles.recordKey(index, key));
    }
}
