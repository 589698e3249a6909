package tideline.cli.formats;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.bson.BSONException;
import org.bson.BsonString;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;
import org.tukaani.xz.check.CRC64;
import tideline.client.Json;

/**
 * What {@code mongodump} writes: a folder, one of its {@code .bson} files, or an archive.
 *
 * <pre>
 * .bson     document...
 * archive   magic | prelude: document... | END | (header with "db" and "collection" | document... | END)...
 * </pre>
 */
final class MongoDump implements RecordSource {
    static final byte[] ARCHIVE_MAGIC = {0x6d, (byte) 0xe2, (byte) 0x99, (byte) 0x81};

    private static final int END = -1;

    /** MongoDB's own limit, with the slack that it allows its log. */
    private static final int MAX_DOCUMENT_BYTES = (16 << 20) + (16 << 10);

    private static final Set<String> OWN_DATABASES = Set.of("admin", "config", "local");

    private record Namespace(String database, String collection) {
        @Override
        public String toString() {
            return database.isEmpty() ? collection : database + "." + collection;
        }
    }

    private final ImportFile file;
    private final List<String> notes;

    /** Each collection's name here, or empty if it is left out. */
    private final Map<Namespace, Optional<String>> names = new HashMap<>();

    MongoDump(ImportFile file, List<String> notes) {
        this.file = file;
        this.notes = notes;
    }

    @Override
    public void forEach(Consumer<SourceRecord> visit) throws IOException {
        if (file.folder() instanceof Path folder) {
            readFolder(folder, visit);
        } else if (file.startsWith(ARCHIVE_MAGIC)) {
            readArchive(visit);
        } else {
            readFile(file, "", visit);
        }
    }

    private void readFolder(Path folder, Consumer<SourceRecord> visit) throws IOException {
        var dump = new DumpFolder(folder);
        for (Path path : dump.documentFiles()) {
            try (var one = new ImportFile(path, StandardCharsets.UTF_8)) {
                readFile(
                        one,
                        dump.isOplog(path)
                                ? "local"
                                : path.getName(path.getNameCount() - 2).toString(),
                        visit);
            }
        }
    }

    private void readFile(ImportFile one, String database, Consumer<SourceRecord> visit) throws IOException {
        var namespace = new Namespace(database, one.fileName().replaceFirst("\\.bson$", ""));
        try (InputStream in = one.bytes()) {
            for (long number = 1; hasMore(in); number++) {
                String place = "document " + number + " of " + one.name();
                emit(namespace, place, required(next(in, place), place), visit);
            }
        }
    }

    /** The collections' documents come in turns. Each collection ends with a header that says EOF, and has their CRC. */
    private void readArchive(Consumer<SourceRecord> visit) throws IOException {
        String place = file.name();
        Map<Namespace, Long> counts = new HashMap<>();
        Map<Namespace, CRC64> checksums = new HashMap<>();
        Set<Namespace> unfinished = new HashSet<>();
        try (InputStream in = file.bytes()) {
            in.skipNBytes(ARCHIVE_MAGIC.length);
            required(next(in, place), place);
            while (next(in, place) instanceof RawBsonDocument listed) {
                // A view has no documents, and a time series has them under another name.
                if (listed.getString("type", new BsonString("")).getValue().matches("|collection")) {
                    unfinished.add(namespaceOf(listed));
                }
            }
            while (hasMore(in)) {
                RawBsonDocument header = required(next(in, place), place);
                Namespace namespace = namespaceOf(header);
                unfinished.add(namespace);
                CRC64 checksum = checksums.computeIfAbsent(namespace, _ -> new CRC64());
                while (next(in, place) instanceof RawBsonDocument document) {
                    checksum.update(document.getByteBuffer().array());
                    emit(
                            namespace,
                            "document " + counts.merge(namespace, 1L, Long::sum) + " of " + namespace,
                            document,
                            visit);
                }
                if (header.getBoolean("EOF").getValue()) {
                    if (ByteBuffer.wrap(checksum.finish()).order(LITTLE_ENDIAN).getLong()
                            != header.getNumber("CRC").longValue()) {
                        throw new BSONException("the checksum of " + namespace + " is wrong");
                    }
                    unfinished.remove(namespace);
                }
            }
        } catch (BSONException e) {
            throw new IllegalArgumentException(place + " is damaged: " + e.getMessage(), e);
        }
        if (!unfinished.isEmpty()) {
            throw new IllegalArgumentException(place + " is cut short: it lacks the end of " + unfinished);
        }
    }

    private void emit(Namespace namespace, String place, RawBsonDocument document, Consumer<SourceRecord> visit) {
        if (names.get(namespace) == null) {
            names.put(namespace, nameFor(namespace));
        }
        if (names.get(namespace).orElse(null) instanceof String collection) {
            Map<String, Json> members;
            try {
                members = Json.parse(BsonValues.toJson(document)).members();
            } catch (BSONException | IllegalArgumentException | IndexOutOfBoundsException e) {
                throw new IllegalArgumentException(place + " is damaged: " + e.getMessage(), e);
            }
            visit.accept(JsonFields.toRecord(place, collection.isEmpty() ? null : collection, members));
        }
    }

    private Optional<String> nameFor(Namespace namespace) {
        if (namespace.collection().startsWith("system.buckets.")) {
            throw new IllegalArgumentException(
                    namespace + " is a time series, which a dump holds packed. Export that with mongoexport instead");
        }
        boolean isLog = namespace.equals(new Namespace("", "oplog"));
        if (isLog
                || OWN_DATABASES.contains(namespace.database())
                || namespace.collection().startsWith("system.")) {
            notes.add("left out " + namespace + ", which is MongoDB's own");
            return Optional.empty();
        }
        String name = namespace.collection().toLowerCase(Locale.ROOT).replace('.', '-');
        names.forEach((other, taken) -> {
            if (taken.equals(Optional.of(name))) {
                throw new IllegalArgumentException(
                        "%s and %s would both become '%s'. Import each .bson file with its own --collection"
                                .formatted(other, namespace, name));
            }
        });
        if (!name.equals(namespace.collection())) {
            notes.add("%s is called '%s' here, unless --collection is given".formatted(namespace, name));
        }
        return Optional.of(name);
    }

    private static Namespace namespaceOf(RawBsonDocument header) {
        return new Namespace(
                header.getString("db").getValue(),
                header.getString("collection").getValue());
    }

    private static boolean hasMore(InputStream in) throws IOException {
        in.mark(1);
        boolean hasMore = in.read() >= 0;
        in.reset();
        return hasMore;
    }

    /** Null at an {@link #END}. */
    private static @Nullable RawBsonDocument next(InputStream in, String place) throws IOException {
        byte[] prefix = in.readNBytes(Integer.BYTES);
        int size = prefix.length < Integer.BYTES
                ? 0
                : ByteBuffer.wrap(prefix).order(LITTLE_ENDIAN).getInt();
        if (size == END) {
            return null;
        }
        if (size <= Integer.BYTES || size > MAX_DOCUMENT_BYTES) {
            throw malformed(place);
        }
        byte[] bytes = Arrays.copyOf(prefix, size);
        if (in.readNBytes(bytes, Integer.BYTES, size - Integer.BYTES) < size - Integer.BYTES) {
            throw malformed(place);
        }
        return new RawBsonDocument(bytes);
    }

    private static RawBsonDocument required(@Nullable RawBsonDocument document, String place) {
        if (document == null) {
            throw malformed(place);
        }
        return document;
    }

    private static IllegalArgumentException malformed(String place) {
        return new IllegalArgumentException(place + " is cut short, or is not BSON");
    }
}
