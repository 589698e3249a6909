package tideline.store.snapshot.prepared;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.Checksums;
import tideline.base.disk.FileTrees;
import tideline.store.work.StoreHost;

/** A folder of files that hold nothing but pages, end to end, and never change. The {@link PreparedCatalog} says what is where. */
final class PageFiles {
    /** A cut loses the chunk in flight. */
    private static final int MAX_EXTENT_BYTES = Thresholds.of(128 << 10, 200);

    /** A sync of the log waits behind whatever the disk has been given, so it is given a little at a time. */
    private static final int SYNC_EVERY_BYTES = 8 << 20;

    private final Path folder;
    private final StoreHost host;

    PageFiles(Path folder, StoreHost host) {
        this.host = host;
        this.folder = folder;
    }

    /** Writes a new file, which is durable once it is closed. For one thread. */
    final class Writer implements AutoCloseable {
        private final long file = host.random().nextLong();
        private final FileOutputStream out;
        private long offset;
        private long syncedOffset;

        private Writer() throws IOException {
            Files.createDirectories(folder);
            out = new FileOutputStream(pathOf(file).toFile());
        }

        List<PageExtent> append(byte[] page) {
            List<PageExtent> extents = new ArrayList<>();
            for (int from = 0; from < page.length; from += MAX_EXTENT_BYTES) {
                int until = Math.min(page.length, from + MAX_EXTENT_BYTES);
                extents.add(new PageExtent(
                        file, offset + from, until - from, Checksums.of(page, from, until), until == page.length));
            }
            try {
                out.write(page);
                offset += page.length;
                if (offset - syncedOffset >= SYNC_EVERY_BYTES) {
                    out.getFD().sync();
                    syncedOffset = offset;
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return extents;
        }

        @Override
        public void close() {
            try (out) {
                out.getFD().sync();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    Writer create() {
        host.beforeNewFile();
        try {
            return new Writer();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** From any thread. */
    byte[] read(PageExtent extent) throws IOException {
        byte[] bytes = new byte[extent.sizeBytes()];
        try (RandomAccessFile in = new RandomAccessFile(pathOf(extent.file()).toFile(), "r")) {
            in.seek(extent.offset());
            in.readFully(bytes);
        }
        if (Checksums.of(bytes, 0, bytes.length) != extent.checksum()) {
            throw new IOException("%s is damaged after byte %d".formatted(pathOf(extent.file()), extent.offset()));
        }
        return bytes;
    }

    boolean isSound(PageExtent extent) {
        try {
            read(extent);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    long sizeBytes() {
        return FileTrees.sizeBytes(folder);
    }

    /** No file may be being written. */
    void deleteAllBut(Stream<PageExtent> used) {
        Set<Path> kept = used.map(PageExtent::file).distinct().map(this::pathOf).collect(Collectors.toSet());
        FileTrees.children(folder).stream().filter(file -> !kept.contains(file)).forEach(FileTrees::delete);
    }

    private Path pathOf(long file) {
        return folder.resolve(HexFormat.of().toHexDigits(file));
    }
}
