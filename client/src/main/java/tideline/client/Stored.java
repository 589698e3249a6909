package tideline.client;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A record as a replica shows it.
 *
 * @param tag the newest write visible in it
 * @param conflicts by field, the values written concurrently with the one in the body
 * @param winners for each field that has conflicts, the write whose value is in the body. An export does not say.
 * @param writtenAtMillis when the write that {@code tag} names was made. The records of an export do not say.
 * @param etag for {@link Edit#ifUnchanged}. Only a record that was read alone has one, and not those of a scan.
 * @param wholeBody the JSON from which {@code body} was converted, with the members that its class lacks. Null if it
 *     was not converted. It is not serialised, since that would disclose the members that the class leaves out.
 * @param writtenBy the user who made the write that {@code tag} names. Null for an anonymous token, and in an export.
 * @param tags every write that has a value in it, for {@link Edit#replacing}. Null unless they were asked for.
 */
public record Stored<T>(
        String collection,
        String id,
        T body,
        Tag tag,
        Map<String, List<Conflict>> conflicts,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Winner> winners,

        @JsonInclude(JsonInclude.Include.NON_NULL) @JsonProperty("written_at_millis") @Nullable
        Long writtenAtMillis,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String etag,
        @JsonIgnore @Nullable Json wholeBody,

        @JsonInclude(JsonInclude.Include.NON_NULL) @JsonProperty("written_by") @Nullable
        String writtenBy,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Tag> tags) {
    public Stored(
            String collection,
            String id,
            T body,
            Tag tag,
            Map<String, List<Conflict>> conflicts,
            Map<String, Winner> winners,
            @Nullable Long writtenAtMillis,
            @Nullable String etag,
            @Nullable Json wholeBody) {
        this(collection, id, body, tag, conflicts, winners, writtenAtMillis, etag, wholeBody, null, null);
    }

    public Stored(
            String collection,
            String id,
            T body,
            Tag tag,
            Map<String, List<Conflict>> conflicts,
            Map<String, Winner> winners,
            @Nullable Long writtenAtMillis,
            @Nullable String etag) {
        this(collection, id, body, tag, conflicts, winners, writtenAtMillis, etag, null);
    }

    /**
     * A value that lost to the one in the body, and stays until a write resolves it.
     *
     * @param writtenAtMillis null in an export
     */
    public record Conflict(
            Json value,
            Tag tag,

            @JsonInclude(JsonInclude.Include.NON_NULL) @JsonProperty("written_at_millis") @Nullable
            Long writtenAtMillis,

            @JsonInclude(JsonInclude.Include.NON_NULL) @JsonProperty("written_by") @Nullable
            String writtenBy) {
        public Conflict(Json value, Tag tag, @Nullable Long writtenAtMillis) {
            this(value, tag, writtenAtMillis, null);
        }
    }

    public record Winner(
            Tag tag,
            @JsonProperty("written_at_millis") long writtenAtMillis,

            @JsonInclude(JsonInclude.Include.NON_NULL) @JsonProperty("written_by") @Nullable
            String writtenBy) {
        public Winner(Tag tag, long writtenAtMillis) {
            this(tag, writtenAtMillis, null);
        }
    }

    <B> Stored<B> with(B other) {
        return new Stored<>(
                collection, id, other, tag, conflicts, winners, writtenAtMillis, etag, bodyAsRead(), writtenBy, tags);
    }

    Json bodyAsRead() {
        if (wholeBody != null) {
            return wholeBody;
        }
        return body instanceof Json json ? json : Json.ofRead(body);
    }

    /** The tags that a write must name to settle this field. */
    public List<Tag> conflictTags(String field) {
        return conflicts.getOrDefault(field, List.of()).stream()
                .map(Conflict::tag)
                .toList();
    }
}
