package tideline.cli.formats;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Base64;
import java.util.Locale;
import java.util.regex.Pattern;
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

    private static final Pattern EXTENDED =
            Pattern.compile("\\{\"\\$(oid|date|number(Int|Long|Double|Decimal)|binary|uuid|symbol|undefined)\":");

    private BsonValues() {}

    static String toJson(BsonDocument document) {
        return document.toJson(PLAIN);
    }

    /** The same for a value as {@code mongoexport} writes it. Any other value keeps its spelling. */
    static Json fromExtended(Json value) {
        String text = value.toString();
        if (!text.contains("{\"$") || !EXTENDED.matcher(text).find()) {
            return value;
        }
        try {
            String member = toJson(BsonDocument.parse("{\"\":" + text + "}"));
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
