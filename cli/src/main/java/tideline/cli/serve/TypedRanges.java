package tideline.cli.serve;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import tideline.record.range.RangeSet;

/**
 * Ranges as people type them in a flag, a variable or a config file. Any text is a legal prefix, so a list with the wrong
 * separator would otherwise pass for one range that holds less than was meant.
 */
public final class TypedRanges {
    private static final String ODD = "[;…\\p{Z}\\p{C}]";

    /** A plain space is taken as part of an id only between words, and if the second cannot start a range, as in "Line 12". */
    private static final Pattern DOUBTFUL =
            Pattern.compile("(?<!\\\\)((?! )" + ODD + "|(?<=/|\\.\\.) | (?=$| |\\.\\.|\\*|[a-z][a-z0-9_-]*(/| |$)))");

    private static final Pattern ESCAPE = Pattern.compile("\\\\(?=" + ODD + ")");

    private TypedRanges() {}

    /**
     * Returns each range in the form that the API takes.
     *
     * @throws IllegalArgumentException with a sentence for the user
     */
    public static List<String> parse(String flag, List<String> values) {
        List<String> ranges = values.stream()
                .flatMap(value -> Arrays.stream(value.split(",")))
                .map(text -> parseOne(flag, text.contains("/") ? text.stripLeading() : text.strip()))
                .toList();
        if (ranges.isEmpty() && !values.isEmpty()) {
            throw new IllegalArgumentException(flag + " needs a range, such as defects/D020..D039");
        }
        return ranges;
    }

    private static String parseOne(String flag, String typed) {
        String text = ESCAPE.matcher(typed).replaceAll("");
        try {
            var doubt = DOUBTFUL.matcher(typed);
            if (doubt.find()) {
                int character = typed.codePointAt(doubt.start());
                throw new IllegalArgumentException(("Separate ranges with commas, and a range's ends with two dots."
                                + " If the character U+%04X belongs to the ids, put a backslash before it.")
                        .formatted(character));
            }
            RangeSet.parse(List.of(text));
            return text;
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(flag + " " + typed + ": " + e.getMessage(), e);
        }
    }
}
