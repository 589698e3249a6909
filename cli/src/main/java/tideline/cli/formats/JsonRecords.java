package tideline.cli.formats;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import tideline.client.Json;

/**
 * JSON objects as records, whether they follow each other, are in an array, or are the features of a GeoJSON file. Only
 * one is in memory at a time.
 */
final class JsonRecords implements RecordSource {
    private static final ObjectReader VALUES = new JsonMapper().readerFor(Json.class);
    private static final Json FEATURE_COLLECTION = Json.of("FeatureCollection");
    private static final String FEATURES = "features";

    private final ImportFile file;
    private final boolean takesAnyObject;

    /** @param takesAnyObject even one that looks like a line of Tideline's own */
    JsonRecords(ImportFile file, boolean takesAnyObject) {
        this.file = file;
        this.takesAnyObject = takesAnyObject;
    }

    @Override
    public void forEach(Consumer<SourceRecord> visit) throws IOException {
        try (JsonParser json = VALUES.createParser(file.text())) {
            new Walk(json, visit).readAll();
        }
    }

    private final class Walk {
        private final JsonParser json;
        private final Consumer<SourceRecord> visit;
        private long count;
        private boolean isAmongFeatures;

        Walk(JsonParser json, Consumer<SourceRecord> visit) {
            this.json = json;
            this.visit = visit;
        }

        void readAll() throws IOException {
            try {
                while (json.nextToken() != null) {
                    if (json.hasToken(JsonToken.START_ARRAY)) {
                        readElements();
                    } else {
                        readObject();
                    }
                }
            } catch (JsonProcessingException e) {
                JsonLocation at = e.getLocation() instanceof JsonLocation exact ? exact : json.currentLocation();
                throw new IllegalArgumentException(
                        "line %d, column %d: bad JSON: %s"
                                .formatted(at.getLineNr(), at.getColumnNr(), forUsers(e.getOriginalMessage())),
                        e);
            }
        }

        private void readElements() throws IOException {
            while (json.nextToken() != JsonToken.END_ARRAY) {
                readObject();
            }
        }

        private void readObject() throws IOException {
            String place = place();
            if (!json.hasToken(JsonToken.START_OBJECT)) {
                throw new IllegalArgumentException(place + " is not a JSON object");
            }
            Map<String, Json> members = new LinkedHashMap<>();
            boolean hadFeatures = false;
            while (json.nextFieldName() instanceof String name) {
                boolean mayBeFeatures = json.nextToken() == JsonToken.START_ARRAY
                        && name.equals(FEATURES)
                        && FEATURE_COLLECTION.equals(members.getOrDefault("type", FEATURE_COLLECTION));
                if (mayBeFeatures) {
                    hadFeatures = readFeatures(members);
                } else if (members.put(name, VALUES.readValue(json)) != null) {
                    throw new IllegalArgumentException(place + " has '" + name + "' twice");
                }
            }
            boolean isCollection = Objects.equals(FEATURE_COLLECTION, members.get("type"));
            if (hadFeatures && !isCollection) {
                throw new IllegalArgumentException(place + " has features, but its type is not FeatureCollection");
            }
            if (!hadFeatures && !(isCollection && Objects.equals(Json.of(List.of()), members.get(FEATURES)))) {
                emit(place, members);
            }
        }

        /**
         * An object's type may come after its features, and those may be too many to hold. So the first element shows
         * whether the array has GeoJSON's features. If not, it is an ordinary member.
         */
        private boolean readFeatures(Map<String, Json> members) throws IOException {
            List<Json> elements = new ArrayList<>();
            while (json.nextToken() != JsonToken.END_ARRAY) {
                String place = place();
                boolean isFirstObject = elements.isEmpty() && json.hasToken(JsonToken.START_OBJECT);
                Json element = VALUES.readValue(json);
                if (isFirstObject && (members.containsKey("type") || JsonFields.isFeature(element.members()))) {
                    isAmongFeatures = true;
                    emit(place, element.members());
                    readElements();
                    isAmongFeatures = false;
                    return true;
                }
                elements.add(element);
            }
            members.put(FEATURES, Json.of(elements));
            return false;
        }

        private void emit(String place, Map<String, Json> members) {
            if (!takesAnyObject && isOwnLine(members)) {
                throw new IllegalArgumentException(place
                        + " is a line of Tideline's own, which names its collection. Leave out --collection, or give"
                        + " --format json to import the whole line as a body");
            }
            if (isAmongFeatures && !JsonFields.isFeature(members)) {
                throw new IllegalArgumentException(place + " needs the type \"Feature\" and a geometry, as in GeoJSON");
            }
            Map<String, Json> fields;
            try {
                fields = JsonFields.isFeature(members) ? JsonFields.ofFeature(members) : members;
                fields.replaceAll((_, value) -> BsonValues.fromExtended(value));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(place + ": " + e.getMessage(), e);
            }
            count++;
            visit.accept(JsonFields.toRecord(place, null, fields));
        }

        private String place() {
            return "record " + (count + 1) + " (line "
                    + json.currentTokenLocation().getLineNr() + ")";
        }
    }

    private static boolean isOwnLine(Map<String, Json> members) {
        return members.containsKey("collection")
                && members.containsKey("id")
                && (members.containsKey("body") || members.containsKey("op"));
    }

    /** Jackson says here how a programmer could have it quote the input, or accept it. */
    private static String forUsers(String message) {
        return message.replaceAll("Source: REDACTED \\(.*?\\); |: enable `.*| \\(not recognized as one since .*", "");
    }
}
