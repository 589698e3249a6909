package tideline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * An index, and how far one replica has built it.
 *
 * @param state {@code building} or {@code ready}
 * @param behindWrites how many logged writes it has yet to take in
 */
public record Index(
        String collection,
        String name,
        List<String> fields,
        String state,
        @JsonProperty("records_read") long recordsRead,
        @JsonProperty("behind_writes") long behindWrites) {}
