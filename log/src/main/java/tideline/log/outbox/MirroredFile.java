package tideline.log.outbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.log.LogFrame;
import tideline.log.LogFrameReader;
import tideline.log.TolerantFile;

/**
 * A file of frames that is kept in two identical copies. A frame is synced in one copy before the other is touched, so
 * whatever a power cut destroys, old frames in the same sector included, the other copy still has. Zeros follow the last
 * frame, because a sync that changes no file size costs half as much. One thread at a time may append.
 */
final class MirroredFile implements AutoCloseable {
    record Frame(long offset, byte[] payload) {
        long end() {
            return offset + LogFrame.HEADER_BYTES + payload.length;
        }

        byte[] toBytes(long salt) {
            var out = new ByteWriter(LogFrame.HEADER_BYTES + payload.length);
            new LogFrame(LogFrame.Kind.DATA, offset, payload).writeTo(out, salt, offset);
            return out.buffer();
        }
    }

    /**
     * @param frames those that are sound in either copy
     * @param damaged the copies that lack one of them
     * @param damagedBeforeTheEnd those that lack one other than the last
     * @param refused those of which the disk would not give some sector
     */
    record Contents(List<Frame> frames, Set<Copy> damaged, Set<Copy> damagedBeforeTheEnd, Set<Copy> refused) {
        long end() {
            return frames.isEmpty() ? 0 : frames.getLast().end();
        }

        /** Without any frame beyond the known end, which was refused. */
        Contents upTo(long knownEnd) {
            return new Contents(
                    frames.stream().filter(frame -> frame.end() <= knownEnd).toList(),
                    damaged,
                    damagedBeforeTheEnd,
                    refused);
        }

        /** Whether a refused sector may have frames that were found in neither copy. */
        boolean mayHideFrames() {
            return refused.stream()
                    .map(Copy::other)
                    .anyMatch(other -> refused.contains(other)
                            || damagedBeforeTheEnd.contains(other)
                            || frames.isEmpty()
                            || !isWholeUpTo(end()));
        }

        boolean isWholeUpTo(long knownEnd) {
            return frames.stream()
                            .mapToLong(frame -> frame.end() - frame.offset)
                            .sum()
                    == knownEnd;
        }
    }

    private final long salt;
    private final int sectorBytes;
    private final List<Disk.File> copies = new ArrayList<>();
    private long end;

    /** Both copies are at least this long. */
    private long paddedEnd;

    private MirroredFile(Disk disk, long number, long end) {
        this.salt = number;
        this.sectorBytes = disk.sectorBytes();
        this.end = end;
        for (Copy copy : Copy.values()) {
            copies.add(disk.open(copy.of(nameOf(number))));
        }
        paddedEnd = copies.stream().mapToLong(Disk.File::size).min().orElseThrow();
    }

    static String nameOf(long number) {
        return String.format(Locale.ROOT, "%012d", number);
    }

    /** Renames the copies that an earlier build named in the digits of its JVM's language. */
    static void renameToAsciiDigits(Disk disk) {
        List<String> names = disk.list();
        for (String name : names) {
            if (name.matches("\\p{Nd}{12}\\.[ab]")) {
                int dot = name.indexOf('.');
                String ascii = nameOf(Long.parseLong(name.substring(0, dot))) + name.substring(dot);
                if (!name.equals(ascii) && !names.contains(ascii)) {
                    disk.rename(name, ascii);
                    disk.syncFolder();
                }
            }
        }
    }

    /** The numbers of those that have at least one copy, in ascending order. */
    static List<Long> numbersOn(Disk disk) {
        return disk.list().stream()
                .filter(name -> name.matches("[0-9]{12}\\.[ab]"))
                .map(name -> Long.parseLong(name.substring(0, name.indexOf('.'))))
                .distinct()
                .toList();
    }

    static MirroredFile create(Disk disk, long number, byte[] head) {
        try {
            for (Copy copy : Copy.values()) {
                disk.reserve(copy.of(nameOf(number)), LogFrame.HEADER_BYTES + head.length);
            }
        } catch (DiskFullException full) {
            delete(disk, number);
            throw full;
        }
        return new MirroredFile(disk, number, 0).startingWith(head);
    }

    /**
     * Goes on after the last frame. It writes that frame again, since after a failed fsync Linux goes on showing pages
     * that it will never write.
     *
     * @param last whole in both copies, as are all before it
     */
    static MirroredFile resume(Disk disk, long number, Frame last) {
        // The process may have been killed as it renamed a repaired copy.
        disk.syncFolder();
        return new MirroredFile(disk, number, last.offset()).startingWith(last.payload());
    }

    static void delete(Disk disk, long number) {
        for (Copy copy : Copy.values()) {
            disk.delete(copy.of(nameOf(number)));
        }
    }

    /** Reads both copies through. A sector that the disk refuses counts as damaged. */
    static Contents readAll(Disk disk, long number) {
        try (var a = new TolerantFile(disk, Copy.A.of(nameOf(number)));
                var b = new TolerantFile(disk, Copy.B.of(nameOf(number)))) {
            List<Frame> inA = framesOf(a, number);
            List<Frame> inB = framesOf(b, number);
            List<Frame> frames = merge(inA, inB);
            Set<Copy> damaged = EnumSet.noneOf(Copy.class);
            Set<Copy> damagedEarlier = EnumSet.noneOf(Copy.class);
            Set<Copy> refused = EnumSet.noneOf(Copy.class);
            for (Copy copy : Copy.values()) {
                if ((copy == Copy.A ? a : b).wasRefused()) {
                    refused.add(copy);
                }
                int same = countSame(frames, copy == Copy.A ? inA : inB);
                if (same < frames.size()) {
                    damaged.add(copy);
                }
                if (same < frames.size() - 1) {
                    damagedEarlier.add(copy);
                }
            }
            return new Contents(frames, damaged, damagedEarlier, refused);
        }
    }

