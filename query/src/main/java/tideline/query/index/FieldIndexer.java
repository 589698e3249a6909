package tideline.query.index;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.ClockMap;
import tideline.query.FieldPath;
import tideline.query.segment.BlockTableReader;
import tideline.query.segment.LevelsEdit;
import tideline.query.segment.RowFinder;
import tideline.query.segment.SegmentBuilder;
import tideline.record.merge.RecordState;
import tideline.record.projection.FieldProjection;
import tideline.store.row.KeyRange;
import tideline.store.row.RowCursor;

/** Lists a collection's records in the order of some of their fields. Each row is a {@link FieldRow}. */
final class FieldIndexer implements Indexer {
    /** Room for a conflicting value from every writer in a fleet of several thousand. */
    private static final int MAX_ROW_BYTES = Thresholds.of(256 << 10, 160);

    /** Of a large record's entries that bear on the columns. */
    private static final int MAX_SIFTED_BYTES = 8 << 20;

    private final KeyRange keys;
    private final List<FieldPath> columns;
    private final FieldProjection fields;

    FieldIndexer(IndexDefinition definition) {
        keys = KeyRange.ofCollection(definition.collection());
        columns = definition.columns();
        fields = new FieldProjection(columns.stream().map(FieldPath::field).toList());
    }

    FieldRow newRow() {
        return new FieldRow(columns, fields);
    }

    @Override
    public KeyRange keys() {
        return keys;
    }

    @Override
    public boolean sift(RowCursor change, ByteWriter entries) {
        int before = entries.size();
        fields.appendEntries(change.bytes(), change.stateFrom(), change.stateSize(), entries);
        return entries.size() > before;
    }

    @Override
    public boolean followsSnapshots() {
        return true;
    }

    @Override
    public RowMaker rowMaker(LevelsEdit edit, long maxHeapBytes) {
        return new FieldRowMaker(edit, edit.newBuilder(columns.size(), maxHeapBytes));
    }

    private final class FieldRowMaker implements RowMaker {
        private final LevelsEdit edit;
        private final SegmentBuilder out;
        private final FieldRow row = newRow();
        private final ByteWriter encoded = new ByteWriter();

        FieldRowMaker(LevelsEdit edit, SegmentBuilder out) {
            this.edit = edit;
            this.out = out;
        }

        @Override
        public void addRecord(RowCursor record) {
            if (take(record, null)) {
                if (row.state().needsWholeRecord()) {
                    var sifted = new ByteWriter();
                    fields.appendEntries(record.state(), MAX_SIFTED_BYTES, sifted);
                    row.state().takeWhole(new RecordState(sifted.toBytes()).visible(record.key()));
                } else {
                    row.state().reduce();
                }
                write(record.bytes(), record.keyFrom(), record.stateFrom());
            } else {
                addMark(record.keyBytes(), UnindexedRow.TOO_LARGE);
            }
        }

        @Override
        public void addChange(RowCursor change, RowFinder oldRows, CachedCausalContext known, ClockMap tombstoneReach) {
            boolean fits = take(change, known);
            if (fits && row.state().isEmpty()) {
                return;
            }
            BlockTableReader old = oldRows.find(change.bytes(), change.keyFrom(), change.stateFrom());
            boolean mustRead = !fits || row.state().mayBeRemovedBy(tombstoneReach);
            UnindexedRow mark = mustRead ? UnindexedRow.UNREAD : old == null ? null : UnindexedRow.on(old);
            if (mark == null && old != null) {
                row.read(old);
            }
            if (mark == null && row.state().needsWholeRecord()) {
                mark = UnindexedRow.UNREAD;
            }
            if (mark == null && !row.state().reduce()) {
                return;
            }
            // Even a mark is replaced, which tells whoever is reading the record that it has changed again.
            if (old != null) {
                edit.kill(old);
            }
            if (mark == null) {
                write(change.bytes(), change.keyFrom(), change.stateFrom());
            } else {
                addMark(change.keyBytes(), mark);
            }
        }

        @Override
        public void addCopy(BlockTableReader old) {
            if (UnindexedRow.on(old) instanceof UnindexedRow mark) {
                mark.addRow(old.key(), 0, old.keySize(), out);
            } else {
                row.clear();
                row.read(old);
                write(old.key(), 0, old.keySize());
            }
        }

        @Override
        public void addMark(byte[] key, UnindexedRow mark) {
            mark.addRow(key, 0, key.length, out);
        }

        @Override
        public void finish() {
            out.finish();
            edit.noteTombstones(row.state().tombstoneReach());
        }

        /** Starts the row with a cursor's entries, unless they are too many. */
        private boolean take(RowCursor source, @Nullable CachedCausalContext known) {
            row.clear();
            if (source.isInline()) {
                row.state().addEntries(source.bytes(), source.stateFrom(), source.stateSize(), known);
                return true;
            }
            ByteWriter sifted = new ByteWriter();
            boolean fits = fields.appendEntries(source.state(), MAX_SIFTED_BYTES, sifted);
            row.state().addEntries(sifted.buffer(), 0, fits ? sifted.size() : 0, known);
            return fits;
        }

        private void write(byte[] key, int from, int to) {
            encoded.clear();
            row.writeTo(encoded, out);
            if (encoded.size() > MAX_ROW_BYTES) {
                UnindexedRow.TOO_LARGE.addRow(key, from, to, out);
            } else if (encoded.size() > 0) {
                IndexEntry.addAll(row, out);
                out.addRow(key, from, to, encoded);
            }
        }
    }
}
