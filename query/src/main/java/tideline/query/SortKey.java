package tideline.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.MalformedException;

/**
 * A record's place in a query's order. A bookmark is the last one of a page, so it needs no state at the replica, and
 * works at any other.
 *
 * @param values a {@link Value#key} for each field of the sort
 * @param id in UTF-8
 */
public record SortKey(List<byte[]> values, byte[] id) {
    private static final int FORMAT = 1;

    public String idText() {
        return new String(id, UTF_8);
    }

    public String toBookmark() {
        byte[] bytes = new ByteWriter()
                .oneByte(FORMAT)
                .list(values, (value, out) -> out.sized(value))
                .sized(id)
                .toBytes();
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    /** Null if the text is not a bookmark with so many values. */
    static @Nullable SortKey fromBookmark(String text, int fields) {
        try {
            ByteReader in = new ByteReader(Base64.getUrlDecoder().decode(text));
            MalformedException.unless(in.oneByte() == FORMAT && in.varLong() == fields, "it is for another sort");
            var key = new SortKey(Stream.generate(in::sized).limit(fields).toList(), in.sized());
            in.expectEnd();
            return key;
        } catch (IllegalArgumentException | MalformedException _) {
            return null;
        }
    }
}
