package tideline.server.api.auth;

import org.jspecify.annotations.Nullable;
import tideline.server.api.auth.Tokens.Access;

/**
 * Who has made a request.
 *
 * @param token null for an anonymous one
 */
public record Caller(@Nullable UserToken token, Rights rights) {
    public static Caller anonymous(Access access) {
        return new Caller(null, Rights.of(access));
    }

    public @Nullable String user() {
        return token == null ? null : token.user();
    }
}
