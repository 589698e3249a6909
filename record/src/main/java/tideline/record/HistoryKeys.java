package tideline.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.Checksums;
import tideline.clock.Tag;

/**
 * The ids in {@link Key#HISTORY}. A record's entries are adjacent, oldest first, and records follow in the order of their own
 * ids, so a range of records has a range of entries.
 *
 * <pre>
 * id       collection "/" record position
 * record   its id 00 "="  |  the start of its id 00 "#" a hash of all of it
 * position the entry's stamp (16) | clock (16) | tick, in hexadecimal
 * </pre>
 *
 * An edit has no stamp or tag yet, so it ends with a mark in place of its position.
 */
public final class HistoryKeys {
    /** These two keep an entry's id within {@link Key#MAX_ID_BYTES}. */
    private static final int MOST_WHOLE_BYTES = 144;

    private static final int START_CHARACTERS = 32;

    private static final int HASH_BYTES = 8;
    private static final String UNPLACED = "?";
    private static final Pattern POSITION = Pattern.compile("[0-9a-f]{33,44}");
    private static final HexFormat HEX = HexFormat.of();

    private HistoryKeys() {}

    /** The ids of this record's entries start with it, and no others do. */
    public static String prefixOf(Key record) {
        byte[] id = record.id().getBytes(UTF_8);
        return id.length <= MOST_WHOLE_BYTES && record.id().indexOf(0) < 0
                ? record.collection() + "/" + record.id() + "\0="
                : boundOf(record.collection(), record.id()) + "\0#"
                        + HEX.formatHex(Checksums.sha256().digest(id), 0, HASH_BYTES);
    }

    /** The entries of every id that has this prefix start with it. So may those of a few others, if the prefix is long. */
    public static String boundOf(String collection, String idPrefix) {
        return idPrefix.codePoints()
                .takeWhile(character -> character != 0)
                .limit(START_CHARACTERS)
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .insert(0, collection + "/")
                .toString();
    }

    /** For the edit of a new entry. */
    public static Key unplaced(Key record) {
        return new Key(Key.HISTORY, prefixOf(record) + UNPLACED);
    }

    public static boolean isUnplaced(Key key) {
        return key.collection().equals(Key.HISTORY) && key.id().endsWith(UNPLACED);
    }

    /**
     * The highest stamp among the entries that a new one will join, if that is above a given stamp, and otherwise 0.
     *
     * @param hasEntryAfter whether any id with a prefix sorts after a given one
     */
    public static long lastStamp(Key unplaced, long above, BiPredicate<String, String> hasEntryAfter) {
        String prefix = prefixIn(unplaced);
        LongPredicate isReached = stamp -> hasEntryAfter.test(prefix, prefix + HEX.toHexDigits(stamp));
        long last = 0;
        if (isReached.test(above + 1)) {
            for (long bit = 1L << 62; bit > 0; bit >>= 1) {
                last |= isReached.test(last | bit) ? bit : 0;
            }
        }
        return last;
    }

    /** The key of an edit's write, which is the edit's own unless that is {@link #unplaced}. */
    public static Key placed(Key key, Tag tag, long stamp) {
        if (!isUnplaced(key)) {
            return key;
        }
        return new Key(
                Key.HISTORY,
                prefixIn(key) + HEX.toHexDigits(stamp) + HEX.toHexDigits(tag.clock()) + Long.toHexString(tag.tick()));
    }

    private static String prefixIn(Key unplaced) {
        return unplaced.id().substring(0, unplaced.id().length() - UNPLACED.length());
    }

    /** The tag that an entry was first written under, or null if the text is no position. */
    public static @Nullable Tag tagIn(String position) {
        return POSITION.matcher(position).matches()
                ? new Tag(HexFormat.fromHexDigitsToLong(position, 16, 32), Long.parseLong(position.substring(32), 16))
                : null;
    }
}
