package tideline.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.client.Json;
import tideline.client.Stored;

/**
 * A record as its table holds it.
 *
 * @param body null if the record is too large for {@code jsonb}, and then so are the conflicts
 * @param exact the record's line of the export, if the other columns cannot hold it exactly
 */
record TableRow(
        @Nullable String body,
        @Nullable String conflicts,
        String tag,
        @Nullable String writtenBy,
        long writtenAtMillis,
        @Nullable String exact) {
    /** A {@code jsonb} has at most 256 MB, and can take six times as much as its text. */
    private static final int MOST_JSONB_CHARS = 32 << 20;

    private static final int MOST_ID_BYTES = 256;

    static TableRow of(Stored<Json> record) {
        Map<String, List<Stored.Conflict>> lost = new LinkedHashMap<>();
        record.conflicts()
                .forEach((field, values) -> lost.put(
                        field,
                        values.stream()
                                .map(each -> new Stored.Conflict(each.value(), each.tag(), null, null))
                                .toList()));
        Jsonb body = Jsonb.of(record.body());
        Jsonb conflicts = lost.isEmpty() ? new Jsonb("{}", true) : Jsonb.of(Json.of(lost));
        boolean fits = (long) body.text().length() + conflicts.text().length() <= MOST_JSONB_CHARS;
        boolean isExact = fits
                && body.isExact()
                && conflicts.isExact()
                && idOf(record.id()).equals(record.id());
        var exported =
                new Stored<>(record.collection(), record.id(), record.body(), record.tag(), lost, Map.of(), null, null);
        return new TableRow(
                fits ? body.text() : null,
                fits ? conflicts.text() : null,
                record.tag().text(),
                record.writtenBy(),
                requireNonNull(record.writtenAtMillis()),
                isExact ? null : Json.of(exported).toString());
    }

    /**
     * A {@code text} cannot hold U+0000. An id that has it is followed by its bytes in hexadecimal, and is padded to be longer than
     * any real id, so that no two records share a row.
     */
    static String idOf(String id) {
        if (id.indexOf('\0') < 0) {
            return id;
        }
        String marked = id.replace('\0', '\uFFFD') + "#" + HexFormat.of().formatHex(id.getBytes(UTF_8));
        return marked + ".".repeat(Math.max(0, MOST_ID_BYTES + 1 - marked.length()));
    }

    /** Roughly. */
    long sizeChars() {
        return Stream.of(body, conflicts, tag, exact)
                .filter(Objects::nonNull)
                .mapToLong(String::length)
                .sum();
    }
}
