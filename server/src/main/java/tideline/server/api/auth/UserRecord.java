package tideline.server.api.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.store.api.View;

/**
 * A user, as the record of that name in {@link Key#USERS} has it. Its fields are:
 *
 * <pre>
 * removal:RANDOM   true     one for each time that the user was removed, kept for ever
 * rights:EPOCH     as given to {@link Rights#parse}
 * token:HASH       "EPOCH"
 * </pre>
 *
 * The <i>epoch</i> is a hash of the removals. A change names the epoch that its depot saw, and counts only while that is
 * still the record's epoch. So a removal cancels every change that was made without knowing of it, whatever their stamps.
 *
 * <p>Every write is a {@code latest} patch. A {@code keep} write could leave a removal to whichever replica admits it, and
 * a train may not write here.
 */
public final class UserRecord {
    private static final String REMOVAL = "removal:";
    private static final String RIGHTS = "rights:";
    private static final String TOKEN = "token:";
    private static final int EPOCH_CHARS = 16;

    private final String name;
    private final SortedMap<String, byte[]> fields = new TreeMap<>();
    private final String epoch;

    /** @param record null if there is none */
    public UserRecord(String name, @Nullable Merged record) {
        this.name = name;
        if (record != null) {
            record.body().forEach(field -> fields.put(field.name(), requireNonNull(field.json())));
        }
        epoch = Tokens.hash(namesStarting(REMOVAL).collect(joining())).substring(0, EPOCH_CHARS);
    }

    public static UserRecord read(View view, String name) {
        return new UserRecord(name, view.get(new Key(Key.USERS, name)));
    }

    public String name() {
        return name;
    }

    /** Null if there is no such user. */
    public byte @Nullable [] rightsJson() {
        return fields.get(RIGHTS + epoch);
    }

    public long tokenCount() {
        return namesStarting(TOKEN).filter(this::isOfThisEpoch).count();
    }

    boolean hasToken(String hash) {
        return isOfThisEpoch(TOKEN + hash);
    }

    public Edit settingRights(byte[] json) {
        return patch(Stream.of(new Field(RIGHTS + epoch, json)));
    }

    public Edit addingToken(String secret) {
        return patch(Stream.of(new Field(TOKEN + Tokens.hash(secret), quotedEpoch())));
    }

    /** It clears the rights and tokens only to save their space. */
    public Edit removing() {
        return patch(Stream.concat(
                Stream.of(Field.of(REMOVAL + UUID.randomUUID(), "true")),
                Stream.of(RIGHTS, TOKEN).flatMap(this::namesStarting).map(Field::tombstone)));
    }

    private Edit patch(Stream<Field> changes) {
        return new Edit(Op.PATCH, Merge.LATEST, new Key(Key.USERS, name), changes.toList(), List.of());
    }

    private boolean isOfThisEpoch(String tokenField) {
        return Arrays.equals(fields.get(tokenField), quotedEpoch());
    }

    private byte[] quotedEpoch() {
        return ('"' + epoch + '"').getBytes(UTF_8);
    }

    private Stream<String> namesStarting(String prefix) {
        return fields.keySet().stream().filter(field -> field.startsWith(prefix));
    }
}
