package tideline.store.memtable;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.HeapShare;
import tideline.base.budget.Thresholds;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.clock.WallTime;
import tideline.record.Edit;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.entry.EntrySource;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.record.origin.RecordEdits;
import tideline.record.origin.WriteDraft;
import tideline.store.api.Draft;
import tideline.store.api.View;
import tideline.store.rocks.SpillFile;
import tideline.store.rocks.StagedFiles;

/**
 * A draft whose lists go to a scratch file once they are long. Its writes are shown like any others if they fit on the
 * heap, and otherwise by way of {@link StagedWrites}.
 */
public final class StoreDraft implements Draft {
    /** As much as any commit could list before there were drafts. Staging costs the indexes a rebuild. */
    private static final long MOST_ON_HEAP_BYTES =
            Thresholds.of((int) Math.min(HeapShare.REPLACED.bytes(), 1 << 30), 300);

    private static final long SHARE_BYTES = Math.min(Thresholds.of(8 << 20, 100), MOST_ON_HEAP_BYTES / 3);

    /**
     * The store that it is for.
     *
     * @param applyLocal as {@code Store#applyLocal}
     */
    public record Target(
            Lineage lineage,
            MemtableSet memtables,
            LiveValueCache liveValues,
            Supplier<StoreView> views,
            Runnable makeRoom,
            BiConsumer<List<Write>, List<TickRanges>> applyLocal) {}

    private final Target target;
    private final StagedFiles staging;
    private @Nullable WriteDraft draft;
    private @Nullable SpillFile spill;
    private long shelvedBytes;
    private @Nullable Runnable showing;

    public StoreDraft(Target target, StoreView view, List<Edit> edits, long clock) {
        this.target = target;
        this.staging = target.memtables().stage();
        try {
            draft = new WriteDraft(
                    edits, clock, view.highestStamp(), SHARE_BYTES, this::shelve, all -> read(all, view));
        } catch (RuntimeException | Error e) {
            staging.close();
            throw e;
        }
    }

    @Override
    public @Nullable Finished finish(Tag first, WallTime now, Predicate<View> isStillRight) {
        return target.liveValues().takingBackStampsOnFailure(() -> makeWrites(first, now, isStillRight));
    }

    private @Nullable Finished makeWrites(Tag first, WallTime now, Predicate<View> isStillRight) {
        WriteDraft lists = Objects.requireNonNull(draft, "the draft is closed");
        target.makeRoom().run();
        long[] stamps;
        try (StoreView view = target.views().get()) {
            if (!isStillRight.test(view)) {
                return null;
            }
            stamps = target.liveValues().stampsFor(view, lists.copies(), first.clock(), now);
        }
        if (lists.heapBytes() > MOST_ON_HEAP_BYTES) {
            var staged = new StagedWrites(target.lineage(), target.memtables(), staging);
            List<Tag> tags = lists.write(first.tick(), stamps, staged::add);
            showing = staged::show;
            return new Finished(staged.finish(), tags);
        }
        List<Write> writes = new ArrayList<>();
        List<Tag> tags = lists.write(first.tick(), stamps, writes::add);
        List<Block> blocks = Blocks.encode(writes, target.lineage());
        showing = () -> target.applyLocal()
                .accept(writes, blocks.stream().map(Block::ranges).toList());
        return new Finished(blocks, tags);
    }

    @Override
    public void show() {
        Objects.requireNonNull(showing, "the draft is not finished").run();
    }

    @Override
    public void close() {
        if (draft != null) {
            draft = null;
            showing = null;
            staging.close();
        }
    }

    /** Large records take much memory each, and so are read one at a time. */
    private void read(List<RecordEdits> records, StoreView view) {
        Queue<RecordEdits> large = new ConcurrentLinkedQueue<>();
        LiveValueCache.forEach(records, record -> {
            StoredRecord held = view.find(record.key());
            if (held instanceof RecordState && !record.isWide()) {
                record.takeInto(held);
            } else {
                large.add(record);
            }
        });
        large.forEach(record -> record.takeInto(view.find(record.key())));
    }

    private synchronized EntrySource shelve(byte[] entries) {
        shelvedBytes += entries.length;
        if (shelvedBytes <= MOST_ON_HEAP_BYTES / 8) {
            return EntrySource.of(entries, 0, entries.length);
        }
        if (spill == null) {
            spill = staging.newSpillFile();
        }
        return spill.append(entries, 0, entries.length);
    }
}
