package tideline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a token allows, with the ranges of its user's roles.
 *
 * @param user null for an anonymous token
 * @param read includes all that may be written
 */
public record Me(
        @Nullable String user,
        List<String> read,
        List<String> write,
        boolean admin,
        @JsonProperty("expires_at_millis") @Nullable Long expiresAtMillis) {}
