package tideline.store.snapshot.prepared;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** For folders that hold only a cache, any part of which may have been deleted by hand. */
final class CacheFolders {
    private CacheFolders() {}

    static Path create(Path folder) {
        try {
            return Files.createDirectories(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static List<Path> list(Path folder) {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Of the files that are directly in it. */
    static long sizeBytes(Path folder) {
        return list(folder).stream().mapToLong(file -> file.toFile().length()).sum();
    }

    /** A file, or a folder and all that is in it. */
    static void delete(Path path) {
        if (Files.isDirectory(path)) {
            list(path).forEach(CacheFolders::delete);
        }
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
