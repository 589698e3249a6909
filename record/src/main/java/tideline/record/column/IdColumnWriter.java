package tideline.record.column;

import static tideline.record.column.IdColumn.CONTINUES_RUN;
import static tideline.record.column.IdColumn.NEW;
import static tideline.record.column.IdColumn.REPEATS;
import static tideline.record.column.IdColumn.STARTS_RUN;

/** Writes an {@link IdColumn}. */
public final class IdColumnWriter {
    private static final int MAX_SUFFIX = 0xff;

    private final TextWriter writer;
    private final byte[] text;
    private final TextDictionary known;
    private final TextCells newIds;

    /** For each slot of {@link RowOrigins}, the two ids that its writer's next may be the successor of, by code. */
    private final long[] predecessors;

    /** The predecessors' {@link #tailOf tails}, which rule out nearly all without a visit to their distant text. */
    private final byte[] tails;

    private final int suffix;

    private IdColumnWriter(long[] ids, TextWriter writer) {
        this.writer = writer;
        this.text = writer.text;
        this.known = new TextDictionary(ids.length / 4);
        this.newIds = new TextCells(ids.length / 2);
        this.predecessors = new long[2 * writer.origins.slotsFor(ids.length)];
        this.tails = new byte[predecessors.length];
        this.suffix = suffixOf(ids[0]);
    }

    public static void write(TextCells ids, TextWriter writer) {
        if (ids.size() < TextWriter.LEAST_TO_STYLE) {
            writer.write(ids);
        } else {
            new IdColumnWriter(ids.slices(), writer).write(ids.slices(), ids.rows());
        }
    }

    private void write(long[] ids, int[] rows) {
        long[] codes = new long[ids.length];
        for (int i = 0; i < ids.length; i++) {
            writer.fetchAhead(ids, i);
            codes[i] = codeOf(ids[i], rows[i]);
        }
        writer.packer.out.oneByte(suffix);
        writer.packer.numbers(codes);
        writer.packer.out.varLong(newIds.size());
        writer.write(newIds);
    }

    private int codeOf(long id, int row) {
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
        return code;
    }

    private int lookUp(long id, int row) {
        int number = known.add(text, id);
        if (number < newIds.size()) {
            return REPEATS + number;
        }
        newIds.add(id, row);
        return NEW;
    }

    /** How many bytes follow the last digit, provided that they are not just the rest of a number or a word. */
    private int suffixOf(long id) {
        int end = TextSlices.end(id);
        while (end > TextSlices.offset(id) && !ValueSyntax.isDigit(text[end - 1])) {
            end--;
        }
        boolean separate = end > TextSlices.offset(id) && !Character.isLetter(text[end]);
        return separate ? Math.min(TextSlices.end(id) - end, MAX_SUFFIX) : 0;
    }

    /** The last two characters before the suffix, read as a number below 100. A successor's is one more. */
    private byte tailOf(long id) {
        int length = TextSlices.length(id) - suffix;
        int tens = length > 1 ? text[TextSlices.offset(id) + length - 2] & 0xff : 0;
        int units = length > 0 ? text[TextSlices.offset(id) + length - 1] & 0xff : 0;
        return (byte) ((10 * tens + units) % 100);
    }

    private boolean follows(long id, byte tail, int place) {
        return tail == (tails[place] + 1) % 100 && follows(id, predecessors[place]);
    }

    private boolean follows(long id, long earlier) {
        int last = TextSlices.length(id) - 1 - suffix;
        if (TextSlices.length(id) != TextSlices.length(earlier) || last < 0) {
            return false;
        }
        int now = TextSlices.offset(id);
        int before = TextSlices.offset(earlier);
        for (; last > 0 && text[before + last] == '9'; last--) {
            if (text[now + last] != '0') {
                return false;
            }
        }
        return text[now + last] == text[before + last] + 1
                && IdColumn.staysAscii(text[before + last])
                && TextSlices.equal(text, TextSlices.of(now, last), TextSlices.of(before, last))
                && TextSlices.equal(text, suffixIn(id), suffixIn(earlier));
    }

    private long suffixIn(long id) {
        return TextSlices.of(TextSlices.end(id) - suffix, suffix);
    }
}
