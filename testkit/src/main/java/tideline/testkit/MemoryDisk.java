package tideline.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.ReadRefusedException;

/** A disk for tests and the simulator that fails on request, as badly as {@link Disk} allows. Deterministic. */
public final class MemoryDisk implements Disk {
    private final Map<String, Inode> visible = new TreeMap<>();
    private final Map<String, Inode> durable = new TreeMap<>();
    private final Map<Inode, Long> unreadable = new HashMap<>();
    private final Set<Inode> healedByWriting = new HashSet<>();
    private final Map<Inode, UncheckedIOException> unopenable = new HashMap<>();
    private final List<Consumer<Map<String, Inode>>> unsynced = new ArrayList<>();
    private LongSupplier capacity = () -> Long.MAX_VALUE;
    private long changesUntilPowerCut = Long.MAX_VALUE;
    private boolean nextSyncFails;
    private @Nullable String failingName;
    private @Nullable Predicate<String> lacksRoom;
    private long bytesRead;
    private boolean cutsNeedRoom;
    private @Nullable String unreachableName;
    private int sectorBytes = 1;

    /** Loses or tears what was not synced, and turns the power back on. */
    public synchronized void crash(RandomGenerator random) {
        unsynced.stream().filter(_ -> random.nextBoolean()).forEach(change -> change.accept(durable));
        unsynced.clear();
        durable.values().forEach(inode -> inode.crash(random, sectorBytes));
        visible.clear();
        visible.putAll(durable);
        disarm();
    }

    /** From now on a crash may destroy any such stretch of a file that has an unsynced change, old bytes and all. */
    public synchronized void sectorBytes(int bytes) {
        sectorBytes = bytes;
    }

    @Override
    public synchronized int sectorBytes() {
        return sectorBytes;
    }

    /** Cancels failures that are planned or under way, and loses nothing: as if only the process had been killed. */
    public synchronized void disarm() {
        changesUntilPowerCut = Long.MAX_VALUE;
        nextSyncFails = false;
    }

    /** Lets this many changes and syncs through. Every later one throws {@link PowerCut}, and does nothing. */
    public synchronized void failAfter(int operations) {
        changesUntilPowerCut = operations;
    }

    public synchronized void failNextSync() {
        nextSyncFails = true;
    }

    public synchronized void capacity(long bytes) {
        capacity = () -> bytes;
    }

    /** For a disk that others share. */
    public synchronized void capacity(LongSupplier bytes) {
        capacity = bytes;
    }

    /** As on a file system that copies on writing, where a full disk cannot even shorten a file. */
    public synchronized void makeCutsNeedRoom() {
        cutsNeedRoom = true;
    }

    /** As on a file system that copies on writing, a write then finds no room wherever this is true of its file's name. */
    public synchronized void lackRoomFor(Predicate<String> isRefused) {
        lacksRoom = isRefused;
    }

    /** Until this is called with null, such files can be neither opened nor deleted, as if no descriptor were free. */
    public synchronized void lackDescriptorsFor(@Nullable String namePart) {
        unreachableName = namePart;
    }

    public synchronized void flipBit(String name, long offset) {
        existing(name).flipBit((int) offset);
    }

    /** From now on any read that takes in this byte fails, as on a bad sector. */
    public synchronized void refuseReadsAt(String name, long offset) {
        unreadable.put(existing(name), offset);
    }

    /** Likewise, until that byte is written again. */
    public synchronized void refuseReadsUntilWritten(String name, long offset) {
        refuseReadsAt(name, offset);
        healedByWriting.add(existing(name));
    }

    /** From now on the file cannot be opened to read. */
    public synchronized void refuseOpening(String name, UncheckedIOException failure) {
        unopenable.put(existing(name), failure);
    }

    /** The next write to a file whose name has this in it fails, as on a bad sector. */
    public synchronized void failNextWriteTo(String namePart) {
        failingName = namePart;
    }

    /** Whether that has yet to happen. */
    public synchronized boolean awaitsFailingWrite() {
        return failingName != null;
    }

    public synchronized void stopRefusingReads() {
        unreadable.clear();
        healedByWriting.clear();
        unopenable.clear();
    }

    /** An independent disk that durably holds what this one shows. */
    public synchronized MemoryDisk copy() {
        return copyOf(visible, Inode::visible);
    }

    /** An independent disk that holds only what has been synced here. */
    public synchronized MemoryDisk durableCopy() {
        return copyOf(durable, Inode::durable);
    }

    private MemoryDisk copyOf(Map<String, Inode> files, Function<Inode, FileContents> contents) {
        MemoryDisk copy = new MemoryDisk();
        files.forEach((name, inode) -> copy.durable.put(name, new Inode(contents.apply(inode))));
        copy.visible.putAll(copy.durable);
        copy.sectorBytes = sectorBytes;
        return copy;
    }

