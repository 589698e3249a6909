package tideline.query;

import com.google.re2j.Pattern;

/**
 * Works round a fault of RE2/J 1.8. It reads {@code [Dd]} as a {@code D} that ignores case, and when it draws a common
 * start out of two alternatives, it takes that for a plain {@code D}. It draws nothing out of an alternative that starts
 * with an empty group.
 */
final class RegexAlternatives {
    private static final String ESCAPE = "\\\\(?:x\\{[^}]*\\}|x..|[0-7]{1,3}|.)";
    private static final String CHARACTER = "(?:" + ESCAPE + "|[^\\]\\\\])";
    private static final String RANGE_END = "(?:-" + CHARACTER + ")?";
    private static final String NAMED_CLASS = "\\[:\\^?[a-z]+:\\]|\\\\[pP](?:\\{[^}]*\\}|.)|\\\\[dDsSwW]";
    private static final String ITEM = "(?:" + NAMED_CLASS + "|" + CHARACTER + RANGE_END + ")";

    /** Its first item may be a closing bracket. */
    private static final String CLASS = "\\[\\^?(?:\\]" + RANGE_END + "|" + ITEM + ")" + ITEM + "*\\]";

    private static final String QUOTATION = "\\\\Q.*?(?:\\\\E|$)";

    /** A bar between alternatives, or anything in which a bar would only be a character. */
    private static final Pattern TOKEN =
            Pattern.compile(String.join("|", QUOTATION, ESCAPE, CLASS, "\\|"), Pattern.DOTALL);

    private static final int LAST_FOLDED_IN_A_CLASS = 0x1044f;

    private RegexAlternatives() {}

    /** @param pattern one that compiles */
    static String keptApart(String pattern) {
        // Only a class or a group can make one letter ignore case and another not. And single letters become a class.
        if (!pattern.contains("[") && !pattern.contains("(?") && !hasNewLetter(pattern)) {
            return pattern;
        }
        var apart = new StringBuilder();
        int copied = 0;
        for (var token = TOKEN.matcher(pattern); token.find(); ) {
            if (pattern.charAt(token.start()) == '|') {
                apart.append(pattern, copied, token.end()).append("(?:)");
                copied = token.end();
            }
        }
        return apart.append(pattern, copied, pattern.length()).toString();
    }

    /** Whether a class has a letter whose other case the library knows only outside one. */
    static boolean hasNewLetterInAClass(String pattern) {
        for (var token = TOKEN.matcher(pattern); token.find(); ) {
            if (pattern.charAt(token.start()) == '[' && hasNewLetter(token.group())) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasNewLetter(String text) {
        return text.codePoints()
                .anyMatch(c -> c > LAST_FOLDED_IN_A_CLASS && Character.toUpperCase(c) != Character.toLowerCase(c));
    }
}
