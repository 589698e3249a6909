package tideline.cli.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.Checksums;
import tideline.client.Edit;
import tideline.client.Json;
import tideline.record.Key;

/**
 * Another program's file, as writes. All of it is read and checked first, so that a mistake in the last row leaves
 * nothing half imported. That takes memory for a hash of each id, and none for the records.
 */
public final class CheckedRecords {
    private static final String MONGO_ID = "_id";
    private static final int MAX_FIELD_BYTES = (1 << 20) - 2;

    private final RecordSource source;
    private final FormatOptions options;
    private final List<String> notes;
    private long count;

    private CheckedRecords(RecordSource source, FormatOptions options, List<String> notes) {
        this.source = source;
        this.options = options;
        this.notes = notes;
    }

    /**
     * Null if the file is of Tideline's own lines.
     *
     * @param alsoCheck is given each record, as by {@link #forEach}, and throws if it is unfit
     * @throws IllegalArgumentException if any record cannot be imported, with its place
     */
    public static @Nullable CheckedRecords of(
            ImportFile file, FormatOptions options, BiConsumer<String, Edit> alsoCheck) throws IOException {
        List<String> notes = new ArrayList<>();
        if (!(options.sourceOf(file, notes) instanceof RecordSource source)) {
            return null;
        }
        var records = new CheckedRecords(source, options, notes);
        records.check(alsoCheck);
        return records;
    }

    public long count() {
        return count;
    }

    /** What was decided for the user, such as the types of a CSV file's columns. */
    public List<String> notes() {
        return notes;
    }

    /** Gives each record's place in the file, and its write. */
    public void forEach(BiConsumer<String, Edit> visit) throws IOException {
        forEachWithKey((record, key) -> visit.accept(record.place(), putOf(record, key)));
    }

    private static Edit putOf(SourceRecord record, Key key) {
        return Edit.put(key.collection(), key.id(), record.fields());
    }

    private void check(BiConsumer<String, Edit> alsoCheck) throws IOException {
        var seen = new LongHashSet();
        MessageDigest hash = Checksums.sha256();
        forEachWithKey((record, key) -> {
            count++;
            requireSmallFields(record);
            requireUnicode(record, key);
            byte[] digest = hash.digest((key.collection() + "/" + key.id()).getBytes(UTF_8));
            if (!seen.add(ByteBuffer.wrap(digest).getLong())) {
                throw new IllegalArgumentException(
                        "%s: an earlier record has the id '%s' too, and would be replaced. Give a field that is unique with --id-field, or use --numbered"
                                .formatted(record.place(), key.id()));
            }
            alsoCheck.accept(record.place(), putOf(record, key));
        });
    }

    private void forEachWithKey(BiConsumer<SourceRecord, Key> visit) throws IOException {
        long[] number = {0};
        String[] onlyCollection = {null};
        source.forEach(record -> {
            if (options.collection != null && record.collection() instanceof String own) {
                if (onlyCollection[0] != null && !onlyCollection[0].equals(own)) {
                    throw new IllegalArgumentException(
                            "the dump has several collections. Leave out --collection, or give one .bson file");
                }
                onlyCollection[0] = own;
            }
            visit.accept(record, new Key(collectionOf(record), idOf(record, ++number[0])));
        });
    }

    private String collectionOf(SourceRecord record) {
        String name = options.collection != null ? options.collection : record.collection();
        if (name == null || !Key.isCollection(name)) {
            throw new IllegalArgumentException("%s. Give --collection a name that matches [a-z][a-z0-9_-]{0,63}"
                    .formatted(
                            name == null ? "the input names no collection" : "'" + name + "' cannot be a collection"));
        }
        return name;
    }

    /** An {@code _id} that is used leaves the body, since in a query that name means the record's id anyway. */
    private String idOf(SourceRecord record, long number) {
        if (options.numbered) {
            return Long.toString(number);
        }
        String field = options.idField != null ? options.idField : usualIdField(record);
        String id = record.idCandidates().of(field);
        if (id == null || id.isEmpty()) {
            throw new IllegalArgumentException(
                    "%s has no value in '%s'. Name the field with the ids with --id-field, or use --numbered. It has %s"
                            .formatted(
                                    record.place(),
                                    field,
                                    record.fields().keySet().stream().limit(20).toList()));
        }
        if (id.getBytes(UTF_8).length > Key.MAX_ID_BYTES) {
            throw new IllegalArgumentException(
                    "%s: the id in '%s' is longer than %d bytes".formatted(record.place(), field, Key.MAX_ID_BYTES));
        }
        if (field.equals(MONGO_ID)) {
            record.fields().remove(MONGO_ID);
        }
        return id;
    }

    private static String usualIdField(SourceRecord record) {
        for (String name : List.of(MONGO_ID, "id", "ID", "Id")) {
            if (record.idCandidates().of(name) != null) {
                return name;
            }
        }
        return "id";
    }

    /** JSON can escape half of a surrogate pair, and a replica takes that only in a value. */
    private static void requireUnicode(SourceRecord record, Key key) {
        if (!isUnicode(key.id()) || !record.fields().keySet().stream().allMatch(CheckedRecords::isUnicode)) {
            throw new IllegalArgumentException(
                    record.place() + ": its id or a field's name holds half of a surrogate pair");
        }
    }

    /** Only text with a surrogate is worth an encoder. */
    private static boolean isUnicode(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i))) {
                return UTF_8.newEncoder().canEncode(text);
            }
        }
        return true;
    }

    /** A record may be larger than one write, since it can be split between its fields. */
    private static void requireSmallFields(SourceRecord record) {
        for (Map.Entry<String, Object> field : record.fields().entrySet()) {
            // No character takes more than six bytes of JSON.
            boolean mayBeLarge = field.getValue().toString().length() > MAX_FIELD_BYTES / 7;
            if (mayBeLarge && Json.of(Map.ofEntries(field)).toString().getBytes(UTF_8).length - 2 > MAX_FIELD_BYTES) {
                throw new IllegalArgumentException(
                        "%s: the field '%s' is larger than 1 MiB".formatted(record.place(), field.getKey()));
            }
        }
    }
}
