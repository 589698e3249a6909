package tideline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The file in one field of a record. The record holds a {@link FileReference}, and the bytes travel apart from it, to the
 * replicas that ask. The methods that return a {@code FileField} shape what {@link #open} reads.
 */
public final class FileField {
    public record Uploaded(FileReference file, Saved saved) {}

    /**
     * Close it. If the bytes are cut short, reading them throws {@link TidelineException.NoAnswer}.
     *
     * @param sizeBytes of these bytes, which may be a part of the file
     * @param etag the file's hash, in quotes
     */
    public record Content(InputStream bytes, long sizeBytes, boolean isPart, String type, String etag)
            implements Closeable {
        @Override
        public void close() throws IOException {
            bytes.close();
        }
    }

    private final Http http;
    private final Target target;
    private final Wait wait;
    private final Map<String, String> readHeaders;
    private final @Nullable IdempotencyKey idempotencyKey;

    FileField(
            Http http,
            Target target,
            Wait wait,
            Map<String, String> readHeaders,
            @Nullable IdempotencyKey idempotencyKey) {
        this.http = http;
        this.target = target;
        this.wait = wait;
        this.readHeaders = readHeaders;
        this.idempotencyKey = idempotencyKey;
    }

    /**
     * Streams the bytes to the replica, and then sets the field. It makes the record if there is none.
     *
     * @throws java.io.UncheckedIOException if the upload cannot be read; nothing is then saved
     */
    public Uploaded put(Upload upload) {
        return put(upload, wait.forWrite());
    }

    /** As {@link #put(Upload)}, then waits for a peer to have the bytes too. They are saved whether or not one does. */
    public Uploaded putThrough(Upload upload, Duration timeout) {
        return put(upload, wait.forPeer(timeout));
    }

    /** Empty if the field holds no file. While no replica with the bytes is in reach, it is refused with 503. */
    public Optional<Content> open() {
        return Reads.unlessMissing(() -> http.download(timed(), wait, readHeaders));
    }

    /** The value that this write left, which may be a conflicting one. */
    public FileField writtenAs(Tag tag) {
        return new FileField(http, target.with("tag", tag), wait, readHeaders, idempotencyKey);
    }

    /** How long the replica may take to fetch the first bytes from a peer. The default is 10 s. */
    public FileField waitingUpTo(Duration timeout) {
        return new FileField(http, target, wait.until(wait.condition(), timeout), readHeaders, idempotencyKey);
    }

    public FileField from(long firstByte) {
        return with("Range", "bytes=" + firstByte + "-");
    }

    /** @param lastByte inclusive */
    public FileField between(long firstByte, long lastByte) {
        return with("Range", "bytes=" + firstByte + "-" + lastByte);
    }

    /** Gives the whole file in place of a part, unless it still has this {@link Content#etag}. */
    public FileField wholeUnless(String etag) {
        return with("If-Range", etag);
    }

    /** Refused with 412 unless the file has this {@link Content#etag}. */
    public FileField ifStill(String etag) {
        return with("If-Match", etag);
    }

    /** Refused with 304 if the file still has this {@link Content#etag}. */
    public FileField ifNoLonger(String etag) {
        return with("If-None-Match", etag);
    }

    /** A wait for a condition names its timeout itself. */
    private Target timed() {
        return wait.condition() != null || wait.timeout().isZero()
                ? target
                : target.with("timeout", wait.timeout().toMillis() + "ms");
    }

    private FileField with(String header, String value) {
        Map<String, String> more = new HashMap<>(readHeaders);
        more.put(header, value);
        return new FileField(http, target, wait, more, idempotencyKey);
    }

    private Uploaded put(Upload upload, Wait forWrite) {
        record Referred(@JsonProperty(required = true) FileReference file) {}
        Target asked = target.with("merge", upload.merge().name().toLowerCase(Locale.ROOT));
        for (Tag conflict : upload.resolves()) {
            asked = asked.with("resolves", conflict);
        }
        if (upload.replaces() != null) {
            asked = asked.with(
                    "replaces", upload.replaces().stream().map(Tag::toString).collect(Collectors.joining(",")));
        }
        Http.Answer answer = http.upload(asked, forWrite, upload, idempotencyKey);
        return new Uploaded(http.parse(answer, Referred.class).file(), http.saved(answer, forWrite));
    }
}
