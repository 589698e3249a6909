package tideline.cli.data;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Pattern;
import tideline.base.disk.FileDisk;

/**
 * A backup or an export. It is written under a name that no other command uses, and takes its own once it is whole and
 * on disk. It holds every record, so only its owner may read it, from the moment that it exists.
 */
final class OutputFile implements Destination {
    private static final String SUFFIX = ".partial";

    private final Path target;
    private final Path folder;
    private final Path partial;
    private final FileChannel channel;
    private final boolean overwrite;

    OutputFile(Path target, boolean overwrite) throws IOException {
        this.target = target;
        this.folder = Objects.requireNonNullElse(target.toAbsolutePath().getParent(), target);
        this.overwrite = overwrite;
        // The file that is there may be the only one from before a mistake.
        if (!overwrite && Files.exists(target, NOFOLLOW_LINKS)) {
            throw exists();
        }
        String prefix = target.getFileName() + ".";
        deleteAbandoned(Pattern.compile(Pattern.quote(prefix) + "[0-9]+" + Pattern.quote(SUFFIX)));
        partial = Files.createTempFile(folder, prefix, SUFFIX);
        partial.toFile().deleteOnExit();
        channel = FileChannel.open(partial, WRITE);
        tryLock(channel);
    }

    @Override
    public OutputStream stream() {
        return Channels.newOutputStream(channel);
    }

    @Override
    public void finish() throws IOException {
        channel.force(true);
        if (overwrite) {
            Files.move(partial, target, ATOMIC_MOVE);
        } else {
            takeFreeName();
        }
        new FileDisk(folder).syncFolder();
    }

    @Override
    public void close() throws IOException {
        try (channel) {
            Files.deleteIfExists(partial);
        }
    }

    /** A link, unlike a rename, fails if another command has just taken the name. */
    private void takeFreeName() throws IOException {
        try {
            try {
                Files.createLink(target, partial);
            } catch (IOException | UnsupportedOperationException _) {
                // Not every file system has links. This looks before it renames.
                Files.move(partial, target);
            }
        } catch (FileAlreadyExistsException _) {
            throw exists();
        }
    }

    /** A command that was killed has left its file, and its lock has gone with it. */
    private void deleteAbandoned(Pattern name) {
        try (var files = Files.newDirectoryStream(
                folder,
                file -> name.matcher(String.valueOf(file.getFileName())).matches()
                        && Files.isRegularFile(file, NOFOLLOW_LINKS))) {
            for (Path file : files) {
                try (var abandoned = FileChannel.open(file, WRITE, NOFOLLOW_LINKS)) {
                    if (tryLock(abandoned)) {
                        Files.delete(file);
                    }
                }
            }
        } catch (IOException _) {
            // It is somebody else's, and costs only space.
        }
    }

    /** Where there are no locks, nothing is taken for abandoned. */
    private static boolean tryLock(FileChannel file) {
        try {
            return file.tryLock() != null;
        } catch (IOException | OverlappingFileLockException _) {
            return false;
        }
    }

    private IllegalArgumentException exists() {
        return new IllegalArgumentException(target + " exists. Choose another name, or give --overwrite");
    }
}