    /** Gives each damaged copy all the frames, atomically, and in a new file that leaves any bad sector behind. */
    static void repair(Disk disk, long number, Contents contents) {
        byte[] image = new byte[Math.toIntExact(contents.end())];
        for (Frame frame : contents.frames) {
            byte[] bytes = frame.toBytes(number);
            System.arraycopy(bytes, 0, image, (int) frame.offset, bytes.length);
        }
        contents.damaged.forEach(copy -> disk.reserve(copy.of(nameOf(number)), image));
    }

    long end() {
        return end;
    }

    /**
     * Makes sure that a frame will fit in both copies.
     *
     * @param paddingBytes how much more to take if the files must grow
     * @throws DiskFullException with the files as they were
     */
    void reserve(int payloadBytes, IntSupplier paddingBytes) {
        long needed = end + LogFrame.HEADER_BYTES + payloadBytes;
        if (needed <= paddedEnd) {
            return;
        }
        long grownEnd = Math.ceilDiv(needed + paddingBytes.getAsInt(), sectorBytes) * sectorBytes;
        byte[] zeros = new byte[Math.toIntExact(grownEnd - paddedEnd)];
        try {
            changeEnds(copy -> copy.write(paddedEnd, zeros));
        } catch (DiskFullException full) {
            changeEnds(copy -> copy.truncate(paddedEnd));
            throw full;
        }
        paddedEnd = grownEnd;
    }

    /**
     * The frame is durable on return. After a failure other than a full disk, a restart may or may not find it.
     *
     * @return false if only one copy has it, because the disk had no room to finish it or to erase it
     * @throws DiskFullException if no restart will find the frame
     */
    boolean append(byte[] payload) {
        var frame = new Frame(end, payload);
        byte[] bytes = frame.toBytes(salt);
        boolean isMirrored = true;
        try {
            copies.forEach(copy -> writeAtEnd(copy, bytes));
        } catch (DiskFullException full) {
            // A power cut must not find unsynced changes in both copies.
            copies.forEach(Disk.File::sync);
            if (copies.stream().allMatch(copy -> erase(copy, bytes))) {
                throw full;
            }
            isMirrored = false;
        }
        moveTo(frame.end());
        return isMirrored;
    }

    @Override
    public void close() {
        copies.forEach(Disk.File::close);
    }

    /** A sector that has frames in it must not have unsynced changes in both copies at once. */
    private void changeEnds(Consumer<Disk.File> change) {
        for (Disk.File copy : copies) {
            try {
                change.accept(copy);
            } finally {
                if (paddedEnd % sectorBytes != 0) {
                    copy.sync();
                }
            }
        }
    }

    private void writeAtEnd(Disk.File copy, byte[] bytes) {
        copy.write(end, bytes);
        copy.sync();
    }

    /** Returns whether the copy durably lacks the frame. If not, it durably has it. */
    private boolean erase(Disk.File copy, byte[] frame) {
        if (!hasAtEnd(copy, frame)) {
            return true;
        }
        try {
            copy.write(end, new byte[LogFrame.HEADER_BYTES]);
        } catch (DiskFullException _) {
            // Some of the zeros may have been written all the same.
        }
        copy.sync();
        return !hasAtEnd(copy, frame);
    }

    private boolean hasAtEnd(Disk.File copy, byte[] frame) {
        return Arrays.equals(frame, copy.read(end, frame.length));
    }

    private void moveTo(long newEnd) {
        end = newEnd;
        paddedEnd = Math.max(paddedEnd, end);
    }

    private MirroredFile startingWith(byte[] payload) {
        try {
            // This may be an old frame that is written again, so it must never be erased.
            var frame = new Frame(end, payload);
            copies.forEach(copy -> writeAtEnd(copy, frame.toBytes(salt)));
            moveTo(frame.end());
            return this;
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    private static List<Frame> framesOf(Disk.File file, long salt) {
        List<Frame> frames = new ArrayList<>();
        var reader = new LogFrameReader(file, salt, 0);
        while (reader.search() instanceof LogFrame found) {
            frames.add(new Frame(found.syncedThrough(), found.payload()));
        }
        return frames;
    }

    /** Where the copies disagree the first is right, because it is written first. */
    private static List<Frame> merge(List<Frame> first, List<Frame> second) {
        List<Frame> merged = new ArrayList<>();
        int next = 0;
        for (Frame frame : first) {
            for (; next < second.size() && second.get(next).offset < frame.end(); next++) {
                if (second.get(next).end() <= frame.offset) {
                    merged.add(second.get(next));
                }
            }
            merged.add(frame);
        }
        merged.addAll(second.subList(next, second.size()));
        return merged;
    }

    /** From the start. */
    private static int countSame(List<Frame> all, List<Frame> some) {
        int same = 0;
        while (same < Math.min(all.size(), some.size())
                && all.get(same).offset == some.get(same).offset
                && Arrays.equals(all.get(same).payload, some.get(same).payload)) {
            same++;
        }
        return same;
    }
}
