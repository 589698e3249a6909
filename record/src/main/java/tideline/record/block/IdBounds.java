package tideline.record.block;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import tideline.record.column.TextSlices;

/**
 * Some ids in ascending order, among which a row's id can be placed. That is done for every row of a depot's log, so it
 * allocates nothing, and goes by an id's first eight bytes unless they leave the matter open. Immutable.
 */
final class IdBounds {
    static final IdBounds NONE = new IdBounds(List.of());

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final byte[][] ids;

    /** Filled up to a power of two, with at least one that is above them all. */
    private final long[] words;

    IdBounds(List<byte[]> ids) {
        this.ids = ids.toArray(byte[][]::new);
        words = new long[Integer.highestOneBit(2 * ids.size() + 1)];
        Arrays.fill(words, Long.MAX_VALUE);
        for (int i = 0; i < ids.size(); i++) {
            words[i] = firstWord(Arrays.copyOf(ids.get(i), Long.BYTES), 0, Long.BYTES);
        }
    }

    int countAtOrBelow(DecodedBlock block, int row) {
        byte[] text = block.text();
        int from = block.idOffset(row);
        int length = block.idLength(row);
        long word = firstWord(text, from, length);
        int count = 0;
        // By arithmetic, since ids come in no order and a branch would be mispredicted half of the time.
        for (int step = words.length >> 1; step > 0; step >>= 1) {
            count += step & (int) ((words[count + step - 1] - word) >> (Long.SIZE - 1));
        }
        for (int above = words[count] == word ? ids.length : count; count < above; ) {
            int middle = (count + above) >>> 1;
            if (Arrays.compareUnsigned(ids[middle], 0, ids[middle].length, text, from, from + length) <= 0) {
                count = middle + 1;
            } else {
                above = middle;
            }
        }
        return count;
    }

    /** Without its last bit, so that it is not negative. The text must have {@link TextSlices#SLACK}. */
    private static long firstWord(byte[] text, int from, int length) {
        return ((long) WORDS.get(text, from) & -1L << (Byte.SIZE * Math.max(0, Long.BYTES - length))) >>> 1;
    }
}
