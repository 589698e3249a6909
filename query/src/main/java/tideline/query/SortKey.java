package tideline.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/**
 * A record's place in a query's order.
 *
 * @param values a {@link JsonValue#key} for each field of the sort
 * @param id in UTF-8
 */
public record SortKey(List<byte[]> values, byte[] id) {
    /** Stands for a match that is only counted. */
    public static final SortKey UNKNOWN = new SortKey(List.of(), new byte[0]);

    public String idText() {
        return new String(id, UTF_8);
    }
}
