package tideline.record.page;

import java.util.Arrays;
import org.agrona.collections.LongArrayList;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.LongTable;

/** Gives each clock of a page a small number: first the {@link NumberedHeads}, and then the others, which the page lists. */
final class PageClocks {
    private final NumberedHeads heads;
    private final LongArrayList others = new LongArrayList();
    private final LongTable otherNumbersFromOne = new LongTable(0);

    PageClocks(NumberedHeads heads) {
        this.heads = heads;
    }

    static PageClocks readFrom(ByteReader in, NumberedHeads heads) {
        PageClocks clocks = new PageClocks(heads);
        in.list(ByteReader::fixedLong).forEach(clocks.others::add);
        return clocks;
    }

    void writeTo(ByteWriter out) {
        out.varLong(others.size());
        Arrays.stream(others.toLongArray()).forEach(out::fixedLong);
    }

    int size() {
        return heads.clocks.length + others.size();
    }

    int numberOf(long id) {
        int head = heads.numberOf(id);
        if (head >= 0) {
            return head;
        }
        if (otherNumbersFromOne.get(id) == 0) {
            others.addLong(id);
            otherNumbersFromOne.raise(id, size());
        }
        return (int) otherNumbersFromOne.get(id) - 1;
    }

    long id(int number) {
        return isHead(number) ? heads.clocks[number] : others.getLong(number - heads.clocks.length);
    }

    /** Whether the map itself says that this write is held, with no need of the lineage. */
    boolean isBelowHead(int number, long tick) {
        return isHead(number) && tick <= heads.ticks[number];
    }

    /** Counts a head's ticks back from its last, since a trimmed snapshot has only the late ones. Its own inverse. */
    long mirror(int number, long tick) {
        return isHead(number) ? heads.ticks[number] - tick : tick;
    }

    private boolean isHead(int number) {
        return number < heads.clocks.length;
    }
}
