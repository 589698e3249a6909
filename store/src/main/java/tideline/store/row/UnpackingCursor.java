package tideline.store.row;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.RawWords;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.PackedEntries;

/** Walks packed runs as one, with a plain row for each key. Of like {@code latest} patches, it unpacks only the newest. */
final class UnpackingCursor extends RowCursor {
    private final Tournament<PackedItems> inputs;

    /** Its rows are then all inline, as those of a plain run are. */
    private final boolean isOneRun;

    private final ByteWriter row = new ByteWriter(256);
    private final OperandList operands = new OperandList();
    private final ByteWriter newest = new ByteWriter();

    /** Null while {@link #newest} is empty. */
    private @Nullable PackedEntries namesOfNewest;

    /** How many writes have been unpacked for this key. The first is in {@link #row} until there is a second. */
    private int unpacked;

    private int keySize;

    UnpackingCursor(List<PackedRun> runs, KeyRange range) {
        isOneRun = runs.size() == 1;
        inputs = new Tournament<>(runs.stream()
                .map(run -> new PackedItems(run, range.from(), range.until()))
                .toList());
    }

    @Override
    public boolean next() {
        PackedItems item = inputs.winner();
        if (item == null) {
            return false;
        }
        keySize = item.keySize();
        row.clear();
        row.growTo(RawWords.copy(item.bytes(), 0, keySize, row.withRoomFor(keySize), 0));
        namesOfNewest = null;
        unpacked = 0;
        do {
            if (!isSettledByRank(item)) {
                unpack(item);
            }
            item = inputs.nextWithSameKey(item);
        } while (item != null);
        finishRow();
        return true;
    }

    /** Whether it is the newest patch so far, and has been put by, or else is hidden by that. */
    private boolean isSettledByRank(PackedItems item) {
        byte[] page = item.page();
        int from = item.writeFrom();
        if (!item.entries().isLatestPatch(page, from)) {
            return false;
        }
        int rank = namesOfNewest == null ? 1 : item.entries().compare(page, from, namesOfNewest, newest.buffer(), 0);
        if (rank > 0) {
            namesOfNewest = item.entries();
            newest.clear();
            newest.raw(page, from, item.writeUntil() - from);
        }
        return rank != 0;
    }

    private void unpack(PackedItems item) {
        if (unpacked == 0) {
            item.unpack(row);
        } else {
            startOperands();
            item.addTo(operands);
        }
        unpacked++;
    }

    private void startOperands() {
        if (unpacked == 1) {
            operands.clear();
            operands.start(row.buffer(), keySize, row.size() - keySize);
            row.truncate(keySize);
        }
    }

    private void finishRow() {
        if (namesOfNewest != null) {
            startOperands();
            namesOfNewest.unpack(newest.buffer(), 0, newest.size(), row);
            if (unpacked++ > 0) {
                operands.start(row.buffer(), keySize, row.size() - keySize);
                row.truncate(keySize);
            }
        }
        if (unpacked > 1) {
            if (!(operands.large() instanceof StoredRecord large)) {
                operands.reduceTo(row);
            } else if (isOneRun) {
                large.reduceQuickly().appendAll(row);
            } else {
                showLarge(Arrays.copyOf(row.buffer(), keySize), large);
                return;
            }
        }
        show(row.buffer(), 0, keySize, row.size());
    }
}
