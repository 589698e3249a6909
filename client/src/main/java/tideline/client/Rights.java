package tideline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a user may do. A range is written {@code defects}, {@code defects/D020} or {@code defects/D020..D039}, and {@code *}
 * is every collection. A user may read all that they may write.
 */
public record Rights(
        List<String> read,
        List<String> write,
        List<String> roles,
        boolean admin,
        @JsonProperty("expires_at_millis") @Nullable Long expiresAtMillis) {
    public static final Rights NONE = new Rights(List.of(), List.of(), List.of(), false, null);
    public static final Rights ADMIN = new Rights(List.of(), List.of(), List.of(), true, null);

    public Rights reading(String... ranges) {
        return new Rights(List.of(ranges), write, roles, admin, expiresAtMillis);
    }

    public Rights writing(String... ranges) {
        return new Rights(read, List.of(ranges), roles, admin, expiresAtMillis);
    }

    public Rights withRoles(String... names) {
        return new Rights(read, write, List.of(names), admin, expiresAtMillis);
    }

    public Rights until(Instant expiry) {
        return new Rights(read, write, roles, admin, expiry.toEpochMilli());
    }
}
