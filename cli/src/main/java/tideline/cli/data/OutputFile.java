package tideline.cli.data;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * A backup or an export. It is written under another name, and takes its own once it is whole. It holds every record,
 * so only its owner may read it, from the moment that it exists.
 */
final class OutputFile implements Closeable {
    private final Path target;
    private final Path partial;
    private final boolean overwrite;

    OutputFile(Path target, boolean overwrite) throws IOException {
        this.target = target;
        this.partial = Path.of(target + ".partial");
        this.overwrite = overwrite;
        requireMayWrite();
        // Somebody else may have an old one open.
        Files.deleteIfExists(partial);
        Files.createFile(partial, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    Path partial() {
        return partial;
    }

    void finish() throws IOException {
        requireMayWrite();
        Files.move(partial, target, ATOMIC_MOVE);
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(partial);
    }

    /** The file that is there may be the only one from before a mistake. */
    private void requireMayWrite() {
        if (!overwrite && Files.exists(target, NOFOLLOW_LINKS)) {
            throw new IllegalArgumentException(target + " exists. Choose another name, or give --overwrite");
        }
    }
}
