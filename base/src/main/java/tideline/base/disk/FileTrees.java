package tideline.base.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.List;
import java.util.stream.Stream;

/** Whole folders, which nothing else may be changing. One that is not there counts as empty. */
public final class FileTrees {
    private FileTrees() {}

    public static List<Path> children(Path folder) throws IOException {
        if (!Files.exists(folder)) {
            return List.of();
        }
        try (Stream<Path> children = Files.list(folder)) {
            return children.sorted().toList();
        }
    }

    public static long sizeBytes(Path path) throws IOException {
        if (Files.isRegularFile(path)) {
            return Files.size(path);
        }
        long bytes = 0;
        for (Path child : children(path)) {
            bytes += sizeBytes(child);
        }
        return bytes;
    }

    /** Gives all that is in a folder to the folder's own user and group. */
    public static void giveToOwnerOf(Path folder) throws IOException {
        PosixFileAttributes wanted = Files.readAttributes(folder, PosixFileAttributes.class);
        try (Stream<Path> all = Files.walk(folder)) {
            for (Path path : all.toList()) {
                var file = Files.getFileAttributeView(path, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
                if (!file.getOwner().equals(wanted.owner())) {
                    file.setOwner(wanted.owner());
                    file.setGroup(wanted.group());
                }
            }
        }
    }

    /** Makes {@code to} a copy of {@code from}, in place of whatever was there. */
    public static void copy(Path from, Path to) throws IOException {
        delete(to);
        try (Stream<Path> parentsFirst = Files.walk(from)) {
            for (Path path : parentsFirst.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }

    public static void delete(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            for (Path child : children(path)) {
                delete(child);
            }
        }
        Files.deleteIfExists(path);
    }
}
