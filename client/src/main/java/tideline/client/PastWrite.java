package tideline.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write in a record's history, as it was made.
 *
 * @param body null for a delete. An update has its operators
 * @param nulls the fields that a patch set to null, and did not remove
 * @param writtenBy null for an anonymous token
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record PastWrite(
        Tag tag,
        Edit.Op op,
        @Nullable Json body,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> nulls,

        @JsonProperty("written_at_millis") long writtenAtMillis,
        @JsonProperty("written_by") @Nullable String writtenBy) {}
