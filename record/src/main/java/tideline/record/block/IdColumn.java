package tideline.record.block;

import tideline.clock.MalformedException;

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
    private static final int CONTINUES_RUN = 0;

    /** The successor of the last new id that the writer brought. */
    private static final int STARTS_RUN = 1;

    private static final int NEW = 2;

    /** This and all higher codes: the first new id again, the second, and so on. */
    private static final int REPEATS = 3;

    private final Origins origins;
    private final int suffix;
    private final Numbers codes;
    private final TextColumn newColumn;
    private final long[] newIds;
    private int newCount;

    /** For each slot of {@link Origins}, the two ids that its writer's next may be the successor of, by code. */
    private final long[] predecessors;

    private IdColumn(int count, TextReader reader) {
        super(reader);
        origins = reader.origins;
        suffix = reader.unpacker.in.oneByte();
        codes = reader.unpacker.numbers(count);
        newIds = new long[(int) reader.unpacker.in.upTo(count)];
        newColumn = reader.open(newIds.length, Content.UTF8);
        predecessors = new long[2 * origins.slotsFor(count)];
    }

    static TextColumn open(int count, TextReader reader) {
        return count < TextWriter.LEAST_TO_STYLE ? reader.open(count, Content.UTF8) : new IdColumn(count, reader);
    }

    static void write(long[] ids, int[] rows, TextWriter writer) {
        if (ids.length < TextWriter.LEAST_TO_STYLE) {
            writer.write(ids, rows);
            return;
        }
        int suffix = suffixOf(ids, writer.text);
        long[] predecessors = new long[2 * writer.origins.slotsFor(ids.length)];
        Dictionary known = new Dictionary(ids.length / 2);
        Cells newIds = new Cells(ids.length / 2);
        long[] codes = new long[ids.length];
        for (int i = 0; i < ids.length; i++) {
            writer.fetchAhead(ids, i);
            int slot = 2 * writer.origins.slotOf(rows[i], predecessors.length / 2);
            boolean continues = follows(ids[i], predecessors[slot + CONTINUES_RUN], suffix, writer.text);
            if (continues || follows(ids[i], predecessors[slot + STARTS_RUN], suffix, writer.text)) {
                codes[i] = continues ? CONTINUES_RUN : STARTS_RUN;
                predecessors[slot + CONTINUES_RUN] = ids[i];
                continue;
            }
            int number = known.add(writer.text, ids[i]);
            codes[i] = number < newIds.size() ? REPEATS + number : NEW;
            if (codes[i] == NEW) {
                newIds.add(ids[i], rows[i]);
                predecessors[slot + STARTS_RUN] = ids[i];
            }
        }
        writer.packer.out.oneByte(suffix);
        writer.packer.numbers(codes);
        writer.packer.out.varLong(newIds.size());
        writer.write(newIds);
    }

    @Override
    void append(int row) {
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
        MalformedException.unless(Slices.length(id) > suffix, "an id follows none");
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

    private static boolean staysAscii(byte beforeAdding) {
        return beforeAdding >= 0 && beforeAdding < Byte.MAX_VALUE;
    }

    /** The fewest bytes after the last digit among the first few ids, or 0 if one of them has no digit. */
    private static int suffixOf(long[] ids, byte[] text) {
        int fewest = 0xff;
        for (int i = 0; i < Math.min(ids.length, 16); i++) {
            int end = Slices.end(ids[i]);
            while (end > Slices.offset(ids[i]) && !Syntax.isDigit(text[end - 1])) {
                end--;
            }
            fewest = Math.min(fewest, end > Slices.offset(ids[i]) ? Slices.end(ids[i]) - end : 0);
        }
        return fewest;
    }

    private static boolean follows(long id, long earlier, int suffix, byte[] text) {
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
                && staysAscii(text[before + last])
                && Slices.equal(text, Slices.of(now, last), Slices.of(before, last))
                && Slices.equal(
                        text,
                        Slices.of(Slices.end(id) - suffix, suffix),
                        Slices.of(Slices.end(earlier) - suffix, suffix));
    }
}
