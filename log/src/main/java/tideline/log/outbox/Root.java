package tideline.log.outbox;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.log.LogFrame;
import tideline.log.LogFrameReader;
import tideline.log.TolerantFile;
import tideline.log.UnknownFormatException;

/**
 * All that a replica remembers about itself, as a few named values in one checksummed structure. Thread-safe.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A change is first <em>staged</em>, which does no IO. Nothing may rely on it until its revision is saved.
 *   <li>One copy is always whole: the copy that may be torn or stale is overwritten first.
 *   <li>Of two whole copies, the one with the higher sequence number counts.
 *   <li>A restart finds the values of one revision, which is no earlier than the last that was saved.
 * </ul>
 *
 * <p>The copies are overwritten in place and have spare room, so a full disk refuses only a root that has grown a lot.
 * Each is one frame: {@code version:1 sequence order:1 (key value)*}.
 */
public final class Root {
    static final String NAME = "root";

    private static final String NEXT = NAME + Disk.DRAFT;
    private static final int VERSION = 1;
    private static final long SALT = -4;
    private static final int LEAST_SPARE_BYTES = 4 << 10;

    private record Contents(long sequence, Copy writtenLast, SortedMap<String, byte[]> values, boolean wasRefused) {}

    private final Disk disk;
    private final IntSupplier spareBytes;
    private final boolean existed;
    private final boolean wasLost;

    /** By this run, for each copy. A file that was copied here, or that a snapshot shares, may need room to be overwritten. */
    private final long[] reservedBytes = new long[2];

    /** Guards the next two fields. This object's own lock guards the rest, and is held during IO. */
    private final Object staging = new Object();

    private final SortedMap<String, byte[]> values;
    private long revision;

    /** At most the revision. */
    private volatile long savedRevision;

    /** At least that of any copy. */
    private long sequence;

    /** The copy to overwrite first, since the other is known to be whole and durable. */
    private Copy doubtful;

    /** Whether the copies may differ, and no change is under way. */
    private volatile boolean needsRepairing;

    /** Reads, and changes nothing. */
    Root(Disk disk, IntSupplier spareBytes) {
        this.disk = disk;
        this.spareBytes = spareBytes;
        Contents a = read(Copy.A);
        Contents b = read(Copy.B);
        sequence = Math.max(a.sequence, b.sequence);
        if (sequence == 0 && (a.wasRefused || b.wasRefused)) {
            throw new OutboxUnreadableException(NAME);
        }
        values = a.sequence == sequence ? a.values : b.values;
        needsRepairing = a.sequence != b.sequence;
        // Two copies look alike even if the second one's fsync failed.
        doubtful = sequence == 0 ? Copy.A : !needsRepairing ? a.writtenLast : a.sequence < b.sequence ? Copy.A : Copy.B;
        existed = sequence > 0;
        wasLost = sequence == 0 && (isOnDisk(Copy.A) || isOnDisk(Copy.B));
    }

    /** As staged. Does no IO. The array is not a copy. */
    public byte @Nullable [] get(String key) {
        synchronized (staging) {
            return values.get(key);
        }
    }

    /** Likewise, by the rest of their keys. */
    public SortedMap<String, byte[]> withPrefix(String prefix) {
        SortedMap<String, byte[]> found = new TreeMap<>();
        synchronized (staging) {
            values.subMap(prefix, prefix + Character.MAX_VALUE)
                    .forEach((key, value) -> found.put(key.substring(prefix.length()), value));
        }
        return found;
    }

    /**
     * Sets a value, or removes it if given null, and returns the revision that has the change. Does no IO.
     *
     * @param value not copied
     */
    public long stage(String key, byte @Nullable [] value) {
        return stageAll(Collections.singletonMap(key, value));
    }

    /** As {@link #stage}, in one revision. */
    public long stageAll(Map<String, byte @Nullable []> changes) {
        synchronized (staging) {
            boolean hasChanged = false;
            for (var change : changes.entrySet()) {
                byte[] value = change.getValue();
                byte[] old = value == null ? values.remove(change.getKey()) : values.put(change.getKey(), value);
                hasChanged |= !Arrays.equals(old, value);
            }
            return revision += hasChanged ? 1 : 0;
        }
    }

    /** Counts the changes since the outbox was opened. */
    public long revision() {
        synchronized (staging) {
            return revision;
        }
    }

    /** Does no IO. */
    public boolean hasSaved(long wanted) {
        return savedRevision >= wanted;
    }

