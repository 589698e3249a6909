package tideline.query.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.query.segment.BlockTableReader;
import tideline.query.segment.LevelsEdit;
import tideline.query.segment.RowFinder;
import tideline.query.segment.SegmentFolder;
import tideline.query.segment.SegmentLevels;
import tideline.store.row.KeyRange;
import tideline.store.row.RowCursor;
import tideline.store.row.StoreListener;

/**
 * What an index will be once a snapshot is installed. Each staged file's rows are joined with the index as it was when the
 * snapshot began, on the thread that writes the file, while the index itself goes on serving queries. Thread-safe.
 *
 * <p>That is right only for a record which is in one file and is not written meanwhile. So where files overlap, that range
 * is built again after the install, and a record that was written is marked to be read.
 */
final class StagedIndex implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StagedIndex.class);

    /** Every query reads these records until the index has. With more, it is built again. */
    private static final int MAX_WRITTEN = Thresholds.of(50_000, 16);

    private final Indexer indexer;
    private final SegmentFolder folder;
    private final IndexState start;
    private final Lineage lineage;
    private final long builderBytes;
    private final LevelsEdit whole;
    private final List<StagedFile> files = new ArrayList<>();
    private final SortedSet<byte[]> written = new TreeSet<>(Arrays::compareUnsigned);
    private volatile boolean closed;

    /** Takes over the state. */
    StagedIndex(Indexer indexer, SegmentFolder folder, IndexState start, Lineage lineage, long builderBytes) {
        this.indexer = indexer;
        this.folder = folder;
        this.start = start;
        this.lineage = lineage;
        this.builderBytes = builderBytes;
        this.whole = new LevelsEdit(folder);
    }

    synchronized StoreListener.StagedRows newFile() {
        var file = new StagedFile();
        files.add(file);
        return file;
    }

    synchronized void noteWritten(RowCursor change) {
        if (!closed && written.add(change.keyBytes()) && written.size() > MAX_WRITTEN) {
            close();
        }
    }

    /** Null if the index must be built again. The caller closes the result. */
    synchronized @Nullable IndexState install(ClockMap map) {
        if (closed) {
            return null;
        }
        List<KeyRange> overlaps = new ArrayList<>();
        List<StagedFile> inOrder = files.stream()
                .filter(file -> file.end.length > 0)
                .sorted(Comparator.comparing(file -> file.first, Arrays::compareUnsigned))
                .toList();
        for (int from = 0, until; from < inOrder.size(); from = until) {
            byte[] end = inOrder.get(from).end;
            for (until = from + 1; until < inOrder.size() && isBelow(inOrder.get(until).first, end); until++) {
                end = isBelow(end, inOrder.get(until).end) ? inOrder.get(until).end : end;
            }
            if (until == from + 1) {
                whole.take(inOrder.get(from).edit);
            } else {
                overlaps.add(new KeyRange(inOrder.get(from).first, end));
            }
        }
        SegmentLevels joined = start.levels().with(whole);
        try (var marks = new LevelsEdit(folder)) {
            markWritten(joined, marks);
            return new IndexState(
                    folder.hold(joined.with(marks)),
                    overlaps,
                    map,
                    start.tombstoneReach().union(whole.tombstoneReach()));
        }
    }

    /** After this it takes no more rows, and installs nothing. */
    @Override
    public synchronized void close() {
        closed = true;
        files.forEach(file -> file.edit.close());
        whole.close();
        start.close();
        written.clear();
    }

    private void markWritten(SegmentLevels levels, LevelsEdit edit) {
        var oldRows = new RowFinder(levels);
        Indexer.RowMaker maker = indexer.rowMaker(edit, builderBytes);
        for (byte[] key : written) {
            if (oldRows.find(key, 0, key.length) instanceof BlockTableReader old) {
                edit.kill(old);
            }
            maker.addMark(key, UnindexedRow.UNREAD);
        }
        maker.finish();
    }

    private static boolean isBelow(byte[] key, byte[] other) {
        return Arrays.compareUnsigned(key, other) < 0;
    }

    /** The part of one file that lies in the index's range of keys. */
    private final class StagedFile implements StoreListener.StagedRows {
        private final LevelsEdit edit = new LevelsEdit(folder);
        private @Nullable Joining joining;
        private byte[] first = {};

        /** Above its last key. Empty unless it has been seen to its end, and has rows. */
        private byte[] end = {};

        @Override
        public void add(RowCursor row) {
            if (closed || !indexer.keys().contains(row)) {
                return;
            }
            try {
                if (joining == null) {
                    first = row.keyBytes();
                    joining = new Joining(
                            indexer.rowMaker(edit, builderBytes),
                            new RowFinder(start.levels()),
                            new CachedCausalContext(new CausalContext(lineage, start.map())),
                            start.tombstoneReach(),
                            new ByteWriter());
                }
                joining.add(row);
            } catch (RuntimeException e) {
                giveUp(e);
            }
        }

        @Override
        public void end() {
            try {
                if (joining != null && !closed) {
                    joining.maker().finish();
                    whole.takeKills(edit);
                    end = joining.lastKey().oneByte(0).toBytes();
                }
            } catch (RuntimeException e) {
                giveUp(e);
            }
            joining = null;
        }

        /** No failure of an index may fail a catch-up. */
        private void giveUp(RuntimeException failure) {
            if (!closed) {
                LOG.warn("an index will be built again after this snapshot: {}", failure.toString());
                close();
            }
        }
    }

    private record Joining(
            Indexer.RowMaker maker,
            RowFinder oldRows,
            CachedCausalContext known,
            ClockMap tombstoneReach,
            ByteWriter lastKey) {
        void add(RowCursor row) {
            maker.addChange(row, oldRows, known, tombstoneReach);
            lastKey.clear();
            lastKey.raw(row.bytes(), row.keyFrom(), row.keySize());
        }
    }
}
