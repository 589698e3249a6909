package tideline.record.column;

import java.util.BitSet;
import java.util.HexFormat;

/**
 * Says whether bytes are legal as an id or a value. Whatever lets a client's write in must be at least as strict.
 *
 * <p>Every replica runs this on every value, and most values are a few digits, which a JSON library would take ten
 * times as long to set up for as this takes to check. Each method for a part of the grammar returns the position
 * after what it matched, or {@link #BAD}.
 */
public final class ValueSyntax {
    /** Past every end, so that a failure falls through all later bounds checks. */
    private static final int BAD = Integer.MAX_VALUE;

    private ValueSyntax() {}

    /** Whether this is well-formed UTF-8: no overlong forms, surrogates or code points beyond U+10FFFF. */
    public static boolean isUtf8(byte[] text, int offset, int length) {
        int end = offset + length;
        int at = offset;
        while (at < end) {
            at = text[at] >= 0 ? at + 1 : wideCharacter(text, at, end);
        }
        return at == end;
    }

    /** Whether this is exactly one RFC 8259 value, in UTF-8, with no line break in it. Any depth is allowed. */
    public static boolean isJson(byte[] text, int offset, int length) {
        int end = offset + length;
        return scalar(text, offset, end) == end || spaces(text, value(text, offset, end), end) == end;
    }

    /** Where the value that starts here ends, if {@link #isJson} would accept it, and otherwise beyond {@code end}. */
    public static int endOfJson(byte[] text, int start, int end) {
        int at = is(text, start, end, '{') || is(text, start, end, '[')
                ? value(text, start, end)
                : scalar(text, start, end);
        while (at <= end && (text[at - 1] == ' ' || text[at - 1] == '\t')) {
            at--;
        }
        return at;
    }

    private static int value(byte[] text, int start, int end) {
        BitSet inObject = new BitSet();
        int depth = 0;
        int at = start;
        do {
            at = spaces(text, depth > 0 && inObject.get(depth) ? memberName(text, at, end) : at, end);
            if (is(text, at, end, '{') || is(text, at, end, '[')) {
                inObject.set(++depth, text[at] == '{');
                at = spaces(text, at + 1, end);
                if (!is(text, at, end, closer(inObject, depth))) {
                    continue;
                }
            } else {
                at = spaces(text, scalar(text, at, end), end);
            }
            while (depth > 0 && is(text, at, end, closer(inObject, depth))) {
                depth--;
                at = spaces(text, at + 1, end);
            }
            at = depth == 0 ? at : word(text, at, end, ",");
        } while (depth > 0 && at < end);
        return depth == 0 ? at : BAD;
    }

    private static char closer(BitSet inObject, int depth) {
        return inObject.get(depth) ? '}' : ']';
    }

    private static int memberName(byte[] text, int start, int end) {
        int at = spaces(text, start, end);
        return is(text, at, end, '"') ? word(text, spaces(text, string(text, at, end), end), end, ":") : BAD;
    }

    private static int scalar(byte[] text, int at, int end) {
        if (at >= end) {
            return BAD;
        }
        return switch (text[at]) {
            case '"' -> string(text, at, end);
            case 't' -> word(text, at, end, "true");
            case 'f' -> word(text, at, end, "false");
            case 'n' -> word(text, at, end, "null");
            default -> number(text, at, end);
        };
    }

    private static int number(byte[] text, int start, int end) {
        int at = text[start] == '-' ? start + 1 : start;
        at = is(text, at, end, '0') ? at + 1 : digits(text, at, end);
        if (is(text, at, end, '.')) {
            at = digits(text, at + 1, end);
        }
        if (is(text, at, end, 'e') || is(text, at, end, 'E')) {
            boolean signed = is(text, at + 1, end, '+') || is(text, at + 1, end, '-');
            at = digits(text, at + (signed ? 2 : 1), end);
        }
        return at;
    }

    private static int digits(byte[] text, int start, int end) {
        int at = start;
        while (at < end && isDigit(text[at])) {
            at++;
        }
        return at > start ? at : BAD;
    }

    static int string(byte[] text, int quote, int end) {
        for (int at = plainWords(text, quote + 1, end); at < end; ) {
            byte next = text[at];
            if (next >= ' ' && next != '"' && next != '\\') {
                at++;
            } else if (next == '"') {
                return at + 1;
            } else if (next == '\\') {
                at = plainWords(text, escape(text, at + 1, end), end);
            } else {
                at = wideCharacter(text, at, end);
            }
        }
        return BAD;
    }

    /** Skips eight bytes at a time while all are printable ASCII that needs no escape. */
    private static int plainWords(byte[] text, int start, int end) {
        int at = start;
        for (; end - at >= Long.BYTES; at += Long.BYTES) {
            long word = (long) TextSlices.WORDS.get(text, at);
            long controlOrWide = ((word - ' ' * TextSlices.LOW_BITS) | word) & TextSlices.TOP_BITS;
            if ((controlOrWide | TextSlices.matches(word, '"') | TextSlices.matches(word, '\\')) != 0) {
                break;
            }
        }
        return at;
    }

    private static int escape(byte[] text, int at, int end) {
        if (!is(text, at, end, 'u')) {
            return at < end && "\"\\/bfnrt".indexOf(text[at]) >= 0 ? at + 1 : BAD;
        }
        for (int digit = at + 1; digit <= at + 4; digit++) {
            if (digit >= end || !HexFormat.isHexDigit(text[digit])) {
                return BAD;
            }
        }
        return at + 5;
    }

    /** A character of two to four bytes. */
    private static int wideCharacter(byte[] text, int at, int end) {
        int length = Integer.numberOfLeadingZeros(~text[at] << 24);
        if (length < 2 || length > 4 || length > end - at) {
            return BAD;
        }
        int code = text[at] & (0x7f >> length);
        for (int i = at + 1; i < at + length; i++) {
            if ((text[i] & 0xc0) != 0x80) {
                return BAD;
            }
            code = code << 6 | (text[i] & 0x3f);
        }
        int least = length == 2 ? 0x80 : length == 3 ? 0x800 : 0x10000;
        boolean surrogate = code >= Character.MIN_SURROGATE && code <= Character.MAX_SURROGATE;
        return code >= least && code <= Character.MAX_CODE_POINT && !surrogate ? at + length : BAD;
    }

    private static int word(byte[] text, int at, int end, String word) {
        for (int i = 0; i < word.length(); i++) {
            if (!is(text, at + i, end, word.charAt(i))) {
                return BAD;
            }
        }
        return at + word.length();
    }

    static int spaces(byte[] text, int start, int end) {
        int at = start;
        while (is(text, at, end, ' ') || is(text, at, end, '\t')) {
            at++;
        }
        return at;
    }

    private static boolean is(byte[] text, int at, int end, char expected) {
        return at < end && text[at] == expected;
    }

    static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }
}
