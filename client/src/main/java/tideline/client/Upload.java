package tideline.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A file to save, and how its reference is to be written. The rule and the conditions are as for an {@link Edit}.
 *
 * @param sizeBytes -1 if it is not known
 */
public record Upload(
        Source source,
        long sizeBytes,
        String type,
        Edit.Merge merge,
        List<Tag> resolves,
        @Nullable String ifMatch,
        @Nullable String ifNoneMatch,
        @Nullable List<Tag> replaces) {
    /** The stream is closed once it has been sent. Under an idempotency key, it may be opened again to resend it, and must then give the same bytes. */
    public interface Source {
        InputStream open() throws IOException;
    }

    /**
     * A pipe or a device can be sent only once, so a second try with the same upload fails and saves nothing.
     *
     * @param type such as {@code image/jpeg}
     */
    public static Upload of(Path file, String type) throws IOException {
        BasicFileAttributes found = Files.readAttributes(file, BasicFileAttributes.class);
        if (found.isDirectory()) {
            throw new IllegalArgumentException(file + " is a folder");
        }
        // The files in /proc say that they are empty.
        return found.isRegularFile()
                ? of(() -> Files.newInputStream(file), found.size() > 0 ? found.size() : -1, type)
                : of(openingOnce(file), -1, type);
    }

    private static Source openingOnce(Path pipe) {
        var wasOpened = new AtomicBoolean();
        return () -> {
            if (wasOpened.getAndSet(true)) {
                throw new IOException(pipe + " has been read already, and cannot be sent again");
            }
            return Files.newInputStream(pipe);
        };
    }

    public static Upload of(byte[] bytes, String type) {
        return of(() -> new ByteArrayInputStream(bytes), bytes.length, type);
    }

    public static Upload of(Source source, long sizeBytes, String type) {
        return new Upload(source, sizeBytes, type, Edit.Merge.KEEP, List.of(), null, null, null);
    }

    public Upload merging(Edit.Merge rule) {
        return new Upload(source, sizeBytes, type, rule, resolves, ifMatch, ifNoneMatch, replaces);
    }

    public Upload resolving(List<Tag> conflicts) {
        return new Upload(source, sizeBytes, type, merge, conflicts, ifMatch, ifNoneMatch, replaces);
    }

    public Upload replacing(@Nullable List<Tag> seen) {
        return new Upload(source, sizeBytes, type, merge, resolves, ifMatch, ifNoneMatch, seen);
    }

    /** @param etag of the record, and not of a file */
    public Upload ifUnchanged(String etag) {
        return new Upload(
                source, sizeBytes, type, merge, resolves, Objects.requireNonNull(etag), ifNoneMatch, replaces);
    }

    /** Only if there is no such record. */
    public Upload ifAbsent() {
        return new Upload(source, sizeBytes, type, merge, resolves, ifMatch, "*", replaces);
    }
}
