package tideline.record.range;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Optional;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.record.HistoryKeys;
import tideline.record.Key;

/**
 * The records of one collection, from the first id that starts with one prefix to the last id that starts with another.
 * It is written {@code defects}, {@code defects/D020} or {@code defects/D020..D039}, and is never empty.
 *
 * <p>Its bounds have the form of the store's keys: the collection, a zero byte and the id, compared as unsigned bytes.
 */
public final class RecordRange {
    private static final String THROUGH = "..";

    private final String collection;
    private final String firstPrefix;
    private final String lastPrefix;
    private final byte[] from;
    private final byte[] until;

    private RecordRange(String collection, String firstPrefix, String lastPrefix) {
        this.collection = collection;
        this.firstPrefix = firstPrefix;
        this.lastPrefix = lastPrefix;
        this.from = bytesOf(collection, firstPrefix);
        this.until = bytesOf(collection, lastPrefix);
        // UTF-8 has no byte 0xff, so this cannot overflow.
        until[until.length - 1]++;
    }

    public static RecordRange ofCollection(String collection) {
        return ofPrefix(collection, "");
    }

    public static RecordRange ofPrefix(String collection, String prefix) {
        return new RecordRange(collection, prefix, prefix);
    }

    /** @throws IllegalArgumentException with a sentence for the user, which does not repeat the text */
    public static RecordRange parse(String text) {
        int slash = text.indexOf('/');
        String collection = slash < 0 ? text : text.substring(0, slash);
        require(
                Key.isCollection(collection),
                "A range starts with a collection's name, as in defects, defects/D020 or defects/D020..D039.");
        if (slash < 0) {
            return ofCollection(collection);
        }
        String ids = text.substring(slash + 1);
        int dots = ids.indexOf(THROUGH);
        require(dots == ids.lastIndexOf(THROUGH), "A range may have '..' only once, with no third dot beside it.");
        var range = dots < 0
                ? ofPrefix(collection, prefix(ids))
                : new RecordRange(
                        collection, prefix(ids.substring(0, dots)), prefix(ids.substring(dots + THROUGH.length())));
        // Taken literally, defects/D020..defects/D039 would give away every id from D020 up to a small d.
        require(
                !range.lastPrefix.startsWith(collection + "/") || range.firstPrefix.startsWith(collection + "/"),
                "A range names its collection only once, as in defects/D020..D039.");
        require(isBelow(range.from, range.until), "A range's first prefix must not sort after its last.");
        return range;
    }

    public String collection() {
        return collection;
    }

    /** No id in the range sorts before it. Empty for a whole collection. */
    public String firstPrefix() {
        return firstPrefix;
    }

    /** The lowest key, inclusive. */
    public byte[] fromKey() {
        return from.clone();
    }

    /** The key at which the range ends, exclusive. */
    public byte[] untilKey() {
        return until.clone();
    }

    public boolean contains(Key key) {
        byte[] bytes = bytesOf(key.collection(), key.id());
        return placeOf(bytes, 0, bytes.length) == 0;
    }

    public boolean contains(RecordRange other) {
        return !isBelow(other.from, from) && !isBelow(until, other.until);
    }

    public Optional<RecordRange> intersect(RecordRange other) {
        if (!isBelow(from, other.until) || !isBelow(other.from, until)) {
            return Optional.empty();
        }
        return Optional.of(new RecordRange(
                collection,
                isBelow(from, other.from) ? other.firstPrefix : firstPrefix,
                isBelow(until, other.until) ? lastPrefix : other.lastPrefix));
    }

    /** Holds the history of all these records. */
    RecordRange history() {
        return new RecordRange(
                Key.HISTORY, HistoryKeys.boundOf(collection, firstPrefix), HistoryKeys.boundOf(collection, lastPrefix));
    }

    void writeTo(ByteWriter out) {
        out.string(collection).string(firstPrefix).string(lastPrefix);
    }

    static RecordRange readFrom(ByteReader in) {
        var range = new RecordRange(in.string(), in.string(), in.string());
        MalformedException.unless(
                Key.isStoredCollection(range.collection)
                        && Math.max(range.from.length, range.until.length)
                                <= Key.MAX_COLLECTION_BYTES + 1 + Key.MAX_ID_BYTES
                        && isBelow(range.from, range.until),
                "illegal range");
        return range;
    }

    /** One range for this and another that starts no sooner, if no key lies between them. */
    Optional<RecordRange> joinedTo(RecordRange later) {
        if (isBelow(until, later.from)) {
            return Optional.empty();
        }
        return Optional.of(contains(later) ? this : new RecordRange(collection, firstPrefix, later.lastPrefix));
    }

    /** Negative if a key lies before the range, positive if it lies after it, and otherwise 0. */
    int placeOf(byte[] key, int keyFrom, int keyTo) {
        if (Arrays.compareUnsigned(key, keyFrom, keyTo, from, 0, from.length) < 0) {
            return -1;
        }
        return Arrays.compareUnsigned(key, keyFrom, keyTo, until, 0, until.length) < 0 ? 0 : 1;
    }

    boolean endsBefore(RecordRange other) {
        return isBelow(until, other.until);
    }

    int compareStarts(RecordRange other) {
        return Arrays.compareUnsigned(from, other.from);
    }

    static byte[] bytesOf(String collection, String id) {
        return (collection + '\0' + id).getBytes(UTF_8);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RecordRange range
                && Arrays.equals(from, range.from)
                && Arrays.equals(until, range.until);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(from) + Arrays.hashCode(until);
    }

    @Override
    public String toString() {
        if (firstPrefix.isEmpty()) {
            return collection;
        }
        return collection + "/" + (firstPrefix.equals(lastPrefix) ? firstPrefix : firstPrefix + THROUGH + lastPrefix);
    }

    /** An empty prefix is refused, since {@code defects/$LINE} with the variable unset would give away every line. */
    private static String prefix(String text) {
        require(
                !text.isEmpty()
                        && text.getBytes(UTF_8).length <= Key.MAX_ID_BYTES
                        && UTF_8.newEncoder().canEncode(text),
                "A prefix in a range must be 1 to 256 bytes of UTF-8. For a whole collection, give only its name.");
        require(!text.endsWith("*"), "A prefix needs no star. Write defects or defects/D020.");
        return text;
    }

    private static boolean isBelow(byte[] one, byte[] other) {
        return Arrays.compareUnsigned(one, other) < 0;
    }

    private static void require(boolean condition, String advice) {
        if (!condition) {
            throw new IllegalArgumentException(advice);
        }
    }
}
