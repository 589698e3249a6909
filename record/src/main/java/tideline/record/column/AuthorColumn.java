package tideline.record.column;

import java.util.Arrays;
import tideline.base.bytes.MalformedException;

/**
 * A block's column of users' names. A replica has a few users at a time, so each name is a code: 0 for the next name of an
 * inner column, and otherwise how far back it lies among the names that this column has spelt for the same writer.
 */
public final class AuthorColumn extends TextColumn {
    private static final int MOST_STEPS_BACK = 16;

    private final NumberReader codes;
    private final TextColumn spelt;
    private final Spelt earlier;

    /** The names so far, each linked to the one before it from the same writer. They count from 1, and 0 is none. */
    private static final class Spelt {
        final int[] lastOfWriter;
        final int[] before;
        final long[] slices;
        int count;

        Spelt(int writers, int most) {
            lastOfWriter = new int[writers];
            before = new int[most + 1];
            slices = new long[most + 1];
        }

        void add(int writer, long slice) {
            slices[++count] = slice;
            before[count] = lastOfWriter[writer];
            lastOfWriter[writer] = count;
        }
    }

    private AuthorColumn(int count, TextReader reader) {
        super(reader);
        int speltCount = (int) reader.unpacker.in.upTo(count);
        codes = reader.unpacker.numbers(count);
        spelt = reader.open(speltCount, ValueKind.BYTES);
        earlier = new Spelt(reader.origins.writers(), speltCount);
    }

    /** The names are left unchecked. */
    public static TextColumn open(int count, TextReader reader) {
        return count == 1 ? reader.open(count, ValueKind.BYTES) : new AuthorColumn(count, reader);
    }

    public static void write(TextCells cells, TextWriter writer) {
        long[] names = cells.slices();
        if (names.length == 1) {
            writer.write(cells);
            return;
        }
        var earlier = new Spelt(writer.origins.writers(), names.length);
        long[] codes = new long[names.length];
        int[] speltRows = new int[names.length];
        for (int i = 0; i < names.length; i++) {
            writer.fetchAhead(names, i);
            int origin = writer.origins.writerOfRow()[cells.rows()[i]];
            codes[i] = stepsBackTo(names[i], earlier.lastOfWriter[origin], earlier, writer.text);
            if (codes[i] == 0) {
                speltRows[earlier.count] = cells.rows()[i];
                earlier.add(origin, names[i]);
            }
        }
        writer.packer.out.varLong(earlier.count);
        writer.packer.numbers(codes);
        writer.write(Arrays.copyOfRange(earlier.slices, 1, earlier.count + 1), Arrays.copyOf(speltRows, earlier.count));
    }

    @Override
    public void append(int row) {
        int origin = out.origins.writerOfRow()[row];
        int steps = codes.below(MOST_STEPS_BACK + 1);
        if (steps == 0) {
            MalformedException.unless(earlier.count + 1 < earlier.slices.length, "too few names");
            earlier.add(origin, spelt.next(row));
            return;
        }
        int name = earlier.lastOfWriter[origin];
        for (; steps > 1; steps--) {
            name = earlier.before[name];
        }
        MalformedException.unless(name > 0, "no such earlier name");
        long slice = earlier.slices[name];
        int length = TextSlices.length(slice);
        System.arraycopy(out.text, TextSlices.offset(slice), out.text, out.claim(length), length);
    }

    private static int stepsBackTo(long wanted, int last, Spelt earlier, byte[] text) {
        for (int name = last, steps = 1; name > 0 && steps <= MOST_STEPS_BACK; name = earlier.before[name], steps++) {
            long known = earlier.slices[name];
            if (Arrays.equals(
                    text,
                    TextSlices.offset(known),
                    TextSlices.end(known),
                    text,
                    TextSlices.offset(wanted),
                    TextSlices.end(wanted))) {
                return steps;
            }
        }
        return 0;
    }
}
