package tideline.record.block;

import tideline.clock.MalformedException;

/**
 * A value's text with <i>holes</i> where its numbers were: {@code {"at":"2027-01-04","mm":3.25}} is
 * {@code {"at":"#-#-#","mm":#.#}}.
 */
final class Template {
    /** The marks for holes. Neither byte occurs in UTF-8. */
    static final byte DECIMAL = (byte) 0xff;

    static final byte HEX = (byte) 0xfe;

    static final int MAX_HOLES = 64;

    /** The text before each hole, and then that after the last. */
    private final long[] literals;

    Template(byte[] text, long slice) {
        Longs parts = new Longs(2);
        int start = Slices.offset(slice);
        for (int at = start; at < Slices.end(slice); at++) {
            if (isMark(text[at])) {
                parts.add(Slices.of(start, at - start));
                start = at + 1;
                MalformedException.unless(parts.size() <= MAX_HOLES, "too many holes");
            }
        }
        parts.add(Slices.of(start, Slices.end(slice) - start));
        literals = parts.toArray();
    }

    static boolean isMark(byte character) {
        return character == DECIMAL || character == HEX;
    }

    int holeCount() {
        return literals.length - 1;
    }

    /** Makes the text of each of this template's values, and puts its slice at its place among the column's. */
    void fill(Hole[] holes, int[] places, long[] values, TextReader out) {
        for (int member = 0; member < places.length; member++) {
            values[places[member]] = holes.length == 0 ? literals[0] : append(holes, member, out);
        }
    }

    private long append(Hole[] holes, int member, TextReader out) {
        int start = out.end();
        for (int hole = 0; hole < holes.length; hole++) {
            out.append(literals[hole]);
            if (out.text[Slices.end(literals[hole])] == DECIMAL) {
                holes[hole].appendDecimal(member, out);
            } else {
                holes[hole].appendHex(member, out);
            }
        }
        out.append(literals[holes.length]);
        return out.sliceFrom(start);
    }
}
