package tideline.cli.data;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** A backup or an export holds every record, so only its owner may read it, from the moment that it exists. */
final class PrivateFile {
    private PrivateFile() {}

    /** Replaces any file at the path, since somebody else may have that one open. */
    static Path create(Path path) throws IOException {
        Files.deleteIfExists(path);
        return Files.createFile(
                path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
}
