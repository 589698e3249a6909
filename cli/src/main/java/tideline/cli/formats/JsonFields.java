package tideline.cli.formats;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.client.Json;

/** The members of a JSON object as a record. A GeoJSON feature's properties become fields, beside its geometry. */
final class JsonFields {
    private static final Json NULL = Json.parse("null");
    private static final Json FEATURE = Json.of("Feature");

    private JsonFields() {}

    static boolean isFeature(Map<String, Json> members) {
        return Objects.equals(FEATURE, members.get("type")) && members.containsKey("geometry");
    }

    static SourceRecord toRecord(String place, @Nullable String collection, Map<String, Json> members) {
        Map<String, Object> fields = new LinkedHashMap<>(members);
        SourceRecord.FieldText texts = name -> textOf(members.get(name));
        return new SourceRecord(place, collection, fields, texts);
    }

    /** Where both have an {@code id} and the two differ, the feature's own is kept as {@code _id}. */
    static Map<String, Json> ofFeature(Map<String, Json> feature) {
        Json properties = feature.getOrDefault("properties", NULL);
        Map<String, Json> fields = properties.equals(NULL) ? new LinkedHashMap<>() : properties.members();
        feature.forEach((name, value) -> {
            if (!name.equals("type") && !name.equals("properties")) {
                boolean isSecondId = name.equals("id") && !value.equals(fields.getOrDefault(name, value));
                if (fields.putIfAbsent(isSecondId ? "_id" : name, value) instanceof Json other
                        && !other.equals(value)) {
                    throw new IllegalArgumentException(
                            "the feature and its properties both have '" + name + "'. Rename the property");
                }
            }
        });
        return fields;
    }

    private static @Nullable String textOf(@Nullable Json value) {
        if (value == null || value.equals(NULL)) {
            return null;
        }
        return value.toString().startsWith("\"") ? value.as(String.class) : value.toString();
    }
}
