package tideline.query.index;

import java.util.ArrayList;
import java.util.List;
import tideline.base.budget.Thresholds;
import tideline.query.segment.LevelsEdit;
import tideline.store.RocksStore;
import tideline.store.row.KeyRange;
import tideline.store.snapshot.RowSource;
import tideline.store.work.WorkerPool;

/**
 * Builds indexes from the store on several cores, a second or two at a time. Each slice has a view of its own, with which
 * the index is level, so no view stays open for long, no changes pile up, and a restart loses little.
 */
record IndexBuilder(RocksStore store, WorkerPool workers, IndexSpace space) {
    /** Of the store's files. For records of the usual size, a piece makes about one segment. */
    private static final long PIECE_BYTES = Thresholds.of(40 << 20, 1 << 10);

    private static final int PIECES_A_THREAD = Thresholds.of(4, 1);

    private static final int ROWS_BETWEEN_CHORES = Thresholds.of(1 << 14, 8);

    /** @param chore is run every few milliseconds, on any of the threads */
    void buildSlice(SecondaryIndex index, Runnable chore) {
        index.whileLevel(store::rows, view -> {
            List<KeyRange> pieces = split(index.state().unbuilt(), view);
            List<KeyRange> slice = pieces.subList(0, Math.min(pieces.size(), PIECES_A_THREAD * workers.count()));
            try (var edit = new LevelsEdit(index.folder())) {
                slice.forEach(piece -> edit.killAll(index.state().levels(), piece));
                workers.forEach(slice, piece -> {
                    try (var own = new LevelsEdit(index.folder())) {
                        build(
                                piece,
                                view,
                                index.indexer().rowMaker(own, space.soleBuilderBytes(workers.count())),
                                chore);
                        edit.take(own);
                    }
                });
                index.noteBuilt(edit, List.copyOf(pieces.subList(slice.size(), pieces.size())));
            }
        });
    }

    private static void build(KeyRange piece, RowSource view, Indexer.RowMaker maker, Runnable chore) {
        view.read(piece, rows -> {
            for (int count = 0; rows.next() && piece.reaches(rows); count++) {
                if (count % ROWS_BETWEEN_CHORES == 0) {
                    chore.run();
                }
                maker.addRecord(rows);
            }
            return piece;
        });
        maker.finish();
    }

    /** Finding the cuts is slow in a large store, so ranges that an earlier slice has split are left as they are. */
    private static List<KeyRange> split(List<KeyRange> ranges, RowSource view) {
        if (ranges.stream().allMatch(range -> view.storedBytes(range) <= 3 * PIECE_BYTES)) {
            return ranges;
        }
        List<KeyRange> cut = view.ranges(PIECE_BYTES);
        List<KeyRange> pieces = new ArrayList<>();
        ranges.forEach(range -> cut.forEach(part -> part.within(range).ifPresent(pieces::add)));
        return pieces;
    }
}
