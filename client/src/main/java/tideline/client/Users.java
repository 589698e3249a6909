package tideline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The fleet's users, their tokens and their roles. Every call needs admin access, and only a depot takes a change. */
public final class Users {
    public record User(
            String name,
            List<String> read,
            List<String> write,
            List<String> roles,
            boolean admin,
            @JsonProperty("expires_at_millis") @Nullable Long expiresAtMillis,
            @JsonProperty("token_count") int tokenCount) {
        public Rights rights() {
            return new Rights(read, write, roles, admin, expiresAtMillis);
        }
    }

    public record Role(String name, List<String> read, List<String> write) {}

    public record Token(
            String id,
            @JsonProperty("expires_at_millis") @Nullable Long expiresAtMillis) {}

    /**
     * @param id by which it is listed and revoked
     * @param token which no replica keeps, and so cannot be shown again
     */
    public record Issued(String id, String token, Saved saved) {
        /** Leaves the token out, since this may end up in a log. */
        @Override
        public String toString() {
            return "the token " + id;
        }
    }

    /** @param existed whether the depot knew of it. If not, the removal still covers one that was made elsewhere meanwhile */
    public record Removed(boolean existed, Saved saved) {}

    private final Http http;
    private final Reads reads;
    private final Wait toWrite;
    private final @Nullable IdempotencyKey idempotencyKey;

    Users(Reads reads, Wait toWrite, @Nullable IdempotencyKey idempotencyKey) {
        this.http = reads.http();
        this.reads = reads;
        this.toWrite = toWrite;
        this.idempotencyKey = idempotencyKey;
    }

    /** A view whose changes wait for a peer to have them. They are saved whether or not one does. */
    public Users through(Duration timeout) {
        return new Users(reads, toWrite.forPeer(timeout), idempotencyKey);
    }

    /** In order of name. */
    public List<User> list() {
        record Listed(List<User> users) {}
        return reads.read(Target.of("users"), Listed.class).users();
    }

    public Optional<User> get(String name) {
        return Reads.unlessMissing(() -> reads.read(Target.of("users", name), User.class));
    }

    /** Makes a user, or replaces all of their rights. Their tokens stay. */
    public Saved put(String name, Rights rights) {
        return http.saved(
                http.send("PUT", Target.of("users", name), toWrite, Json.of(rights), idempotencyKey), toWrite);
    }

    /** Ends all of the user's tokens for good. */
    public Removed remove(String name) {
        return remove(Target.of("users", name));
    }

    /** A token that lasts as long as its user. */
    public Issued issueToken(String user) {
        return issueToken(user, Map.of());
    }

    public Issued issueToken(String user, Instant expiry) {
        return issueToken(user, Map.of("expires_at_millis", expiry.toEpochMilli()));
    }

    public List<Token> tokens(String user) {
        record Listed(List<Token> tokens) {}
        return reads.read(Target.of("users", user, "tokens"), Listed.class).tokens();
    }

    public Removed revokeToken(String user, String id) {
        return remove(Target.of("users", user, "tokens", id));
    }

    /** In order of name. */
    public List<Role> roles() {
        record Listed(List<Role> roles) {}
        return reads.read(Target.of("roles"), Listed.class).roles();
    }

    public Optional<Role> getRole(String name) {
        return Reads.unlessMissing(() -> reads.read(Target.of("roles", name), Role.class));
    }

    /** Makes a role, or replaces its ranges. Every user who has the role follows the change. */
    public Saved putRole(Role role) {
        Json ranges = Json.of(Map.of("read", role.read(), "write", role.write()));
        return http.saved(http.send("PUT", Target.of("roles", role.name()), toWrite, ranges, idempotencyKey), toWrite);
    }

    public Removed removeRole(String name) {
        return remove(Target.of("roles", name));
    }

    /** It takes no idempotency key, since a replica could not show the first token again. */
    private Issued issueToken(String user, Map<String, Long> terms) {
        record Secret(String id, String token) {}
        Http.Answer answer = http.send("POST", Target.of("users", user, "tokens"), toWrite, Json.of(terms), null);
        Secret secret = http.parse(answer, Secret.class);
        return new Issued(secret.id(), secret.token(), http.saved(answer, toWrite));
    }

    private Removed remove(Target target) {
        record Found(boolean existed) {}
        Http.Answer answer = http.delete(target, toWrite, idempotencyKey);
        return new Removed(http.parse(answer, Found.class).existed(), http.saved(answer, toWrite));
    }
}
