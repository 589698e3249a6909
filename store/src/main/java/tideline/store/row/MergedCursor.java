package tideline.store.row;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.record.entry.StoredRecord;

/** Walks several cursors as one, and merges the rows that share a key. A tournament tree picks the lowest key. */
public final class MergedCursor extends RowCursor {
    private static final int HEAD_WORDS = 3;

    /** Null once exhausted. */
    private final @Nullable RowCursor[] inputs;

    /** The input that lost at each node, and the overall winner at 0. Input i is the leaf {@code inputs.length + i}. */
    private final int[] losers;

    /** The first words of each input's key, which decide nearly every match. All ones once it is exhausted. */
    private final long[] heads;

    private final ByteWriter row = new ByteWriter(256);
    private final OperandList operands = new OperandList();

    private final int unreducedBytes;

    public MergedCursor(List<RowCursor> cursors) {
        this(cursors, 0);
    }

    /** @param unreducedBytes the entries of rows that share a key are merely joined, if they come to no more than this */
    public MergedCursor(List<RowCursor> cursors, int unreducedBytes) {
        this.unreducedBytes = unreducedBytes;
        inputs = new RowCursor[Math.max(1, cursors.size())];
        losers = new int[inputs.length];
        heads = new long[HEAD_WORDS * inputs.length];
        for (int i = 0; i < cursors.size(); i++) {
            inputs[i] = cursors.get(i);
            step(i, cursors.get(i));
        }
        losers[0] = play(1);
    }

    @Override
    public boolean next() {
        RowCursor lowest = inputs[losers[0]];
        if (lowest == null) {
            return false;
        }
        int keySize = lowest.keySize();
        row.clear();
        if (!lowest.isInlineWithin(StoredRecord.LARGE_BYTES)) {
            row.raw(lowest.bytes(), lowest.keyFrom(), keySize);
        } else {
            row.raw(lowest.bytes(), lowest.keyFrom(), lowest.rowSize());
            lowest = advance(lowest);
        }
        for (; lowest != null && hasSameKey(lowest, keySize); lowest = advance(lowest)) {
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
        for (RowCursor input = first; input != null && hasSameKey(input, keySize); input = advance(input)) {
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

    private boolean hasSameKey(RowCursor other, int keySize) {
        return Arrays.equals(row.buffer(), 0, keySize, other.bytes(), other.keyFrom(), other.stateFrom());
    }

    /** Steps the winning input, and returns the new winner. */
    private @Nullable RowCursor advance(RowCursor winning) {
        int winner = losers[0];
        step(winner, winning);
        for (int node = (inputs.length + winner) / 2; node > 0; node /= 2) {
            int rival = losers[node];
            if (beats(rival, winner)) {
                losers[node] = winner;
                winner = rival;
            }
        }
        losers[0] = winner;
        return inputs[winner];
    }

    private void step(int input, RowCursor cursor) {
        if (cursor.next()) {
            for (int word = 0; word < HEAD_WORDS; word++) {
                heads[HEAD_WORDS * input + word] =
                        KeyWords.at(cursor.bytes(), cursor.keyFrom() + Long.BYTES * word, cursor.stateFrom());
            }
        } else {
            inputs[input] = null;
            heads[HEAD_WORDS * input] = -1;
        }
    }

    /** Fills in the tree below a node, and returns its winner. */
    private int play(int node) {
        if (node >= inputs.length) {
            return node - inputs.length;
        }
        int left = play(2 * node);
        int right = play(2 * node + 1);
        boolean leftWins = beats(left, right);
        losers[node] = leftWins ? right : left;
        return leftWins ? left : right;
    }

    private boolean beats(int one, int other) {
        for (int word = 0; word < HEAD_WORDS; word++) {
            long mine = heads[HEAD_WORDS * one + word];
            long theirs = heads[HEAD_WORDS * other + word];
            if (mine != theirs) {
                return Long.compareUnsigned(mine, theirs) < 0;
            }
        }
        RowCursor first = inputs[one];
        RowCursor second = inputs[other];
        return first != null && (second == null || first.compareKeyTo(second) < 0);
    }
}
