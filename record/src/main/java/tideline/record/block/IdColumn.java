package tideline.record.block;

import java.util.Arrays;
import tideline.clock.MalformedException;

/**
 * The ids of one collection. Records are popular, or are visited in order, or are new to the block, so each id gets a
 * code that says which, and only the new ones are written out, as a column of text.
 *
 * <p>An id's <i>successor</i> is the id with one added to its last digits, and a writer's <i>run</i> ends at the last
 * id that it reached that way, whatever it has written since.
 */
final class IdColumn {
    private static final int NEW = 0;
    private static final int CONTINUES_RUN = 1;

    /** This and the codes up to {@link #REPEATS}: the successor of the writer's last id, its last but one, and so on. */
    private static final int STARTS_RUN = 2;

    /** This and all higher codes: the first new id again, the second, and so on. */
    private static final int REPEATS = 6;

    private final byte[] text;
    private final long[] ids;
    private final int[] previousOfWriter;

    /** For each place, that of the end of its writer's run so far, or -1. */
    private final int[] runEnds;

    private IdColumn(byte[] text, long[] ids, int[] previousOfWriter) {
        this.text = text;
        this.ids = ids;
        this.previousOfWriter = previousOfWriter;
        this.runEnds = new int[ids.length];
    }

    static void write(long[] ids, int[] rows, TextWriter writer) {
        if (ids.length < TextWriter.LEAST_TO_STYLE) {
            writer.write(ids, rows);
            return;
        }
        IdColumn column = new IdColumn(writer.text, ids, writer.origins.previousOfWriter(rows));
        Dictionary newIds = new Dictionary(writer.text, ids.length / 2);
        byte[] tails = column.tails();
        int[] newRows = new int[ids.length];
        long[] codes = new long[ids.length];
        for (int i = 0; i < ids.length; i++) {
            int code = column.successorCode(i, tails);
            if (code == NEW) {
                int known = newIds.size();
                int number = newIds.add(ids[i]);
                code = number == known ? NEW : REPEATS + number;
                newRows[known] = rows[i];
            }
            codes[i] = code;
            column.noteRun(i, code);
        }
        writer.packer.numbers(codes);
        writer.write(newIds.entries(), Arrays.copyOf(newRows, newIds.size()));
    }

    static long[] read(int[] rows, TextReader reader) {
        if (rows.length < TextWriter.LEAST_TO_STYLE) {
            return reader.read(rows);
        }
        int[] codes = reader.unpacker.below(REPEATS + rows.length, rows.length);
        long[] newIds = reader.read(rowsOfNewIds(codes, rows));
        long[] ids = new long[rows.length];
        IdColumn column = new IdColumn(reader.text, ids, reader.origins.previousOfWriter(rows));
        for (int i = 0, seen = 0; i < ids.length; i++) {
            int code = codes[i];
            if (isSuccessor(code)) {
                ids[i] = column.appendSuccessor(column.predecessor(i, code), reader);
            } else {
                MalformedException.unless(code - REPEATS < seen, "repeats an id that has not come yet");
                ids[i] = newIds[code == NEW ? seen++ : code - REPEATS];
            }
            column.noteRun(i, code);
        }
        return ids;
    }

    private static int[] rowsOfNewIds(int[] codes, int[] rows) {
        int[] newRows = new int[rows.length];
        int count = 0;
        for (int i = 0; i < rows.length; i++) {
            newRows[count] = rows[i];
            count += codes[i] == NEW ? 1 : 0;
        }
        return Arrays.copyOf(newRows, count);
    }

    private static boolean isSuccessor(int code) {
        return code >= CONTINUES_RUN && code < REPEATS;
    }

    /** Or {@link #NEW} if no code makes it a successor. */
    private int successorCode(int i, byte[] tails) {
        if (follows(i, runEndBefore(i), tails)) {
            return CONTINUES_RUN;
        }
        int earlier = previousOfWriter[i];
        for (int code = STARTS_RUN; code < REPEATS && earlier >= 0; code++, earlier = previousOfWriter[earlier]) {
            if (follows(i, earlier, tails)) {
                return code;
            }
        }
        return NEW;
    }

    private int predecessor(int i, int code) {
        int earlier = code == CONTINUES_RUN ? runEndBefore(i) : previousOfWriter[i];
        for (int step = STARTS_RUN; step < code && earlier >= 0; step++) {
            earlier = previousOfWriter[earlier];
        }
        MalformedException.unless(earlier >= 0, "an id follows none");
        return earlier;
    }

    private int runEndBefore(int i) {
        return previousOfWriter[i] < 0 ? -1 : runEnds[previousOfWriter[i]];
    }

    private void noteRun(int i, int code) {
        runEnds[i] = isSuccessor(code) ? i : runEndBefore(i);
    }

    /** The last two characters of each id, read as a number below 100. A successor's is one more. */
    private byte[] tails() {
        byte[] tails = new byte[ids.length];
        for (int i = 0; i < ids.length; i++) {
            int end = Slices.end(ids[i]);
            int tens = Slices.length(ids[i]) > 1 ? text[end - 2] & 0xff : 0;
            tails[i] = (byte) ((10 * tens + (text[end - 1] & 0xff)) % 100);
        }
        return tails;
    }

    /** The tails rule out nearly all others without a visit to their text, which would miss the cache. */
    private boolean follows(int i, int earlier, byte[] tails) {
        if (earlier < 0
                || tails[i] != (tails[earlier] + 1) % 100
                || Slices.length(ids[i]) != Slices.length(ids[earlier])) {
            return false;
        }
        int id = Slices.offset(ids[i]);
        int before = Slices.offset(ids[earlier]);
        int last = Slices.length(ids[i]) - 1;
        for (; last > 0 && text[before + last] == '9'; last--) {
            if (text[id + last] != '0') {
                return false;
            }
        }
        return text[id + last] == (byte) (text[before + last] + 1)
                && Slices.equal(text, Slices.of(id, last), Slices.of(before, last));
    }

    private long appendSuccessor(int earlier, TextReader out) {
        MalformedException.unless(Slices.length(ids[earlier]) > 0, "empty id");
        int start = out.end();
        out.append(ids[earlier]);
        int last = out.end() - 1;
        for (; last > start && text[last] == '9'; last--) {
            text[last] = '0';
        }
        text[last]++;
        return out.sliceFrom(start);
    }
}
