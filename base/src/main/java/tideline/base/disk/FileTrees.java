package tideline.base.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.List;
import java.util.stream.Stream;

/** Whole folders. One that is not there counts as empty, since any part of a cache may be deleted by hand. */
public final class FileTrees {
    private FileTrees() {}

    public static Path create(Path folder) {
        try {
            return Files.createDirectories(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static List<Path> children(Path folder) {
        try (Stream<Path> children = Files.list(folder)) {
            return children.sorted().toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static long sizeBytes(Path path) {
        return Files.isDirectory(path)
                ? children(path).stream().mapToLong(FileTrees::sizeBytes).sum()
                : path.toFile().length();
    }

    /** Gives all that is in a folder to the folder's own user and group, durably. */
    public static void giveToOwnerOf(Path folder) throws IOException {
        PosixFileAttributes wanted = Files.readAttributes(folder, PosixFileAttributes.class);
        try (Stream<Path> all = Files.walk(folder)) {
            for (Path path : all.toList()) {
                var file = Files.getFileAttributeView(path, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
                if (!file.getOwner().equals(wanted.owner())) {
                    file.setOwner(wanted.owner());
                    file.setGroup(wanted.group());
                    sync(path);
                }
            }
        }
    }

    private static void sync(Path path) throws IOException {
        if (!Files.isSymbolicLink(path)) {
            try (FileChannel channel = FileChannel.open(path)) {
                channel.force(true);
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

    public static void delete(Path path) {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            children(path).forEach(FileTrees::delete);
        }
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
