package tideline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An index, and how far one replica has built it.
 *
 * @param state {@code building} or {@code ready}
 * @param recordsRead null for a user who may read only part of the collection
 * @param behindWrites how many logged writes it has yet to take in; null likewise
 */
public record Index(
        String collection,
        String name,
        List<String> fields,
        String state,
        @JsonProperty("records_read") @Nullable Long recordsRead,
        @JsonProperty("behind_writes") @Nullable Long behindWrites) {}
