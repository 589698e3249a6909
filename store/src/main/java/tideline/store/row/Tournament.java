package tideline.store.row;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A tree of losers, which picks the cursor that stands on the lowest key. */
final class Tournament<C extends RowCursor> {
    private static final int HEAD_WORDS = 3;

    /** Null once exhausted. */
    private final @Nullable C[] inputs;

    /** The input that lost at each node, and the overall winner at 0. Input i is the leaf {@code inputs.length + i}. */
    private final int[] losers;

    /** The first words of each input's key, which decide nearly every match. All ones once it is exhausted. */
    private final long[] heads;

    /** Steps each cursor to its first row. */
    @SuppressWarnings("unchecked")
    Tournament(List<? extends C> cursors) {
        inputs = (C[]) new RowCursor[Math.max(1, cursors.size())];
        losers = new int[inputs.length];
        heads = new long[HEAD_WORDS * inputs.length];
        for (int i = 0; i < cursors.size(); i++) {
            inputs[i] = cursors.get(i);
            step(i, cursors.get(i));
        }
        losers[0] = play(1);
    }

    /** Null once all are exhausted. */
    @Nullable
    C winner() {
        return inputs[losers[0]];
    }

    /** Steps the winning input, and returns the new winner. */
    @Nullable
    C advance(C winning) {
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
