package tideline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica tells any caller about that caller, and about itself.
 *
 * @param user null for an anonymous token
 * @param read includes all that may be written
 * @param hasUnsent whether the replica has unsent writes or files, by anybody
 * @param scope the part of {@code read} that this replica holds
 */
public record Me(
        @Nullable String user,
        List<String> read,
        List<String> write,
        boolean admin,
        @JsonProperty("expires_at_millis") @Nullable Long expiresAtMillis,
        String replica,
        String state,
        @JsonProperty("has_unsent") boolean hasUnsent,
        List<String> scope) {}
