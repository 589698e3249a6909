package tideline.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.NamedValues;
import tideline.record.Precondition;
import tideline.server.api.json.CanonicalJson;
import tideline.server.api.rules.EntryPlaces;

/**
 * The text by which an idempotency record knows a request and its retries: a hash of the key, and then one of the edits, so that a key
 * which is used again for another write does not make that write pass for saved. The rest is for those who have only the key.
 *
 * <pre>
 * text    hash of the key "/" hash of the edits "@" owner ["+" {@link EntryPlaces}]
 * owner   a hash of the user's name, or nothing for an anonymous token
 * </pre>
 */
final class RequestIdentity {
    private static final int KEY_HASH_CHARS = 16;
    private static final int EDITS_HASH_BYTES = 12;
    private static final String MEANING_MARK = "/";
    private static final int OWNER_HASH_BYTES = 6;
    private static final String OWNER_MARK = "@";
    private static final String ENTRIES_MARK = "+";

    private RequestIdentity() {}

    /** The same however the request's JSON was ordered, spaced or escaped. */
    static String byMeaning(String keyHash, List<Edit> edits) {
        return keyHash + MEANING_MARK + hashOf(edits.stream().map(RequestIdentity::canonical));
    }

    /** The whole text, as an idempotency record keeps it. */
    static String inFull(String byMeaning, String owner, EntryPlaces entries) {
        return byMeaning + OWNER_MARK + owner + (entries.equals(EntryPlaces.NONE) ? "" : ENTRIES_MARK + entries.text());
    }

    static String ownerFor(@Nullable String user) {
        return user == null
                ? ""
                : Base64.getUrlEncoder()
                        .encodeToString(
                                Arrays.copyOf(Checksums.sha256().digest(user.getBytes(UTF_8)), OWNER_HASH_BYTES));
    }

    /** Null for a text of release 0.5.0 or before, which ends with the hash of the edits. */
    static @Nullable String ownerIn(String identity) {
        int start = identity.indexOf(OWNER_MARK) + 1;
        int end = identity.indexOf(ENTRIES_MARK);
        return start == 0 ? null : identity.substring(start, end < 0 ? identity.length() : end);
    }

    static EntryPlaces entriesIn(String identity) {
        int start = identity.indexOf(ENTRIES_MARK) + 1;
        return start == 0 ? EntryPlaces.NONE : new EntryPlaces(identity.substring(start));
    }

    /** As earlier builds made it. See {@link EarlierIdempotencyRecords}. */
    static String bySpelling(String keyHash, List<Edit> edits) {
        return keyHash + hashOf(edits.stream());
    }

    static boolean isBySpelling(String identity) {
        return !identity.contains(MEANING_MARK);
    }

    static String hashOfKey(String key) {
        return HexFormat.of().formatHex(Checksums.sha256().digest(key.getBytes(UTF_8)), 0, KEY_HASH_CHARS / 2);
    }

    static String keyHashIn(String identity) {
        return identity.substring(0, Math.min(identity.length(), KEY_HASH_CHARS));
    }

    private static Edit canonical(Edit edit) {
        List<Field> fields = edit.fields().stream()
                .sorted(Comparator.comparing(Field::name))
                .map(field ->
                        field.json() instanceof byte[] json ? new Field(field.name(), CanonicalJson.of(json)) : field)
                .toList();
        var resolves = List.copyOf(new TreeSet<>(edit.resolves()));
        return new Edit(edit.op(), edit.merge(), edit.key(), fields, resolves, edit.precondition(), edit.salvaged())
                .withAuthor(edit.author())
                .replacing(edit.replaces());
    }

    private static String hashOf(Stream<Edit> edits) {
        MessageDigest hash = Checksums.sha256();
        var out = new ByteWriter();
        edits.forEachOrdered(edit -> {
            write(edit, out);
            hash.update(out.buffer(), 0, out.size());
            out.clear();
        });
        return HexFormat.of().formatHex(hash.digest(), 0, EDITS_HASH_BYTES);
    }

    private static void write(Edit edit, ByteWriter out) {
        out.string(edit.op() + " " + edit.merge() + " " + edit.resolves() + " " + inOrder(edit.precondition()));
        out.string(edit.key().collection())
                .string(edit.key().id())
                .varLong(edit.fields().size());
        for (Field field : edit.fields()) {
            out.string(field.name()).sized(field.json() instanceof byte[] value ? value : new byte[0]);
        }
        if (edit.salvaged() != null) {
            out.string(edit.salvaged().toString());
        }
        if (edit.replaces() instanceof NamedValues named) {
            out.string("replaces " + new TreeSet<>(named.tags()));
            new TreeMap<>(named.byField())
                    .forEach((field, counts) -> out.string(field).string("in " + new TreeMap<>(counts)));
        }
        // So that one user's keys mean nothing for another.
        if (edit.author() != null) {
            out.string(edit.author());
        }
    }

    /** A set's own order differs from one process to the next. */
    private static Precondition inOrder(Precondition condition) {
        return condition instanceof Precondition.Unchanged(var entityTags)
                ? new Precondition.Unchanged(new TreeSet<>(entityTags))
                : condition;
    }
}
