package tideline.query;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.base.budget.LimitExceededException;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.record.Key;

/**
 * Where a page ended: the key of its last record. So it needs no state at the replica, and works at any other.
 *
 * @param key with hashes in place of its values, if those are too long to send
 */
public record Bookmark(SortKey key, boolean isHashed) {
    private static final int WITH_VALUES = 1;
    private static final int WITH_HASHES = 2;

    static Bookmark at(SortKey key) {
        long valueBytes = key.values().stream().mapToLong(value -> value.length).sum();
        boolean isTooLong = valueBytes > Limit.BOOKMARK_VALUE_BYTES.max();
        return new Bookmark(isTooLong ? hashed(key) : key, isTooLong);
    }

    /** Null if the text is not a bookmark of a sort by so many fields. */
    static @Nullable Bookmark parse(String text, int fields) {
        try {
            ByteReader in = new ByteReader(Base64.getUrlDecoder().decode(text));
            int format = in.oneByte();
            MalformedException.unless(format == WITH_VALUES || format == WITH_HASHES, "it is no bookmark");
            MalformedException.unless(in.varLong() == fields, "it is for another sort");
            var key = new SortKey(Stream.generate(in::sized).limit(fields).toList(), in.sized());
            in.expectEnd();
            MalformedException.unless(key.id().length <= Key.MAX_ID_BYTES, "its id is too long");
            return new Bookmark(key, format == WITH_HASHES);
        } catch (IllegalArgumentException | MalformedException _) {
            return null;
        }
    }

    /**
     * The key that it was made from.
     *
     * @param keyOf reads the key that the record with an id has now, or null if there is no such record
     */
    SortKey resolve(Function<String, @Nullable SortKey> keyOf) {
        if (!isHashed) {
            return key;
        }
        if (keyOf.apply(key.idText()) instanceof SortKey now
                && Arrays.deepEquals(
                        hashed(now).values().toArray(), key.values().toArray())) {
            return now;
        }
        throw new LimitExceededException(Limit.BOOKMARK_VALUE_BYTES);
    }

    public String text() {
        byte[] bytes = new ByteWriter()
                .oneByte(isHashed ? WITH_HASHES : WITH_VALUES)
                .list(key.values(), (value, out) -> out.sized(value))
                .sized(key.id())
                .toBytes();
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    private static SortKey hashed(SortKey key) {
        MessageDigest hash = Checksums.sha256();
        List<byte[]> hashes = key.values().stream().map(hash::digest).toList();
        return new SortKey(hashes, key.id());
    }
}
