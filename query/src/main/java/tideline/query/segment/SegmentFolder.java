package tideline.query.segment;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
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
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteWriter;

/** One index's segments. It counts the users of each, and deletes it when the last has let go. Thread-safe. */
public final class SegmentFolder implements AutoCloseable {
    /** Most smaller segments are merged away within seconds, so they get a file only if a checkpoint needs one. */
    private static final int LEAST_MAPPED_BYTES = Thresholds.of(512 << 10, 512);

    /** The JDK copies what is written through a native buffer of that size, which the thread then keeps. */
    private static final int WRITE_BYTES = 256 << 10;

    /** Whether the indexes together may grow by so much. */
    public interface Room {
        boolean isLeftFor(long diskBytes, long heapBytes);

        /** Whether the heap is so empty that a small segment may stay there, and be spared a file. */
        default boolean isAmpleFor(long heapBytes) {
            return isLeftFor(0, heapBytes);
        }
    }

    private static final class Usage {
        final @Nullable Arena mapping;
        int users = 1;
        boolean hasFile;
        boolean isDurable;

        Usage(@Nullable Arena mapping) {
            this.mapping = mapping;
            this.hasFile = mapping != null;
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
            if (!usage.hasFile) {
                write(segment.number(), segment.bytes().asByteBuffer());
                diskBytes.addAndGet(segment.bytes().byteSize());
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

    /** Leaves the files. Whoever still reads a segment fails. */
    @Override
    public synchronized void close() {
        open.values().stream()
                .map(usage -> usage.mapping)
                .filter(Objects::nonNull)
                .forEach(Arena::close);
        open.clear();
    }

    /** The caller is its one user. */
    IndexSegment add(ByteWriter contents) {
        long number = nextNumber.getAndIncrement();
        if (contents.size() < LEAST_MAPPED_BYTES && room.isAmpleFor(contents.size())) {
            return register(new IndexSegment(number, MemorySegment.ofArray(contents.toBytes())), null);
        }
        write(number, ByteBuffer.wrap(contents.buffer(), 0, contents.size()));
        return map(number);
    }

    /** The caller is its one user. A file that is of no use is deleted. */
    @SuppressWarnings("MustBeClosedChecker") // its last user closes it
    IndexSegment map(long number) {
        Arena mapping = Arena.ofShared();
        try (FileChannel file = FileChannel.open(fileOf(number), READ)) {
            MemorySegment bytes = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), mapping);
            return register(new IndexSegment(number, bytes), mapping);
        } catch (IOException | IndexFailure e) {
            mapping.close();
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

    private synchronized IndexSegment register(IndexSegment segment, @Nullable Arena mapping) {
        if (!room.isLeftFor(0, segment.heapBytes())) {
            throw new IndexFailure("the indexes' share of the memory is used up");
        }
        open.put(segment, new Usage(mapping));
        heapBytes.addAndGet(segment.heapBytes());
        diskBytes.addAndGet(mapping == null ? 0 : segment.bytes().byteSize());
        return segment;
    }

    private void delete(IndexSegment segment, Usage usage) {
        heapBytes.addAndGet(-segment.heapBytes());
        if (usage.mapping != null) {
            usage.mapping.close();
        }
        if (usage.hasFile) {
            fileOf(segment.number()).toFile().delete();
            diskBytes.addAndGet(-segment.bytes().byteSize());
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
                    at += file.write(contents.slice(at, Math.min(WRITE_BYTES, contents.limit() - at)));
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
