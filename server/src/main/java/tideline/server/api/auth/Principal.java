package tideline.server.api.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.UserName;
import tideline.store.api.View;

/**
 * A user or a role, as its record in {@link Key#USERS} has it. The fields are:
 *
 * <pre>
 * removal:RANDOM   true     one for each time that it was removed, kept for ever
 * rights:EPOCH     as given to {@link Privileges#parse}
 * token:ID         "EPOCH HASH EXPIRY"
 * revoked:ID       true
 * </pre>
 *
 * The <i>epoch</i> is a hash of the removals. A change names the epoch that its depot saw, and counts only while that is
 * still the record's epoch. So a removal cancels every change that was made without knowing of it, whatever their stamps.
 * A revocation has a field of its own for the same reason.
 *
 * <p>Every write is a {@code latest} patch. A {@code keep} write could leave a removal to whichever replica admits it, and
 * a train may not write here.
 */
public final class Principal {
    private static final String REMOVAL = "removal:";
    private static final String RIGHTS = "rights:";
    private static final String TOKEN = "token:";
    private static final String REVOKED = "revoked:";
    private static final int EPOCH_CHARS = 16;

    public enum Kind {
        USER("user:"),
        ROLE("role:");

        private final String idPrefix;

        Kind(String idPrefix) {
            this.idPrefix = idPrefix;
        }

        /** The ids of all its records start with this. */
        public String idPrefix() {
            return idPrefix;
        }

        public Key keyOf(String name) {
            return new Key(Key.USERS, idPrefix + name);
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** A token that has been issued and not revoked. */
    public record Issued(UserToken token, long expiresAtMillis) {}

    private final Kind kind;
    private final String name;
    private final SortedMap<String, byte[]> fields = new TreeMap<>();
    private final String epoch;

    private Principal(Kind kind, String name, @Nullable Merged record) {
        this.kind = kind;
        this.name = name;
        if (record != null) {
            record.body().forEach(field -> fields.put(field.name(), requireNonNull(field.json())));
        }
        epoch = Tokens.hash(namesStarting(REMOVAL).collect(Collectors.joining()))
                .substring(0, EPOCH_CHARS);
    }

    public static Principal read(View view, Kind kind, String name) {
        return new Principal(kind, name, view.get(kind.keyOf(name)));
    }

    public static Principal of(Kind kind, Merged record) {
        return new Principal(kind, record.key().id().substring(kind.idPrefix.length()), record);
    }

    /** Whether a user or a role could have this key. */
    public static boolean isKey(Key key) {
        return key.collection().equals(Key.USERS)
                && Stream.of(Kind.values())
                        .anyMatch(kind -> key.id().startsWith(kind.idPrefix)
                                && UserName.isLegal(key.id().substring(kind.idPrefix.length())));
    }

    public Kind kind() {
        return kind;
    }

    public String name() {
        return name;
    }

    public boolean exists() {
        return fields.containsKey(RIGHTS + epoch);
    }

    /** Only if it {@link #exists}. */
    public Privileges privileges() {
        return Privileges.parse(kind, requireNonNull(fields.get(RIGHTS + epoch)));
    }

    /** In order of id. */
    public List<Issued> tokens() {
        return namesStarting(TOKEN)
                .flatMap(field -> token(field.substring(TOKEN.length())).stream())
                .toList();
    }

    public Optional<Issued> token(String id) {
        if (!(fields.get(TOKEN + id) instanceof byte[] json) || fields.containsKey(REVOKED + id)) {
            return Optional.empty();
        }
        String[] parts = new String(json, 1, json.length - 2, UTF_8).split(" ", -1);
        return parts[0].equals(epoch)
                ? Optional.of(new Issued(new UserToken(name, parts[1]), Long.parseLong(parts[2])))
                : Optional.empty();
    }

    public Edit settingPrivileges(byte[] json) {
        return patch(Stream.of(new Field(RIGHTS + epoch, json)));
    }

    public Edit issuing(Issued issued) {
        String text = "\"%s %s %d\"".formatted(epoch, issued.token().hash(), issued.expiresAtMillis());
        return patch(Stream.of(Field.of(TOKEN + issued.token().id(), text)));
    }

    public Edit revoking(String id) {
        return patch(Stream.of(Field.of(REVOKED + id, "true"), Field.tombstone(TOKEN + id)));
    }

    /** It clears the other fields only to save their space. */
    public Edit removing() {
        return patch(Stream.concat(
                Stream.of(Field.of(REMOVAL + UUID.randomUUID(), "true")),
                Stream.of(RIGHTS, TOKEN, REVOKED).flatMap(this::namesStarting).map(Field::tombstone)));
    }

    private Edit patch(Stream<Field> changes) {
        return new Edit(Op.PATCH, Merge.LATEST, kind.keyOf(name), changes.toList(), List.of());
    }

    private Stream<String> namesStarting(String prefix) {
        return fields.keySet().stream().filter(field -> field.startsWith(prefix));
    }
}
