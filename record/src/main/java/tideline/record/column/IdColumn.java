package tideline.record.column;

import tideline.base.bytes.MalformedException;

/**
 * The ids of one collection. Records are popular, or are visited in order, or are new to the block, so each id gets a
 * code that says which, and only the new ones are written out, as a column of text.
 *
 * <p>An id's <i>successor</i> is the id with one added to its last digits, which may stand before a suffix that has one
 * length for the whole column. A writer's <i>run</i> ends at the last id that it reached that way, whatever it has
 * written since.
 */
public final class IdColumn extends TextColumn {
    /** The successor of the end of the writer's run. */
    static final int CONTINUES_RUN = 0;

    /** The successor of the last new id that the writer brought. */
    static final int STARTS_RUN = 1;

    static final int NEW = 2;

    /** This and all higher codes: the first new id again, the second, and so on. */
    static final int REPEATS = 3;

    private final RowOrigins origins;
    private final int suffix;
    private final NumberReader codes;
    private final TextColumn newColumn;
    private final long[] newIds;
    private int newCount;

    /** For each slot of {@link RowOrigins}, the two ids that its writer's next may be the successor of, by code. */
    private final long[] predecessors;

    private IdColumn(int count, TextReader reader) {
        super(reader);
        origins = reader.origins;
        suffix = reader.unpacker.in.oneByte();
        codes = reader.unpacker.numbers(count);
        newIds = new long[(int) reader.unpacker.in.upTo(count)];
        newColumn = reader.open(newIds.length, ValueKind.UTF8);
        predecessors = new long[2 * origins.slotsFor(count)];
    }

    public static TextColumn open(int count, TextReader reader) {
        return count < TextWriter.LEAST_TO_STYLE ? reader.open(count, ValueKind.UTF8) : new IdColumn(count, reader);
    }

    @Override
    public void append(int row) {
        int code = codes.below(REPEATS + newCount);
        int slot = 2 * origins.slotOf(row, predecessors.length >> 1);
        if (code < NEW) {
            predecessors[slot + CONTINUES_RUN] = appendSuccessor(predecessors[slot + code]);
        } else if (code == NEW) {
            predecessors[slot + STARTS_RUN] = appendNew(row);
        } else {
            out.append(out.text, newIds[code - REPEATS]);
        }
    }

    private long appendNew(int row) {
        MalformedException.unless(newCount < newIds.length, "too many new ids");
        int start = out.end();
        newColumn.append(row);
        newIds[newCount] = out.sliceFrom(start);
        return newIds[newCount++];
    }

    private long appendSuccessor(long id) {
        MalformedException.unless(TextSlices.length(id) > suffix, "an id follows none");
        byte[] text = out.text;
        int start = out.end();
        out.append(text, id);
        int last = out.end() - 1 - suffix;
        for (; last > start && text[last] == '9'; last--) {
            text[last] = '0';
        }
        MalformedException.unless(staysAscii(text[last]++), "an id has no successor");
        return out.sliceFrom(start);
    }

    static boolean staysAscii(byte beforeAdding) {
        return beforeAdding >= 0 && beforeAdding < Byte.MAX_VALUE;
    }
}
