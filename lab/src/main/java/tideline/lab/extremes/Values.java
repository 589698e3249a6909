package tideline.lab.extremes;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Every field's value: a stretch of one long text, at a place that depends on which edit and field it is. */
final class Values {
    private static final int PLACES = 16 << 20;
    private static final int MAX_VALUE_BYTES = 1 << 20;
    private static final char[] TEXT = text();

    private Values() {}

    static void append(Load load, long edit, int field, StringBuilder out) {
        out.append(TEXT, place(load, edit, field), load.valueBytes());
    }

    static boolean matches(Load load, long edit, int field, char[] value, int from, int length) {
        int place = place(load, edit, field);
        return Arrays.equals(TEXT, place, place + load.valueBytes(), value, from, from + length);
    }

    /** A compressible value is a few random letters and then the repeated one, with which the text ends. */
    private static int place(Load load, long edit, int field) {
        int mixed = new SplittableRandom(load.name().hashCode() + (edit << 20) + field).nextInt(PLACES);
        return load.compressible() ? PLACES - 1 - mixed % 64 : mixed;
    }

    private static char[] text() {
        char[] text = new char[PLACES + MAX_VALUE_BYTES];
        var random = new SplittableRandom(0);
        for (int i = 0; i < text.length; i++) {
            text[i] = i < PLACES ? (char) ('a' + random.nextInt(26)) : '.';
        }
        return text;
    }
}
