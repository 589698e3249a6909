package tideline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fleet's users. Every call needs admin access, and only a depot takes a change. */
public final class Users {
    public record User(
            String name,
            List<String> read,
            List<String> write,
            boolean admin,
            @JsonProperty("expires_at_millis") @Nullable Long expiresAtMillis,
            @JsonProperty("token_count") int tokenCount) {}

    /** @param token which no replica keeps, and so cannot be shown again */
    public record Issued(String token, Saved saved) {
        /** Leaves the token out, since this may end up in a log. */
        @Override
        public String toString() {
            return "a token saved as " + saved.last();
        }
    }

    /** @param existed whether the depot knew such a user. If not, the removal still covers one made elsewhere meanwhile */
    public record Removed(boolean existed, Saved saved) {}

    private final Http http;
    private final Wait toRead;
    private final Wait toWrite;
    private final @Nullable String idempotencyKey;

    Users(Http http, Wait toRead, Wait toWrite, @Nullable String idempotencyKey) {
        this.http = http;
        this.toRead = toRead;
        this.toWrite = toWrite;
        this.idempotencyKey = idempotencyKey;
    }

    /** A view whose changes wait for a peer to have them. They are saved whether or not one does. */
    public Users through(Duration timeout) {
        return new Users(http, toRead, toWrite.forPeer(timeout), idempotencyKey);
    }

    /** In order of name. */
    public List<User> list() {
        record Listed(List<User> users) {}
        return Json.read(http.get(Target.of("users"), toRead).body(), Listed.class)
                .users();
    }

    /** Makes a user, or replaces all of their rights. Their tokens stay. */
    public Saved put(String name, Rights rights) {
        return http.saved(
                http.send("PUT", Target.of("users", name), toWrite, Json.of(rights), idempotencyKey), toWrite);
    }

    public Issued issueToken(String name) {
        record Secret(String token) {}
        Http.Answer answer = http.send("POST", Target.of("users", name, "tokens"), toWrite, null, null);
        return new Issued(http.receipt(answer, Secret.class).token(), http.saved(answer, toWrite));
    }

    /** Ends all of the user's tokens for good. */
    public Removed remove(String name) {
        record Found(boolean existed) {}
        Http.Answer answer = http.send("DELETE", Target.of("users", name), toWrite, null, idempotencyKey);
        return new Removed(http.receipt(answer, Found.class).existed(), http.saved(answer, toWrite));
    }
}
