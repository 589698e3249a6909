package tideline.cli.formats;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Base64;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bson.BSONException;
import org.bson.BsonBinary;
import org.bson.BsonBinarySubType;
import org.bson.BsonDocument;
import org.bson.json.JsonMode;
import org.bson.json.JsonParseException;
import org.bson.json.JsonWriterSettings;
import org.bson.json.StrictJsonWriter;
import tideline.client.Json;

/**
 * MongoDB's values as plain JSON, which selectors can compare. An ObjectId, a date, a UUID and other bytes become text,
 * and every kind of number a number. The few other types stay in MongoDB's Extended JSON.
 */
final class BsonValues {
    /** Always with milliseconds, so that dates sort as their text does. */
    private static final DateTimeFormatter DATE =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    private static final JsonWriterSettings PLAIN = JsonWriterSettings.builder()
            .outputMode(JsonMode.RELAXED)
            .objectIdConverter((id, json) -> json.writeString(id.toHexString()))
            .dateTimeConverter((millis, json) -> json.writeString(DATE.format(Instant.ofEpochMilli(millis))))
            .doubleConverter((number, json) -> writeNumber(number.toString(), Double.isFinite(number), json))
            .decimal128Converter((number, json) -> writeNumber(number.toString(), number.isFinite(), json))
            .binaryConverter((bytes, json) -> json.writeString(textOf(bytes)))
            .symbolConverter((symbol, json) -> json.writeString(symbol))
            .undefinedConverter((_, json) -> json.writeNull())
            .build();

    private static final Pattern WRAPPER =
            Pattern.compile("\\$(oid|date|number(Int|Long|Double|Decimal)|binary|uuid|symbol|undefined)");

    /** As older versions of {@code mongoexport} end a date. The library wants a colon. */
    private static final Pattern BARE_OFFSET = Pattern.compile("(T[\\d:.]+[-+]\\d\\d)(\\d\\d\")$");

    private BsonValues() {}

    static String toJson(BsonDocument document) {
        return document.toJson(PLAIN);
    }

    /** The same for a value as {@code mongoexport} writes it. Any other value keeps its spelling. */
    static Json fromExtended(Json value) {
        String text = value.toString();
        if (!text.contains("\"$") || text.startsWith("\"")) {
            return value;
        }
        if (text.startsWith("[")) {
            return Json.of(Stream.of(value.as(Json[].class))
                    .map(BsonValues::fromExtended)
                    .toList());
        }
        Map<String, Json> members = value.members();
        if (WRAPPER.matcher(members.keySet().iterator().next()).matches()
                || members.keySet().equals(Set.of("$type", "$binary"))) {
            return unwrapped(members);
        }
        members.replaceAll((_, member) -> fromExtended(member));
        return Json.of(members);
    }

    private static Json unwrapped(Map<String, Json> wrapper) {
        wrapper.computeIfPresent(
                "$date",
                (_, date) -> Json.parse(BARE_OFFSET.matcher(date.toString()).replaceFirst("$1:$2")));
        try {
            String member =
                    toJson(BsonDocument.parse(Json.of(Map.of("", wrapper)).toString()));
            return Json.parse(member.substring(member.indexOf(':') + 1, member.length() - 1));
        } catch (JsonParseException | BSONException | IllegalArgumentException e) {
            throw new IllegalArgumentException("bad Extended JSON: " + e.getMessage(), e);
        }
    }

    /** JSON has no NaN and no infinities. */
    private static void writeNumber(String text, boolean isFinite, StrictJsonWriter json) {
        if (isFinite) {
            json.writeNumber(text);
        } else {
            json.writeString(text);
        }
    }

    private static String textOf(BsonBinary bytes) {
        return bytes.getType() == BsonBinarySubType.UUID_STANDARD.getValue() && bytes.getData().length == 16
                ? bytes.asUuid().toString()
                : Base64.getEncoder().encodeToString(bytes.getData());
    }
}
