package tideline.query.segment;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteWriter;

/** One index's segments. It counts the users of each, and deletes it when the last has let go. Thread-safe. */
public final class SegmentFolder implements AutoCloseable {
    /** Most smaller segments are merged away within seconds, so they get a file only if a checkpoint needs one. */
    private static final int LEAST_FILE_BYTES = Thresholds.of(512 << 10, 512);

    /** Whether the indexes together may grow by so much. */
    public interface Room {
        boolean isLeftFor(long diskBytes, long heapBytes);

        /** Whether the heap is so empty that a small segment may stay there, and be spared a file. */
        default boolean isAmpleFor(long heapBytes) {
            return isLeftFor(0, heapBytes);
        }
    }

    private static final class Usage {
        int users = 1;
        boolean hasFile;
        boolean isDurable;

        Usage(boolean hasFile) {
            this.hasFile = hasFile;
        }
    }

    private final Path path;
    private final Room room;
    private final AtomicLong nextNumber;
    private final Map<IndexSegment, Usage> open = new HashMap<>();
    private final AtomicLong diskBytes = new AtomicLong();
    private final AtomicLong heapBytes = new AtomicLong();

    /** @param firstNumber a random one, so that an old checkpoint never names a new file */
    public SegmentFolder(Path path, long firstNumber, Room room) {
        this.path = path;
        this.room = room;
        this.nextNumber = new AtomicLong(firstNumber);
    }

    public Path path() {
        return path;
    }

    public long diskBytes() {
        return diskBytes.get();
    }

    public long heapBytes() {
        return heapBytes.get();
    }

    /** Keeps the segments from being deleted until the result is closed. The caller must be a user of each already. */
    public synchronized HeldLevels hold(SegmentLevels levels) {
        List<IndexSegment> segments =
                levels.segments().map(LiveSegment::segment).toList();
        segments.forEach(segment -> usageOf(segment).users++);
        return new HeldLevels(levels, () -> release(segments));
    }

    /** Gives each of the segments a file, if it has none, and syncs it. For one thread at a time. */
    public void makeDurable(SegmentLevels levels) {
        for (IndexSegment segment : levels.segments().map(LiveSegment::segment).toList()) {
            Usage usage = usageOf(segment);
            if (!usage.hasFile && segment.bytes() instanceof SegmentBytes.OnHeap(byte[] bytes)) {
                write(segment.number(), ByteBuffer.wrap(bytes));
                diskBytes.addAndGet(segment.bytes().size());
                usage.hasFile = true;
            }
            if (!usage.isDurable) {
                try (FileChannel file = FileChannel.open(fileOf(segment.number()), WRITE)) {
                    file.force(false);
                } catch (IOException e) {
                    throw new IndexFailure(e);
                }
                usage.isDurable = true;
            }
        }
    }

    /** Deletes the files that no open segment has, other than one. Nothing may be writing. */
    public synchronized void deleteStrays(Path except) {
        List<Path> wanted =
                open.keySet().stream().map(segment -> fileOf(segment.number())).toList();
        for (var file : Objects.requireNonNullElse(path.toFile().listFiles(), new File[0])) {
            if (!wanted.contains(file.toPath()) && !file.toPath().equals(except)) {
                file.delete();
            }
        }
    }

    /** Leaves the files. Whoever still reads a segment may fail. */
    @Override
    public synchronized void close() {
        open.keySet().forEach(segment -> segment.bytes().close());
        open.clear();
    }

    /** The caller is its one user. */
    IndexSegment add(ByteWriter contents) {
        long number = nextNumber.getAndIncrement();
        if (contents.size() < LEAST_FILE_BYTES && room.isAmpleFor(contents.size())) {
            return register(new IndexSegment(number, new SegmentBytes.OnHeap(contents.toBytes())));
        }
        write(number, ByteBuffer.wrap(contents.buffer(), 0, contents.size()));
        return open(number);
    }

    /** The caller is its one user. A file that is of no use is deleted. */
    IndexSegment open(long number) {
        SegmentBytes bytes = null;
        try {
            bytes = new SegmentBytes.InFile(fileOf(number));
            return register(new IndexSegment(number, bytes));
        } catch (IOException | IndexFailure e) {
            if (bytes != null) {
                bytes.close();
            }
            fileOf(number).toFile().delete();
            throw e instanceof IndexFailure failure ? failure : new IndexFailure(e);
        }
    }

    void release(Collection<IndexSegment> segments) {
        List<Runnable> deletions = new ArrayList<>();
        synchronized (this) {
            for (IndexSegment segment : segments) {
                if (open.get(segment) instanceof Usage usage && --usage.users == 0) {
                    open.remove(segment);
                    deletions.add(() -> delete(segment, usage));
                }
            }
        }
        deletions.forEach(Runnable::run);
    }

    private synchronized IndexSegment register(IndexSegment segment) {
        if (!room.isLeftFor(0, segment.heapBytes())) {
            throw new IndexFailure("the indexes' share of the memory is used up");
        }
        boolean hasFile = segment.bytes() instanceof SegmentBytes.InFile;
        open.put(segment, new Usage(hasFile));
        heapBytes.addAndGet(segment.heapBytes());
        diskBytes.addAndGet(hasFile ? segment.bytes().size() : 0);
        return segment;
    }

    private void delete(IndexSegment segment, Usage usage) {
        heapBytes.addAndGet(-segment.heapBytes());
        segment.bytes().close();
        if (usage.hasFile) {
            fileOf(segment.number()).toFile().delete();
            diskBytes.addAndGet(-segment.bytes().size());
        }
    }

    private void write(long number, ByteBuffer contents) {
        if (!room.isLeftFor(contents.remaining(), 0)) {
            throw new IndexFailure("the indexes' share of the disk is used up");
        }
        try {
            Files.createDirectories(path);
            try (FileChannel file = FileChannel.open(fileOf(number), CREATE_NEW, WRITE)) {
                for (int at = 0; at < contents.limit(); ) {
                    at += file.write(
                            contents.slice(at, Math.min(SegmentBytes.MOST_BYTES_A_CALL, contents.limit() - at)));
                }
            }
        } catch (IOException e) {
            fileOf(number).toFile().delete();
            throw new IndexFailure(e);
        }
    }

    private synchronized Usage usageOf(IndexSegment segment) {
        if (open.get(segment) instanceof Usage usage) {
            return usage;
        }
        throw new IndexFailure(segment + " is closed");
    }

    private Path fileOf(long number) {
        return path.resolve("%016x.segment".formatted(number));
    }
}
