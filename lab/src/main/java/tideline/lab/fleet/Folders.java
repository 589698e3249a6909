package tideline.lab.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Whole-folder operations, for folders that nothing is writing to. */
public final class Folders {
    private Folders() {}

    /** Deletes the folder and all in it, if it exists. */
    public static void delete(Path folder) throws IOException {
        if (Files.exists(folder)) {
            for (Path path : parentsFirst(folder).reversed()) {
                Files.delete(path);
            }
        }
    }

    /** Makes {@code to} a copy of {@code from}, in place of whatever was there. */
    public static void copy(Path from, Path to) throws IOException {
        delete(to);
        for (Path path : parentsFirst(from)) {
            Files.copy(path, to.resolve(from.relativize(path)));
        }
    }

    private static List<Path> parentsFirst(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.toList();
        }
    }
}
