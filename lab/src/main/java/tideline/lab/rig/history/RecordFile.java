package tideline.lab.rig.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * One host's record, an {@link Entry} to a line. Each line goes straight to the operating system, so that killing the
 * rig along with its replicas loses no acknowledgement. A finished record is compressed. Thread-safe.
 */
public final class RecordFile implements AutoCloseable {
    static final String SUFFIX = ".record";
    static final String FINISHED_SUFFIX = SUFFIX + ".gz";

    private static final ObjectMapper JSON = JsonMapper.builder()
            .registerSubtypes(Entry.class.getPermittedSubclasses())
            .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
            .build();

    private final Path path;
    private final List<Entry> earlier;
    private final OutputStream out;

    /** Continues the host's unfinished record, if there is one. */
    public RecordFile(Path folder, String host) throws IOException {
        this.path = Files.createDirectories(folder).resolve(host + SUFFIX);
        this.earlier = Files.exists(path) ? read(path) : List.of();
        this.out = new FileOutputStream(path.toFile(), true);
    }

    /** What the record held when it was opened. */
    public List<Entry> earlier() {
        return earlier;
    }

    public void add(Entry entry) {
        try {
            byte[] line = (JSON.writerFor(Entry.class).writeValueAsString(entry) + "\n").getBytes(UTF_8);
            synchronized (out) {
                out.write(line);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot add to " + path, e);
        }
    }

    @Override
    public void close() throws IOException {
        out.close();
        try (OutputStream packed = new GZIPOutputStream(Files.newOutputStream(Path.of(path + ".gz")))) {
            Files.copy(path, packed);
        }
        Files.delete(path);
    }

    static List<Entry> read(Path path) throws IOException {
        try (InputStream file = Files.newInputStream(path);
                InputStream in = path.toString().endsWith(FINISHED_SUFFIX) ? new GZIPInputStream(file) : file;
                MappingIterator<Entry> entries = JSON.readerFor(Entry.class).readValues(in)) {
            return entries.readAll();
        }
    }
}
