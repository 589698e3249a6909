package tideline.store.row;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A tree of losers, which picks the cursor that stands on the lowest key. It uses offset-value codes: each loser is kept as
 * the first digit in which its key differs from the one that beat it, and where that is. So nearly every match compares two
 * longs, without a branch, however long the keys' common prefix.
 */
final class Tournament<C extends RowCursor> {
    private static final int DIGIT_BYTES = 6;

    /** A digit ends with how many of its bytes are real, or with all ones if the key goes on. */
    private static final int GOES_ON = 7;

    private static final int LENGTH_BITS = 3;
    private static final int DIGIT_BITS = DIGIT_BYTES * Byte.SIZE + LENGTH_BITS;

    /** A later difference makes a lower code. No key has so many digits. */
    private static final int LAST_OFFSET = (1 << (Long.SIZE - 1 - DIGIT_BITS)) - 2;

    private static final long SAME_KEY = 0;
    private static final long EXHAUSTED = Long.MAX_VALUE;

    private final @Nullable C[] inputs;

    /** The input that lost at each node, and the overall winner at 0. Input i is the leaf {@code inputs.length + i}. */
    private final int[] losers;

    /** Of each of those. The winner's is against the winner before. */
    private final long[] codes;

    private long[] digitsOfWinner = new long[4];

    /** Steps each cursor to its first row. */
    @SuppressWarnings("unchecked")
    Tournament(List<? extends C> cursors) {
        inputs = (C[]) new RowCursor[Math.max(1, cursors.size())];
        losers = new int[inputs.length];
        codes = new long[inputs.length];
        for (int i = 0; i < cursors.size(); i++) {
            inputs[i] = cursors.get(i).next() ? cursors.get(i) : null;
        }
        int winner = play(1);
        crown(winner, firstCodeOf(winner));
    }

    /** Null once all are exhausted. */
    @Nullable
    C winner() {
        return codes[0] == EXHAUSTED ? null : inputs[losers[0]];
    }

    /** Steps the winning input. Returns the new winner if it has the same key, and otherwise null. */
    @Nullable
    C nextWithSameKey(C winning) {
        int winner = losers[0];
        long code = winning.next() ? codeAfterWinner(winning) : EXHAUSTED;
        for (int node = (inputs.length + winner) >> 1; node > 0; node >>= 1) {
            int rival = losers[node];
            long rivalCode = codes[node];
            if (rivalCode == code) {
                winner = breakTie(node, winner, rival, code);
            } else {
                long rivalWins = (rivalCode - code) >> (Long.SIZE - 1);
                long codeSwap = (code ^ rivalCode) & rivalWins;
                int inputSwap = (winner ^ rival) & (int) rivalWins;
                codes[node] = rivalCode ^ codeSwap;
                losers[node] = rival ^ inputSwap;
                code ^= codeSwap;
                winner ^= inputSwap;
            }
        }
        crown(winner, code);
        return code == SAME_KEY ? inputs[winner] : null;
    }

    /** Leaves the loser of two with one code at the node, and returns the winner. */
    private int breakTie(int node, int one, int other, long code) {
        if (code == EXHAUSTED || (code & GOES_ON) != GOES_ON) {
            losers[node] = other;
            codes[node] = code == EXHAUSTED ? EXHAUSTED : SAME_KEY;
            return one;
        }
        for (int offset = offsetOf(code) + 1; ; offset++) {
            long mine = digitOf(input(one), offset);
            long theirs = digitOf(input(other), offset);
            if (mine != theirs || (mine & GOES_ON) != GOES_ON) {
                losers[node] = mine <= theirs ? other : one;
                codes[node] = mine == theirs ? SAME_KEY : codeOf(offset, Math.max(mine, theirs));
                return mine <= theirs ? one : other;
            }
        }
    }

    private long codeAfterWinner(RowCursor row) {
        for (int offset = 0; ; offset++) {
            long digit = digitOf(row, offset);
            if (digit != digitsOfWinner[offset]) {
                return codeOf(offset, digit);
            }
            if ((digit & GOES_ON) != GOES_ON) {
                return SAME_KEY;
            }
        }
    }

    private void crown(int winner, long code) {
        losers[0] = winner;
        codes[0] = code;
        if (code == SAME_KEY || code == EXHAUSTED) {
            return;
        }
        long digit = code & ((1L << DIGIT_BITS) - 1);
        for (int offset = offsetOf(code); ; digit = digitOf(input(winner), ++offset)) {
            if (offset == digitsOfWinner.length) {
                digitsOfWinner = Arrays.copyOf(digitsOfWinner, 2 * offset);
            }
            digitsOfWinner[offset] = digit;
            if ((digit & GOES_ON) != GOES_ON) {
                return;
            }
        }
    }

    /** Fills in the tree below a node, and returns its winner. */
    private int play(int node) {
        if (node >= inputs.length) {
            return node - inputs.length;
        }
        int left = play(2 * node);
        int right = play(2 * node + 1);
        long leftCode = firstCodeOf(left);
        long rightCode = firstCodeOf(right);
        if (leftCode == rightCode) {
            return breakTie(node, left, right, leftCode);
        }
        losers[node] = leftCode < rightCode ? right : left;
        codes[node] = Math.max(leftCode, rightCode);
        return leftCode < rightCode ? left : right;
    }

    private long firstCodeOf(int input) {
        return inputs[input] instanceof RowCursor row ? codeOf(0, digitOf(row, 0)) : EXHAUSTED;
    }

    private RowCursor input(int number) {
        return Objects.requireNonNull(inputs[number]);
    }

    private static long codeOf(int offset, long digit) {
        return (long) (LAST_OFFSET - offset) << DIGIT_BITS | digit;
    }

    private static int offsetOf(long code) {
        return LAST_OFFSET - (int) (code >>> DIGIT_BITS);
    }

    private static long digitOf(RowCursor row, int offset) {
        int at = row.keyFrom() + DIGIT_BYTES * offset;
        long bytes = KeyWords.at(row.bytes(), at, row.stateFrom()) >>> (Long.SIZE - DIGIT_BYTES * Byte.SIZE);
        return bytes << LENGTH_BITS | Math.min(row.stateFrom() - at, GOES_ON);
    }
}
