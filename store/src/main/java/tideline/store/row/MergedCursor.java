package tideline.store.row;

import java.util.Arrays;
import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.record.entry.StoredRecord;

/** Walks several cursors as one, and merges the rows that share a key. */
public final class MergedCursor extends RowCursor {
    private final Tournament<RowCursor> inputs;
    private final ByteWriter row = new ByteWriter(256);
    private final OperandList operands = new OperandList();

    private final int unreducedBytes;

    public MergedCursor(List<RowCursor> cursors) {
        this(cursors, 0);
    }

    /** @param unreducedBytes the entries of rows that share a key are merely joined, if they come to no more than this */
    public MergedCursor(List<RowCursor> cursors, int unreducedBytes) {
        this.unreducedBytes = unreducedBytes;
        inputs = new Tournament<>(cursors);
    }

    @Override
    public boolean next() {
        RowCursor lowest = inputs.winner();
        if (lowest == null) {
            return false;
        }
        int keySize = lowest.keySize();
        row.clear();
        if (!lowest.isInlineWithin(StoredRecord.LARGE_BYTES)) {
            row.raw(lowest.bytes(), lowest.keyFrom(), keySize);
        } else {
            row.raw(lowest.bytes(), lowest.keyFrom(), lowest.rowSize());
            lowest = inputs.nextWithSameKey(lowest);
        }
        for (; lowest != null; lowest = inputs.nextWithSameKey(lowest)) {
            if (!lowest.isInlineWithin(unreducedBytes - row.size())) {
                join(lowest, keySize);
                return true;
            }
            row.raw(lowest.bytes(), lowest.stateFrom(), lowest.stateSize());
        }
        show(row.buffer(), 0, keySize, row.size());
        return true;
    }

    /** Shows what {@link #row} has so far, together with the rows of the same key from this input on. */
    private void join(RowCursor first, int keySize) {
        operands.clear();
        operands.start(row.buffer(), keySize, row.size() - keySize);
        for (RowCursor input = first; input != null; input = inputs.nextWithSameKey(input)) {
            operands.add(input);
        }
        if (operands.large() instanceof StoredRecord large) {
            showLarge(Arrays.copyOf(row.buffer(), keySize), large);
        } else {
            row.truncate(keySize);
            operands.reduceTo(row);
            show(row.buffer(), 0, keySize, row.size());
        }
    }
}
