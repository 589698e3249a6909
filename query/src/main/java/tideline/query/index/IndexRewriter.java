package tideline.query.index;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tideline.base.budget.Thresholds;
import tideline.query.segment.BlockTableReader;
import tideline.query.segment.IndexSegment;
import tideline.query.segment.LevelsEdit;
import tideline.query.segment.LiveSegment;
import tideline.query.segment.SegmentMerge;
import tideline.store.api.View;
import tideline.store.row.RowCursor;
import tideline.store.row.RowKeys;

/**
 * Tidies one index without changing what it says: merges its levels, and reads the records that are marked as unread. The
 * work is done outside the index's lock, so no query waits for it. For one thread at a time.
 */
final class IndexRewriter {
    private static final int READS_A_STEP = Thresholds.of(4_096, 4);
    private static final byte[] UNREAD = {IndexEntry.UNREAD};

    private final SecondaryIndex index;
    private final IndexSpace space;
    private final Supplier<View> views;
    private Optional<SegmentMerge> smallMerge = Optional.empty();
    private Optional<SegmentMerge> largeMerge = Optional.empty();

    IndexRewriter(SecondaryIndex index, IndexSpace space, Supplier<View> views) {
        this.index = index;
        this.space = space;
        this.views = views;
    }

    /**
     * Works for some tenths of a second at most, and returns whether it found anything to do.
     *
     * @param isHurried leaves what can wait until a backlog is over
     */
    boolean step(boolean isHurried) {
        // One that was chosen anew at each step could take the rows that it had just written, for ever.
        smallMerge =
                smallMerge.or(() -> SegmentMerge.ofSmallLevels(index.state().levels()));
        if (smallMerge.isPresent()) {
            smallMerge = smallMerge.filter(this::merge);
            return true;
        }
        if (!index.state().isBuilt()) {
            return false;
        }
        boolean hasRead = !isHurried && readMarkedRecords();
        largeMerge =
                largeMerge.or(() -> SegmentMerge.ofLargeLevels(index.state().levels(), isHurried));
        boolean isMerging = largeMerge.isPresent();
        largeMerge = largeMerge.filter(this::merge);
        return hasRead || isMerging;
    }

    /** Returns whether it has further to go. */
    private boolean merge(SegmentMerge merge) {
        try (IndexState state = index.hold();
                var edit = new LevelsEdit(index.folder())) {
            Indexer.RowMaker maker = index.indexer().rowMaker(edit, space.builderBytes(2));
            boolean goesOn = merge.step(state.levels(), edit, maker::addCopy);
            maker.finish();
            index.rewrite(edit);
            return goesOn;
        }
    }

    private boolean readMarkedRecords() {
        try (IndexState state = index.hold()) {
            if (state.levels().segments().allMatch(live -> unreadRowsOf(live).length == 0)) {
                return false;
            }
        }
        try (IndexedView now = index.read(views);
                var edit = new LevelsEdit(index.folder())) {
            now.index()
                    .levels()
                    .segments()
                    .filter(live -> unreadRowsOf(live).length > 0)
                    .findFirst()
                    .ifPresent(live -> readMarkedRecords(live, now.view(), edit));
            index.rewrite(edit);
        }
        return true;
    }

    private void readMarkedRecords(LiveSegment live, View view, LevelsEdit edit) {
        Indexer.RowMaker maker = index.indexer().rowMaker(edit, space.builderBytes(2));
        BlockTableReader rows = live.segment().rows();
        for (int row : unreadRowsOf(live)) {
            rows.moveTo(row);
            byte[] key = Arrays.copyOf(rows.key(), rows.keySize());
            maker.addRecord(RowCursor.on(key, view.find(RowKeys.parse(key, 0, key.length))));
            edit.kill(rows);
        }
        maker.finish();
    }

    /** The first few, in order. */
    private static int[] unreadRowsOf(LiveSegment live) {
        BlockTableReader entries = live.segment().entries();
        return IntStream.range(entries.firstAtOrAfter(UNREAD), entries.firstAtOrAfter(IndexEntry.endOf(UNREAD)))
                .map(entry -> {
                    entries.moveTo(entry);
                    return IndexSegment.rowOf(entries);
                })
                .filter(live::isLive)
                .limit(READS_A_STEP)
                .toArray();
    }
}
