package tideline.store.snapshot.prepared;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.clock.ClockMap;
import tideline.store.row.RowCursor;

/**
 * Keeps a copy of the rows of each flush until they have been made into a band, since compaction soon mixes the
 * originals with older rows. Thread-safe, and never fails a flush.
 *
 * <p>A copy is a folder of {@link RowFile}s, named after the store's maps before and after the flush. So the copies form
 * a chain, and whatever else changes the store breaks it: a snapshot, a copy that failed, or a version that made none.
 */
public final class FlushSpool {
    private static final long MAX_BYTES = 3L << 30;
    private static final int MAX_FILES = 1_000;
    private static final int DIGEST_BYTES = 16;

    private record Copy(String before, String after, int files, long sizeBytes) {
        String name() {
            return before + "-" + after + "-" + files;
        }
    }

    private final Path folder;
    private final List<Copy> chain = new ArrayList<>();
    private boolean isOn;

    /** Off, until it is started. */
    FlushSpool(Path folder) {
        this.folder = folder;
    }

    /** The copying of one flush. */
    public final class Flush {
        private final Path partial = folder.resolve("partial");
        private final AtomicInteger files = new AtomicInteger();
        private final AtomicLong sizeBytes = new AtomicLong();
        private volatile boolean hasFailed;

        /** Adds the rows of a range of keys. Several threads may at once. */
        public void add(RowCursor rows) {
            try {
                String name = Integer.toString(files.getAndIncrement());
                sizeBytes.addAndGet(RowFile.write(new FileDisk(partial), name, rows));
            } catch (UncheckedIOException | DiskFullException _) {
                hasFailed = true;
            }
        }

        /** Comes before the ingest, so that no crash leaves the store ahead of the chain. */
        public void commit(ClockMap before, ClockMap after) {
            try {
                if (!hasFailed && !before.equals(after)) {
                    append(new Copy(digestOf(before), digestOf(after), files.get(), sizeBytes.get()), partial);
                }
                FileTrees.delete(partial);
            } catch (IOException | UncheckedIOException _) {
                // The chain is broken, which whoever next follows it will find.
            }
        }
    }

    /** Empty if the spool is off or full. For one flush at a time. */
    public synchronized Optional<Flush> startFlush() {
        return isOn && sizeBytes() < MAX_BYTES && files() < MAX_FILES ? Optional.of(new Flush()) : Optional.empty();
    }

    /** Copies every flush that starts from now on, and takes up the copies on disk that lead to a map. */
    synchronized void start(ClockMap flushed) {
        List<Path> left = new ArrayList<>(FileTrees.children(folder));
        for (Optional<Copy> copy = takeCopyUpTo(digestOf(flushed), left);
                copy.isPresent();
                copy = takeCopyUpTo(copy.get().before(), left)) {
            chain.addFirst(copy.get());
        }
        left.forEach(FileTrees::delete);
        isOn = true;
    }

    synchronized void stop() {
        isOn = false;
        chain.clear();
        FileTrees.children(folder).forEach(FileTrees::delete);
    }

    /** The files that hold all the writes between two of the store's maps, unless the chain is broken. */
    synchronized Optional<List<Path>> between(ClockMap from, ClockMap to) {
        String reached = digestOf(from);
        String goal = digestOf(to);
        List<Path> files = new ArrayList<>();
        for (Copy copy : chain) {
            if (!reached.equals(goal) && copy.before().equals(reached)) {
                IntStream.range(0, copy.files())
                        .forEach(file -> files.add(pathOf(copy).resolve(Integer.toString(file))));
                reached = copy.after();
            }
        }
        return reached.equals(goal) ? Optional.of(files) : Optional.empty();
    }

    /** Deletes the copies of the flushes that led up to a map. */
    synchronized void forget(ClockMap reached) {
        String digest = digestOf(reached);
        while (!chain.isEmpty() && !chain.getFirst().before().equals(digest)) {
            FileTrees.delete(pathOf(chain.removeFirst()));
        }
    }

    /** Whether the copies should be used soon, whatever their size. */
    synchronized boolean isCrowded() {
        return files() >= MAX_FILES / 4;
    }

    synchronized long sizeBytes() {
        return chain.stream().mapToLong(Copy::sizeBytes).sum();
    }

    private synchronized int files() {
        return chain.stream().mapToInt(Copy::files).sum();
    }

    private synchronized void append(Copy copy, Path partial) throws IOException {
        if (!chain.isEmpty() && chain.getLast().before().equals(copy.before())) {
            // That flush failed after it was copied, and this one has its rows too.
            FileTrees.delete(pathOf(chain.removeLast()));
        }
        if (isOn) {
            Files.move(partial, pathOf(copy));
            chain.add(copy);
        }
    }

    private Path pathOf(Copy copy) {
        return folder.resolve(copy.name());
    }

    private static Optional<Copy> takeCopyUpTo(String after, List<Path> folders) {
        for (Path path : folders) {
            String name = path.getFileName().toString();
            if (name.matches("[0-9a-f]+-" + after + "-[0-9]{1,4}")) {
                String[] parts = name.split("-", -1);
                folders.remove(path);
                return Optional.of(new Copy(parts[0], after, Integer.parseInt(parts[2]), FileTrees.sizeBytes(path)));
            }
        }
        return Optional.empty();
    }

    private static String digestOf(ClockMap map) {
        ByteWriter bytes = new ByteWriter();
        map.writeTo(bytes);
        return HexFormat.of().formatHex(Checksums.sha256().digest(bytes.toBytes()), 0, DIGEST_BYTES);
    }
}
