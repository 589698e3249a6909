package tideline.base.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real folder. Interrupting a thread closes the file that it is using, and no other. */
public final class FileDisk implements Disk {
    /** The JDK keeps a native buffer for each thread, as large as the largest transfer that it ever made. */
    private static final int MOST_TRANSFER_BYTES = 256 << 10;

    /** The kernel writes whole pages, whatever the device's own sectors are. */
    private static final int SECTOR_BYTES = 4096;

    private static final Executor SECOND_SYNCS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("second-sync").daemon().factory());

    private static final Duration PAUSE = Duration.ofMillis(100);

    /** For all files together, so that bad sectors cannot hold up a start for long. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final Path folder;
    private final boolean isOptional;
    private final AtomicLong pausesLeft = new AtomicLong(PATIENCE.dividedBy(PAUSE));

    private interface Io<T> {
        T run() throws IOException;
    }

    /** Creates the folder if it is not there, durably. */
    public FileDisk(Path folder) {
        this(folder, false);
        createDurably(this.folder);
    }

    private FileDisk(Path folder, boolean isOptional) {
        this.folder = folder.toAbsolutePath();
        this.isOptional = isOptional;
    }

    /** A folder that is created only when a file is, and that counts as empty while it is not there. */
    public static FileDisk optional(Path folder) {
        return new FileDisk(folder, true);
    }

    @Override
    public File open(String name) {
        if (isOptional) {
            createDurably(folder);
        }
        return attempt(() -> new RealFile(FileChannel.open(folder.resolve(name), CREATE, READ, WRITE)));
    }

    /** For a file that somebody else may delete, and that must not then be made anew. */
    public File openExisting(String name) {
        return attempt(() -> new RealFile(FileChannel.open(folder.resolve(name), READ, WRITE)));
    }

    @Override
    public @Nullable File openToRead(String name) {
        try {
            return new RealFile(FileChannel.open(folder.resolve(name), READ));
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException failure) {
            throw failedRead(failure);
        }
    }

    @Override
    public boolean waitsForRefusalToPass() {
        boolean waits = pausesLeft.getAndDecrement() > 0;
        if (waits) {
            LockSupport.parkNanos(PAUSE.toNanos());
        }
        return waits;
    }

    @Override
    public List<String> list() {
        if (isOptional && Files.notExists(folder)) {
            return List.of();
        }
        return attempt(() -> {
            try (Stream<Path> files = Files.list(folder)) {
                return files.map(file -> file.getFileName().toString()).sorted().toList();
            }
        });
    }

    @Override
    public void rename(String from, String to) {
        attempt(() -> Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public void delete(String name) {
        attempt(() -> Files.deleteIfExists(folder.resolve(name)));
    }

    @Override
    public void syncFolder() {
        sync(folder);
    }

    @Override
    public long usableBytes() {
        return (isOptional && !Files.isDirectory(folder) ? folder.resolveSibling("") : folder)
                .toFile()
                .getUsableSpace();
    }

    @Override
    public int sectorBytes() {
        return SECTOR_BYTES;
    }

    @Override
    public void reserve(String name, byte[] contents) {
        delete(name + DRAFT);
        open(name + DRAFT).close();
        CopyOnWrite.turnOff(folder.resolve(name + DRAFT));
        replace(name, contents);
    }

    private void createDurably(Path path) {
        Path parent = path.getParent();
        if (parent != null && !Files.isDirectory(path)) {
            createDurably(parent);
            attempt(() -> Files.createDirectories(path));
            sync(parent);
        }
    }

    private static void sync(Path directory) {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot fsync " + directory, failure);
        }
    }

    /** An interrupt, or a file's permissions, say nothing about the disk. */
    private static UncheckedIOException failedRead(IOException failure) {
        return failure instanceof ClosedChannelException || failure instanceof AccessDeniedException
                ? new UncheckedIOException(failure)
                : new ReadRefusedException(failure);
    }

    private <T> T attempt(Io<T> io) {
        try {
            return io.run();
        } catch (IOException failure) {
            boolean full = SystemError.NO_ROOM.isBehind(failure) || (Files.isDirectory(folder) && usableBytes() == 0);
            throw full ? new DiskFullException("no room in " + folder, failure) : new UncheckedIOException(failure);
        }
    }

    private final class RealFile implements File {
        private final FileChannel channel;

        RealFile(FileChannel channel) {
            this.channel = channel;
        }

        @Override
        public long size() {
            return attempt(channel::size);
        }

        @Override
        public byte[] read(long offset, int length) {
            byte[] bytes = new byte[length];
            int done = 0;
            try {
                while (done < length) {
                    int count = channel.read(slice(bytes, done), offset + done);
                    if (count < 0) {
                        return Arrays.copyOf(bytes, done);
                    }
                    done += count;
                }
                return bytes;
            } catch (IOException failure) {
                throw failedRead(failure);
            }
        }

        @Override
        public void write(long offset, byte[] bytes) {
            for (int done = 0; done < bytes.length; ) {
                int from = done;
                done += attempt(() -> channel.write(slice(bytes, from), offset + from));
            }
        }

        @Override
        public void truncate(long size) {
            attempt(() -> channel.truncate(size));
        }

        /** Never reported as a full disk, even if that was the cause: it is not safe to try again. */
        @Override
        public void sync() {
            try {
                channel.force(false);
            } catch (IOException failure) {
                throw new UncheckedIOException("cannot fsync a file in " + folder, failure);
            }
        }

        @Override
        public void syncWith(File other) {
            CompletableFuture<Void> second = CompletableFuture.runAsync(other::sync, SECOND_SYNCS);
            sync();
            try {
                second.join();
            } catch (CompletionException failure) {
                throw failure.getCause() instanceof UncheckedIOException cause ? cause : failure;
            }
        }

        @Override
        public void close() {
            try {
                channel.close();
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }

        private static ByteBuffer slice(byte[] bytes, int from) {
            return ByteBuffer.wrap(bytes, from, Math.min(bytes.length - from, MOST_TRANSFER_BYTES));
        }
    }
}
