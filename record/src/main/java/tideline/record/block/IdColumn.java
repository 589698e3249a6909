package tideline.record.block;

import tideline.clock.MalformedException;
import tideline.record.Key;

/**
 * The ids of one collection. Records are popular, or are visited in order, or are new to the block, so each id gets a
 * code that says which, and only the new ones are written out, as a column of text.
 *
 * <p>An id's <i>successor</i> is the id with one added to its last digits, which may stand before a suffix that has one
 * length for the whole column. A writer's <i>run</i> ends at the last id that it reached that way, whatever it has
 * written since.
 */
final class IdColumn extends TextColumn {
    /** The successor of the end of the writer's run. */
    static final int CONTINUES_RUN = 0;

    /** The successor of the last new id that the writer brought. */
    static final int STARTS_RUN = 1;

    static final int NEW = 2;

    /** This and all higher codes: the first new id again, the second, and so on. */
    static final int REPEATS = 3;

    private final Origins origins;
    private final Numbers codes;
    private final TextColumn newColumn;
    private final long[] newIds;
    private int newCount;

    /** For each slot of {@link Origins}. */
    private final long[] lastNewIds;

    private final Runs runs;

    private IdColumn(int count, TextReader reader) {
        super(reader);
        origins = reader.origins;
        lastNewIds = new long[origins.slotsFor(count)];
        runs = new Runs(lastNewIds.length, reader.unpacker.in.oneByte(), (int) reader.unpacker.in.upTo(Key.MAX_ID_BYTES));
        codes = reader.unpacker.numbers(count);
        newIds = new long[(int) reader.unpacker.in.upTo(count)];
        newColumn = reader.open(newIds.length, Content.UTF8);
    }

    static TextColumn open(int count, TextReader reader) {
        return count < TextWriter.LEAST_TO_STYLE ? reader.open(count, Content.UTF8) : new IdColumn(count, reader);
    }

    @Override
    void append(int row) {
        int code = codes.below(REPEATS + newCount);
        int slot = origins.slotOf(row, lastNewIds.length);
        if (code < NEW) {
            if (code == STARTS_RUN) {
                runs.startAfter(out.text, lastNewIds[slot], slot);
            }
            runs.appendNext(slot, out);
        } else if (code == NEW) {
            lastNewIds[slot] = appendNew(row);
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
}
