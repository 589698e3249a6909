package tideline.record.block;

import static tideline.record.block.IdColumn.CONTINUES_RUN;
import static tideline.record.block.IdColumn.NEW;
import static tideline.record.block.IdColumn.REPEATS;
import static tideline.record.block.IdColumn.STARTS_RUN;

/** Writes an {@link IdColumn}. */
final class IdSink implements ColumnSink {
    private static final int MAX_SUFFIX = 0xff;

    private final TextWriter writer;
    private final byte[] text;
    private final long[] codes;
    private final Dictionary known;
    private final Cells newIds;
    private final long[] predecessors;

    /** The predecessors' {@link #tailOf tails}, which rule out nearly all without a visit to their distant text. */
    private final byte[] tails;

    private int suffix;
    private int size;

    private IdSink(int count, TextWriter writer) {
        this.writer = writer;
        this.text = writer.text;
        this.codes = new long[count];
        this.known = new Dictionary(text, count / 4);
        this.newIds = new Cells(count, writer);
        this.predecessors = new long[2 * writer.origins.slotsFor(count)];
        this.tails = new byte[predecessors.length];
    }

    static ColumnSink of(int count, TextWriter writer) {
        return count < TextWriter.LEAST_TO_STYLE ? new Cells(count, writer) : new IdSink(count, writer);
    }

    @Override
    public void add(long id, int row) {
        if (size == 0) {
            suffix = suffixOf(id);
        }
        int slot = 2 * writer.origins.slotOf(row, predecessors.length >> 1);
        byte tail = tailOf(id);
        int code = follows(id, tail, slot + CONTINUES_RUN)
                ? CONTINUES_RUN
                : follows(id, tail, slot + STARTS_RUN) ? STARTS_RUN : lookUp(id, row);
        if (code < REPEATS) {
            int remembered = slot + (code == NEW ? STARTS_RUN : CONTINUES_RUN);
            predecessors[remembered] = id;
            tails[remembered] = tail;
        }
        codes[size++] = code;
    }

    @Override
    public void write() {
        writer.packer.out.oneByte(suffix);
        writer.packer.numbers(codes);
        writer.packer.out.varLong(newIds.size());
        newIds.write();
    }

    private int lookUp(long id, int row) {
        int number = known.add(id);
        if (number < newIds.size()) {
            return REPEATS + number;
        }
        newIds.add(id, row);
        return NEW;
    }

    /** How many bytes follow the last digit, provided that they are not just the rest of a number or a word. */
    private int suffixOf(long id) {
        int end = Slices.end(id);
        while (end > Slices.offset(id) && !Syntax.isDigit(text[end - 1])) {
            end--;
        }
        boolean separate = end > Slices.offset(id) && !Character.isLetter(text[end]);
        return separate ? Math.min(Slices.end(id) - end, MAX_SUFFIX) : 0;
    }

    /** The last two characters before the suffix, read as a number below 100. A successor's is one more. */
    private byte tailOf(long id) {
        int length = Slices.length(id) - suffix;
        int tens = length > 1 ? text[Slices.offset(id) + length - 2] & 0xff : 0;
        int units = length > 0 ? text[Slices.offset(id) + length - 1] & 0xff : 0;
        return (byte) ((10 * tens + units) % 100);
    }

    private boolean follows(long id, byte tail, int place) {
        return tail == (tails[place] + 1) % 100 && follows(id, predecessors[place]);
    }

    private boolean follows(long id, long earlier) {
        int last = Slices.length(id) - 1 - suffix;
        if (Slices.length(id) != Slices.length(earlier) || last < 0) {
            return false;
        }
        int now = Slices.offset(id);
        int before = Slices.offset(earlier);
        for (; last > 0 && text[before + last] == '9'; last--) {
            if (text[now + last] != '0') {
                return false;
            }
        }
        return text[now + last] == text[before + last] + 1
                && IdColumn.staysAscii(text[before + last])
                && Slices.equal(text, Slices.of(now, last), Slices.of(before, last))
                && Slices.equal(text, suffixIn(id), suffixIn(earlier));
    }

    private long suffixIn(long id) {
        return Slices.of(Slices.end(id) - suffix, suffix);
    }
}