    /**
     * Makes all that is staged durable.
     *
     * @throws DiskFullException if the root has outgrown its spare room. The changes stay staged.
     */
    public void save() {
        if (needsRepairing || !hasSaved(revision())) {
            write();
        }
    }

    /** Stages and saves. */
    public void put(String key, byte[] value) {
        stage(key, value);
        save();
    }

    /** Whether neither copy could be read, though there had been a root. */
    boolean wasLost() {
        return wasLost;
    }

    /** The copies that cannot be read, of a root that can. */
    synchronized List<String> unreadableCopies() {
        return Stream.of(Copy.values())
                .filter(copy -> existed && read(copy).sequence == 0)
                .map(copy -> copy.of(NAME))
                .toList();
    }

    /** Whether it has ever been saved. Does no IO. */
    public boolean exists() {
        return existed || savedRevision > 0;
    }

    /** Does no IO. */
    boolean needsRepairing() {
        return needsRepairing;
    }

    /** Reads both copies again. */
    synchronized void check() {
        for (Copy copy : Copy.values()) {
            if (!needsRepairing && read(copy).sequence != sequence) {
                doubtful = copy;
                needsRepairing = true;
                // A new file leaves a bad sector behind.
                reservedBytes[copy.ordinal()] = 0;
            }
        }
    }

    private synchronized void write() {
        var payload = new ByteWriter().oneByte(VERSION).varLong(++sequence).bool(doubtful == Copy.B);
        long written;
        synchronized (staging) {
            written = revision;
            values.forEach((key, value) -> payload.string(key).sized(value));
        }
        var frame = new ByteWriter(LogFrame.HEADER_BYTES + payload.size());
        new LogFrame(LogFrame.Kind.HEAD, 0, payload.toBytes()).writeTo(frame, SALT, 0);
        try {
            write(doubtful, frame.toBytes());
            doubtful = doubtful.other();
            write(doubtful, frame.toBytes());
        } catch (RuntimeException failure) {
            needsRepairing = true;
            throw failure;
        }
        needsRepairing = false;
        savedRevision = written;
    }

    private void write(Copy copy, byte[] frame) {
        int wantedBytes = frame.length + LEAST_SPARE_BYTES + spareBytes.getAsInt();
        boolean wantsNewFile = reservedBytes[copy.ordinal()] < wantedBytes && disk.usableBytes() >= 4L * wantedBytes;
        if (wantsNewFile && reserve(copy, frame, 2 * wantedBytes)) {
            return;
        }
        if (reservedBytes[copy.ordinal()] == 0) {
            if (!isOnDisk(copy)) {
                disk.replace(copy.of(NAME), frame);
                return;
            }
            // The process may have been killed as it renamed this file.
            disk.syncFolder();
        }
        overwrite(copy.of(NAME), frame);
    }

    /** False if there is no room. The old file may then still be large enough. */
    private boolean reserve(Copy copy, byte[] frame, int sizeBytes) {
        try {
            disk.reserve(NEXT, sizeBytes);
            overwrite(NEXT, frame);
        } catch (DiskFullException _) {
            disk.delete(NEXT);
            return false;
        }
        disk.rename(NEXT, copy.of(NAME));
        disk.syncFolder();
        reservedBytes[copy.ordinal()] = sizeBytes;
        return true;
    }

    private void overwrite(String name, byte[] frame) {
        try (Disk.File file = disk.open(name)) {
            file.write(0, frame);
            file.sync();
        }
    }

    private boolean isOnDisk(Copy copy) {
        return disk.list().contains(copy.of(NAME));
    }

    private Contents read(Copy copy) {
        SortedMap<String, byte[]> found = new TreeMap<>();
        try (var file = new TolerantFile(disk, copy.of(NAME))) {
            if (!(new LogFrameReader(file, SALT, 0).next() instanceof LogFrame frame)) {
                return new Contents(0, Copy.B, found, file.wasRefused());
            }
            var in = new ByteReader(frame.payload());
            int version = in.oneByte();
            if (version != VERSION) {
                throw new UnknownFormatException(copy.of(NAME), version, VERSION);
            }
            long number = in.varLong();
            Copy writtenLast = in.bool() ? Copy.A : Copy.B;
            while (in.remaining() > 0) {
                found.put(in.string(), in.sized());
            }
            return new Contents(number, writtenLast, found, false);
        }
    }
}
