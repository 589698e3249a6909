package tideline.store.snapshot.install;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import tideline.record.entry.EntrySource;
import tideline.store.rocks.SpillFile;
import tideline.store.rocks.StagedFiles;

/**
 * Pages that have only a part of some of their rows, put by on disk until the rest has come. A staged file cannot be
 * taken back, so none may hold part of a row. The part could have a value, and the rest its tombstone; and if the snapshot
 * were cut off between the two, the next might come from a source that has reclaimed that tombstone.
 */
final class IncompletePages {

    /** Makes a staged file of some pages, on another core. */
    interface Writer {
        /** @param until rows from this key on are left out; null for no limit */
        void write(List<byte[]> pages, byte @Nullable [] until);
    }

    private record Batch(List<EntrySource> pages, Writer writer) {}

    private final StagedFiles staging;
    private final TableJobs jobs;
    private final List<Batch> batches = new ArrayList<>();
    private @Nullable SpillFile spill;

    IncompletePages(StagedFiles staging, TableJobs jobs) {
        this.staging = staging;
        this.jobs = jobs;
    }

    void add(List<byte[]> pages, Writer writer) {
        SpillFile open = spill == null ? staging.newSpillFile() : spill;
        spill = open;
        batches.add(new Batch(
                pages.stream().map(page -> open.append(page, 0, page.length)).toList(), writer));
    }

    boolean isEmpty() {
        return batches.isEmpty();
    }

    /** Has them written, now that their rows are known to be whole: those below a key, or else all. */
    void write(byte @Nullable [] until) {
        if (spill instanceof SpillFile taken) {
            AtomicInteger left = new AtomicInteger(batches.size());
            batches.forEach(batch -> jobs.start(() -> {
                batch.writer()
                        .write(batch.pages().stream().map(EntrySource::toBytes).toList(), until);
                if (left.decrementAndGet() == 0) {
                    staging.release(taken);
                }
            }));
            batches.clear();
            spill = null;
        }
    }

    void discard() {
        if (spill != null) {
            staging.release(spill);
            batches.clear();
            spill = null;
        }
    }
}
