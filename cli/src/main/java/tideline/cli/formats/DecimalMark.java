package tideline.cli.formats;

import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The two ways in which spreadsheets write numbers: {@code 1,234.5} and {@code 1.234,5}. */
enum DecimalMark {
    POINT("\\.", ","),
    COMMA(",", ".");

    /** A larger whole number is nearly always a code, such as a SIM card's, and JavaScript would round it. */
    private static final BigInteger LARGEST_WHOLE = BigInteger.ONE.shiftLeft(53);

    private static final Pattern NOT_A_DIGIT = Pattern.compile("\\D");

    private final Pattern number;

    /**
     * A leading zero or plus belongs to a code or a telephone number. So does a plain space unless there is a fraction,
     * and so does an E, as in 12E3, unless there is a fraction or a sign.
     */
    DecimalMark(String mark, String groupMark) {
        number = Pattern.compile("""
                (?<minus>[-\u2212])?
                (?=%1$s?\\d)
                (?<whole>
                    0 | [1-9]\\d*+
                  | [1-9]\\d{0,2} (?<group>[%2$s'\u2019\u00a0\u202f] | \\x20(?=.*%1$s)) \\d{3} (?:\\k<group>\\d{3})*+
                )?
                (?: %1$s (?<fraction>\\d++) (?<power>[eE][-+]?\\d{1,3})? | (?<signedPower>[eE][-+]\\d{1,3}) )?
                """.formatted(mark, groupMark), Pattern.COMMENTS);
    }

    static DecimalMark named(String name) {
        return switch (name) {
            case "point", "." -> POINT;
            case "comma", "," -> COMMA;
            default -> throw new IllegalArgumentException("--decimal is point or comma, and not '" + name + "'");
        };
    }

    /** The cell as a JSON number with the same digits, or null if it is no number when written in this way. */
    @Nullable
    String toJson(String cell) {
        Matcher parts = number.matcher(cell);
        if (!parts.matches()) {
            return null;
        }
        String whole = parts.group("whole") instanceof String digits ? digits : "0";
        whole = parts.group("group") == null
                ? whole
                : NOT_A_DIGIT.matcher(whole).replaceAll("");
        String rest = (parts.group("fraction") instanceof String fraction ? "." + fraction : "")
                + (parts.group("power") instanceof String power ? power : "")
                + (parts.group("signedPower") instanceof String power ? power : "");
        boolean isHuge = rest.isEmpty()
                && whole.length() > 15
                && (whole.length() > 16 || new BigInteger(whole).compareTo(LARGEST_WHOLE) > 0);
        return isHuge ? null : (parts.group("minus") == null ? "" : "-") + whole + rest;
    }
}
