package tideline.record.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.record.Key;
import tideline.record.Write;

/** One write, where it lies in a decoded block. */
public record Row(DecodedBlock block, int index) {
    /** By key, and then as the merge rules rank writes, the lowest first. */
    public static final Comparator<Row> ORDER = ((Comparator<Row>) Row::compareKeys)
            .thenComparingLong(Row::stamp)
            .thenComparingLong(Row::clock)
            .thenComparingLong(Row::tick);

    public static Stream<Row> allOf(DecodedBlock block) {
        return IntStream.range(0, block.size()).mapToObj(index -> new Row(block, index));
    }

    /** As {@link Key#ORDER} does. */
    public int compareKeys(Row other) {
        int order = shape().collection().compareTo(other.shape().collection());
        int from = block.idOffset(index);
        int otherFrom = other.block.idOffset(other.index);
        return order != 0
                ? order
                : Arrays.compareUnsigned(
                        block.text(),
                        from,
                        from + block.idLength(index),
                        other.block.text(),
                        otherFrom,
                        otherFrom + other.block.idLength(other.index));
    }

    /** Eight bytes of the id, padded with zeros, as an unsigned number that sorts as they do. */
    public long idWord(int offset) {
        long word = 0;
        for (int i = offset, from = block.idOffset(index), length = block.idLength(index);
                i < offset + Long.BYTES;
                i++) {
            word = word << Byte.SIZE | (i < length ? Byte.toUnsignedLong(block.text()[from + i]) : 0);
        }
        return word;
    }

    public Key key() {
        return new Key(
                shape().collection(), new String(block.text(), block.idOffset(index), block.idLength(index), UTF_8));
    }

    public WriteShape shape() {
        return block.shape(index);
    }

    public long clock() {
        return block.clock(index);
    }

    public long tick() {
        return block.tick(index);
    }

    public long stamp() {
        return block.stamp(index);
    }

    /** See {@link Block#rawBytes}. */
    public long rawBytes() {
        return block.rawBytes(index);
    }

    public Write write() {
        return block.write(index);
    }
}