    public synchronized long sizeOf(String name) {
        return existing(name).visible().size();
    }

    public synchronized long usedBytes() {
        return visible.values().stream()
                .mapToLong(inode -> inode.visible().size())
                .sum();
    }

    public synchronized long bytesRead() {
        return bytesRead;
    }

    @Override
    public synchronized File open(String name) {
        requireDescriptor(name);
        if (!visible.containsKey(name)) {
            Inode created = new Inode(new FileContents());
            changeFolder(files -> files.put(name, created));
        }
        return new Handle(existing(name));
    }

    @Override
    public synchronized @Nullable File openToRead(String name) {
        if (unopenable.get(visible.get(name)) instanceof UncheckedIOException failure) {
            throw failure;
        }
        return visible.containsKey(name) ? new Handle(existing(name)) : null;
    }

    @Override
    public synchronized List<String> list() {
        return List.copyOf(visible.keySet());
    }

    @Override
    public synchronized void rename(String from, String to) {
        Inode moved = existing(from);
        changeFolder(files -> {
            files.values().remove(moved);
            files.put(to, moved);
        });
    }

    @Override
    public synchronized void delete(String name) {
        requireDescriptor(name);
        if (visible.containsKey(name)) {
            changeFolder(files -> files.remove(name));
        }
    }

    @Override
    public synchronized void syncFolder() {
        drawPower();
        unsynced.forEach(change -> change.accept(durable));
        unsynced.clear();
    }

    @Override
    public synchronized long usableBytes() {
        long capacityBytes = capacity.getAsLong();
        return capacityBytes == Long.MAX_VALUE ? capacityBytes : Math.max(0, capacityBytes - usedBytes());
    }

    private void requireDescriptor(String name) {
        if (unreachableName instanceof String part && name.contains(part)) {
            throw new UncheckedIOException(new IOException("Too many open files"));
        }
    }

    private Inode existing(String name) {
        return Objects.requireNonNull(visible.get(name), name);
    }

    private void changeFolder(Consumer<Map<String, Inode>> change) {
        drawPower();
        change.accept(visible);
        unsynced.add(change);
    }

    /** Counts as an operation, for whatever else is imagined to share this disk. */
    public synchronized void drawPower() {
        if (changesUntilPowerCut-- <= 0) {
            throw new PowerCut();
        }
    }

    private final class Handle implements File {
        private final Inode inode;

        Handle(Inode inode) {
            this.inode = inode;
        }

        @Override
        public long size() {
            synchronized (MemoryDisk.this) {
                return inode.visible().size();
            }
        }

        @Override
        public byte[] read(long offset, int length) {
            synchronized (MemoryDisk.this) {
                if (unreadable.get(inode) instanceof Long bad && bad >= offset && bad < offset + length) {
                    throw new ReadRefusedException(new IOException("Input/output error"));
                }
                byte[] bytes = inode.visible().read((int) offset, length);
                bytesRead += bytes.length;
                return bytes;
            }
        }

        @Override
        public void write(long offset, byte[] bytes) {
            synchronized (MemoryDisk.this) {
                drawPower();
                if (failingName instanceof String part && hasName(name -> name.contains(part))) {
                    failingName = null;
                    throw new UncheckedIOException(new IOException("Input/output error"));
                }
                if (lacksRoom instanceof Predicate<String> isRefused && hasName(isRefused)) {
                    throw new DiskFullException("the simulated disk is too full to overwrite");
                }
                long room = size() - offset + Math.min(usableBytes(), Integer.MAX_VALUE);
                inode.write((int) offset, Arrays.copyOf(bytes, Math.clamp(room, 0, bytes.length)));
                if (room < bytes.length) {
                    throw new DiskFullException("the simulated disk is full");
                }
                if (unreadable.get(inode) instanceof Long bad
                        && bad >= offset
                        && bad < offset + bytes.length
                        && healedByWriting.remove(inode)) {
                    unreadable.remove(inode);
                }
            }
        }

        @Override
        public void truncate(long size) {
            synchronized (MemoryDisk.this) {
                drawPower();
                if (cutsNeedRoom && usableBytes() == 0 && size < size()) {
                    throw new DiskFullException("the simulated disk is too full to cut a file");
                }
                inode.truncate((int) size);
            }
        }

        @Override
        public void sync() {
            synchronized (MemoryDisk.this) {
                drawPower();
                if (nextSyncFails) {
                    nextSyncFails = false;
                    inode.abandonUnsynced();
                    throw new UncheckedIOException(new IOException("the simulated fsync failed"));
                }
                inode.sync();
            }
        }

        @Override
        public void close() {}

        private boolean hasName(Predicate<String> matches) {
            return visible.entrySet().stream()
                    .anyMatch(file -> file.getValue().equals(inode) && matches.test(file.getKey()));
        }
    }
}
