package tideline.query;

import com.fasterxml.jackson.core.JsonToken;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;

/**
 * A client's regular expression. RE2/J matches in time proportional to the text's length times the pattern's size, but
 * it guards neither of those, and cannot be interrupted. This does both.
 */
public final class Regex {
    private static final Pattern COUNTED_REPEAT = Pattern.compile("(\\)|\\\\E)?\\{(?:[0-9]+,)?([0-9]{1,4}),?\\}");

    /** {@link #mostSteps} can be far too high, so whatever is within this is compiled and then measured. */
    private static final int MAX_STEPS_TO_COMPILE = 20 * Limit.REGEX_SIZE.max();

    private static final Pattern IGNORES_CASE = Pattern.compile("\\(\\?[a-zA-Z]*i");

    /**
     * RE2/J 1.8 loops for ever when it looks for the other cases of U+1C80 to U+1C88, old forms of Cyrillic letters.
     * This finds them, any range that could span them, and any escape that could name them.
     */
    private static final Pattern MAY_NOT_FOLD =
            Pattern.compile("[\\x{1c80}-\\x{1c88}]|[^\\x{1c80}-\\x{10ffff}]-\\\\?[\\x{1c80}-\\x{10ffff}]|\\\\x\\{");

    /** To ignore case in a range, the compiler looks up each of its characters. A wide one takes a millisecond. */
    private static final Pattern WIDE_RANGE = Pattern.compile("-\\\\?[\\x{800}-\\x{10ffff}]");

    private static final int WIDE_RANGE_SIZE = 200;

    private static final int CHARS_BETWEEN_CHECKS = 256;

    private final Pattern pattern;
    private final int size;

    private Regex(Pattern pattern, int size) {
        this.pattern = pattern;
        this.size = size;
    }

    /**
     * @param place names it in a complaint
     * @throws BadQueryException if it is faulty or too large
     */
    public static Regex of(String text, String place) {
        return parse(new InputNode(place, "", JsonToken.VALUE_STRING, text, JsonValue.NULL, List.of()), null);
    }

    static Regex parse(InputNode source, @Nullable InputNode options) {
        String text = source.string();
        int flags = options == null ? 0 : flags(options);
        source.requireWithin(Limit.REGEX_SIZE, text.length());
        if (mostSteps(text) > MAX_STEPS_TO_COMPILE) {
            throw source.wrong(Limit.REGEX_SIZE.explanation());
        }
        boolean ignoresCase = (flags & Pattern.CASE_INSENSITIVE) != 0
                || IGNORES_CASE.matcher(text).find();
        source.require(
                !ignoresCase || !MAY_NOT_FOLD.matcher(text).find(),
                "a pattern that ignores case cannot have \\x{...}, U+1C80 to U+1C88, or a range that spans those."
                        + " Write the characters themselves, or a class such as \\pL.");
        int foldingSize = 0;
        for (var range = WIDE_RANGE.matcher(text); ignoresCase && range.find(); ) {
            foldingSize += WIDE_RANGE_SIZE;
        }
        source.requireWithin(Limit.REGEX_SIZE, foldingSize);
        try {
            // As it was given first, since the empty groups would make some faulty patterns sound.
            Pattern given = Pattern.compile(text, flags);
            source.require(
                    !ignoresCase || !RegexAlternatives.hasNewLetterInAClass(text),
                    "a pattern that ignores case cannot have a letter beyond U+1044F in a class. Write (a|b) for [ab].");
            String apart = RegexAlternatives.keptApart(text);
            Pattern compiled = apart.equals(text) ? given : Pattern.compile(apart, flags);
            return new Regex(compiled, Math.max(text.length(), compiled.programSize()) + foldingSize);
        } catch (PatternSyntaxException e) {
            throw source.wrong(e.getDescription() + ". Use RE2's syntax, which has no backreferences or lookaround.");
        }
    }

    /** What counts towards {@link Limit#REGEX_SIZE}. */
    public int size() {
        return size;
    }

    /** @param requireWanted is run now and then, and may throw */
    public boolean isFoundIn(String text, Runnable requireWanted) {
        return pattern.matcher(new WatchedText(text, requireWanted)).find();
    }

    private static int flags(InputNode options) {
        int flags = 0;
        String letters = options.string();
        for (int i = 0; i < letters.length(); i++) {
            flags |= switch (letters.charAt(i)) {
                case 'i' -> Pattern.CASE_INSENSITIVE;
                case 'm' -> Pattern.MULTILINE;
                case 's' -> Pattern.DOTALL;
                default -> throw options.wrong("give any of the letters i, m and s.");
            };
        }
        return flags;
    }

    /**
     * Compiling writes out each counted repeat, so nested ones multiply, and thirty characters can fill the heap. This
     * bounds the result, to a small factor, without parsing: a repeated group is at most all that comes before it.
     */
    private static long mostSteps(String text) {
        long steps = 0;
        int counted = 0;
        for (var repeat = COUNTED_REPEAT.matcher(text); steps <= MAX_STEPS_TO_COMPILE && repeat.find(); ) {
            int times = Math.max(1, Integer.parseInt(repeat.group(2)));
            steps += repeat.start() - counted + 1;
            steps = repeat.group(1) == null ? steps + times : steps * times;
            counted = repeat.end();
        }
        return steps;
    }

    /** The matcher's only calls to the outside are for the next character. */
    private record WatchedText(String text, Runnable requireWanted) implements CharSequence {
        @Override
        public char charAt(int index) {
            if (index % CHARS_BETWEEN_CHECKS == 0) {
                requireWanted.run();
            }
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
