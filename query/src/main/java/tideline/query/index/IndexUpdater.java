package tideline.query.index;

import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.query.index.Checkpoint.Build;
import tideline.store.View;

/**
 * Moves the indexes towards a view of the store, a step at a time. The log says which records have changed, and their
 * entries are made afresh from the view. When the log cannot say, as after a snapshot, every index reads its whole
 * collection again. For one thread at a time, though any may ask about progress.
 */
final class IndexUpdater {
    private static final long CHECKPOINT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long FLUSH_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Passing a write in the log costs about half as much as reading a record in a build. */
    private static final int WRITES_WORTH_A_KEY = 2;

    private static final long LEAST_LAG_TO_REBUILD = 2_000_000;

    private final IndexFiles files;
    private final Log log;
    private final Lineage lineage;
    private final ConflictIndex conflicts = new ConflictIndex();
    private List<Index> indexes = List.of();
    private volatile LogFollower follower;
    private volatile Checkpoint progress;

    /** No entry reflects a write outside this. A store that was damaged or restored may come back without some. */
    private ClockMap seen;

    private Checkpoint saved;
    private long savedNanos = System.nanoTime();
    private long flushedNanos = System.nanoTime();

    IndexUpdater(IndexFiles files, Log log, Lineage lineage, View view) {
        this.files = files;
        this.log = log;
        this.lineage = lineage;
        progress = files.get(IndexFiles.CHECKPOINT) instanceof byte[] bytes
                ? Checkpoint.parse(bytes)
                : new Checkpoint(view.applied(), Map.of());
        saved = progress;
        seen = files.get(IndexFiles.SEEN) instanceof byte[] bytes
                ? ClockMap.readChanges(saved.complete(), new ByteReader(bytes))
                : saved.complete();
        follower = new LogFollower(log, lineage, saved.complete());
        conflicts.noteUnseenWrites(view.highestStamp());
    }

    Build buildOf(long index) {
        return progress.buildOf(index);
    }

    boolean has(long index) {
        return progress.builds().containsKey(index);
    }

    long lagWrites() {
        return follower.lagWrites();
    }

    boolean isBuilding() {
        return progress.builds().values().stream().anyMatch(build -> !build.isDone());
    }

    /** Starts the indexes that are new, and drops those that are gone. */
    void keepOnly(List<FieldIndex> wanted, boolean withConflicts, View view) {
        if (withConflicts && !indexes.contains(conflicts)) {
            conflicts.noteUnseenWrites(view.highestStamp());
        }
        indexes = Stream.concat(wanted.stream(), withConflicts ? Stream.of(conflicts) : Stream.empty())
                .map(Index.class::cast)
                .toList();
        Map<Long, Build> builds = indexes.stream().collect(toMap(Index::id, index -> buildOf(index.id())));
        if (!builds.equals(progress.builds())) {
            try (IndexBatch batch = newBatch()) {
                progress.builds().keySet().stream()
                        .filter(id -> !builds.containsKey(id))
                        .forEach(batch::drop);
                progress = new Checkpoint(progress.complete(), builds);
                save(batch);
            }
        }
    }

    /**
     * Takes in some of the writes that the view shows. It must be no older than any given before.
     *
     * @return whether the indexes, as far as they are built, now show exactly what the view does
     */
    boolean follow(View view) {
        ClockMap shown = view.applied();
        if (shown.equals(progress.complete()) && shown.equals(seen)) {
            return true;
        }
        boolean canFollow = new Coverage(lineage, shown).covers(seen) && !isCheaperToRebuild();
        LogFollower.Changes changes = canFollow ? follower.next(progress.complete(), shown, indexes) : null;
        seen = shown;
        try (IndexBatch batch = newBatch()) {
            if (changes == null) {
                restart(view);
                save(batch);
            } else {
                new EntryRefresher(indexes, progress, files, view, batch).refresh(changes.records());
                progress = progress.at(changes.upTo());
                batch.commit();
            }
        }
        return progress.complete().equals(shown);
    }

    /** Builds a little more, from the view that was followed last. */
    void build(View view) {
        try (IndexBatch batch = newBatch()) {
            Map<Long, Build> builds = new IndexBuilder(indexes, progress.builds()).run(view, files, batch);
            batch.commit();
            progress = new Checkpoint(progress.complete(), builds);
        }
    }

    /** Bounds the work that a crash would cost. */
    void saveIfDue() {
        long nowNanos = System.nanoTime();
        if (nowNanos - savedNanos > CHECKPOINT_NANOS) {
            save();
        }
        if (nowNanos - flushedNanos > FLUSH_NANOS) {
            flushedNanos = nowNanos;
            files.startFlush();
        }
    }

    void save() {
        if (!progress.equals(saved)) {
            try (IndexBatch batch = newBatch()) {
                save(batch);
            }
        }
    }

    private boolean isCheaperToRebuild() {
        long keys =
                progress.builds().values().stream().mapToLong(Build::keys).max().orElse(0);
        return lagWrites() > Math.max(LEAST_LAG_TO_REBUILD, WRITES_WORTH_A_KEY * keys);
    }

    private void restart(View view) {
        progress = new Checkpoint(view.applied(), indexes.stream().collect(toMap(Index::id, _ -> Build.START)));
        follower = new LogFollower(log, lineage, view.applied());
        conflicts.noteUnseenWrites(view.highestStamp());
    }

    private void save(IndexBatch batch) {
        saved = progress;
        savedNanos = System.nanoTime();
        batch.save(saved);
        batch.commit();
    }

    /** A whole map in each of a hundred batches a second would be most of what is written, so only its changes go. */
    private IndexBatch newBatch() {
        return new IndexBatch(files, () -> {
            ByteWriter out = new ByteWriter();
            seen.writeChanges(saved.complete(), out);
            return out.toBytes();
        });
    }
}
