package tideline.record;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.jspecify.annotations.Nullable;
import tideline.clock.Rank;

/**
 * The text in which a write carries its {@link Origin}, its user's name and its {@linkplain Rank#suffix substamps}.
 *
 * <pre>[# origin #] [name] [+ substamp]...</pre>
 *
 * Most writes have only a name, and one that is anonymous has no byline, which is null here and takes no bytes in any format.
 */
public final class Byline {
    /** Begins every byline that has an origin, and no other. */
    public static final char ORIGIN_MARK = '#';

    private Byline() {}

    public static @Nullable String of(@Nullable Origin origin, @Nullable String author, Rank rank) {
        if (origin == null && rank.substamps().isEmpty()) {
            return author;
        }
        return (origin == null ? "" : ORIGIN_MARK + origin.toString() + ORIGIN_MARK)
                + (author == null ? "" : author)
                + rank.suffix();
    }

    public static @Nullable Origin originIn(@Nullable String byline) {
        return byline == null || nameFrom(byline) == 0
                ? null
                : Origin.parse(byline.substring(1, nameFrom(byline) - 1)).orElseThrow();
    }

    public static @Nullable String authorIn(@Nullable String byline) {
        if (byline == null) {
            return null;
        }
        int end = byline.indexOf(Rank.SEPARATOR);
        String name = byline.substring(nameFrom(byline), end < 0 ? byline.length() : end);
        return name.isEmpty() ? null : name;
    }

    public static Rank rankOf(long stamp, @Nullable String byline) {
        return byline == null || byline.indexOf(Rank.SEPARATOR) < 0
                ? Rank.of(stamp)
                : Rank.parse(stamp + byline.substring(byline.indexOf(Rank.SEPARATOR)))
                        .orElseThrow();
    }

    public static boolean isLegal(byte[] text, int offset, int length) {
        if (length == 0 || text[offset] != ORIGIN_MARK) {
            return isLegalWithoutOrigin(text, offset, length);
        }
        String byline = new String(text, offset, length, US_ASCII);
        int from = nameFrom(byline);
        return from > 0
                && Origin.parse(byline.substring(1, from - 1)).isPresent()
                && (from == length || isLegalWithoutOrigin(text, offset + from, length - from));
    }

    private static int nameFrom(String byline) {
        return byline.indexOf(ORIGIN_MARK, 1) + 1;
    }

    private static boolean isLegalWithoutOrigin(byte[] text, int offset, int length) {
        int nameBytes = 0;
        while (nameBytes < length && text[offset + nameBytes] != Rank.SEPARATOR) {
            nameBytes++;
        }
        if (nameBytes == length) {
            return UserName.isLegal(text, offset, length);
        }
        return (nameBytes == 0 || UserName.isLegal(text, offset, nameBytes))
                && Rank.parse("0" + new String(text, offset + nameBytes, length - nameBytes, US_ASCII))
                        .isPresent();
    }
}
