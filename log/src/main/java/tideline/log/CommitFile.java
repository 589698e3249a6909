package tideline.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;

/**
 * A file that grows by atomic, durable commits: the open segment, or the lineage. For one thread at a time.
 *
 * <p>Each commit is synced before the next begins, so a crash can spoil only the last, though in any of its bytes.
 * Every frame says how much of the file was durable before it. A bad frame is therefore a torn tail only if no frame
 * after it claims it as durable, and otherwise it is damage.
 *
 * <p>The sector that a commit starts in has earlier ones too, so it is changed only while a {@link SectorCopy} has those.
 */
final class CommitFile implements AutoCloseable {
    private static final int MOST_PADDING_BYTES = 256 << 10;
    private static final long SETTLED = -1;
    private static final byte[] NOTHING = {};

    private final Disk.File file;
    private final String name;
    private final long salt;
    private final SectorCopy copy;

    private long end;
    private long paddedEnd;

    /** After a recovery or a failed cut, and until it has been settled: from where on the file may not be durable. */
    private long unsettledFrom = SETTLED;

    interface Replay {
        void commit(long offset, List<byte[]> data, byte[] note);
    }

    /** Takes over a file that is sound and durable up to {@code end}. The copy must follow it already, unless the
     * next call is {@link #recover}, for one that may have more frames. */
    CommitFile(Disk.File file, String name, long salt, long end, SectorCopy copy) {
        this.file = file;
        this.name = name;
        this.copy = copy;
        this.salt = salt;
        this.end = end;
        this.paddedEnd = end;
    }

    /** How a new file begins. */
    static ByteWriter headed(long salt, byte[] head) {
        ByteWriter out = new ByteWriter();
        byte[] payload =
                new ByteWriter().oneByte(LogFrameReader.VERSION).raw(head).toBytes();
        new LogFrame(LogFrame.Kind.HEAD, 0, payload).writeTo(out, salt, 0);
        return out;
    }

    /**
     * Reports each whole commit from {@code offset} on, and changes nothing.
     *
     * @return where the last of them ends
     * @throws MalformedException if what follows them is not just a torn tail
     */
    static long replay(Disk.File file, long salt, long offset, Replay replay) {
        LogFrameReader frames = new LogFrameReader(file, salt, offset);
        long end = offset;
        List<byte[]> data = new ArrayList<>();
        while (frames.next() instanceof LogFrame frame && frame.kind() != LogFrame.Kind.SYNC_MARKER) {
            if (frame.kind() == LogFrame.Kind.COMMIT) {
                replay.commit(end, data, frame.payload());
                data = new ArrayList<>();
                end = frames.offset();
            } else {
                data.add(frame.payload());
            }
        }
        long firstBad = frames.offset();
        while (frames.search() instanceof LogFrame later) {
            if (later.syncedThrough() > end) {
                throw new MalformedException("the frame at byte %d was synced, and is unreadable".formatted(firstBad));
            }
        }
        return end;
    }

    /**
     * As {@link #replay}, then cuts off any torn tail and makes the rest durable. Needs no free space.
     *
     * @param requireWhole runs before anything is changed, and throws if the tail is known to be more than a torn one
     */
    void recover(Replay replay, Runnable requireWhole) {
        long[] lastCommit = {end};
        end = replay(file, salt, end, (at, data, note) -> {
            lastCommit[0] = at;
            replay.commit(at, data, note);
        });
        requireWhole.run();
        paddedEnd = end;
        copy.follow(name, file, end);
        boolean hasSyncMarker = new LogFrameReader(file, salt, end).next() instanceof LogFrame next
                && next.kind() == LogFrame.Kind.SYNC_MARKER;
        unsettledFrom = hasSyncMarker ? end : lastCommit[0];
        try {
            settle();
        } catch (DiskFullException _) {
            // A file system that copies on writing needs room even for this. Nothing is added until it is done.
            file.sync();
        }
    }

    /**
     * After a failed fsync, Linux goes on showing pages that it will never write. Only writing them again makes the next
     * fsync cover them.
     */
    private void settle() {
        if (unsettledFrom != SETTLED) {
            file.sync();
            if (unsettledFrom < end) {
                copy.keep(name, file, unsettledFrom, end);
                file.write(unsettledFrom, file.read(unsettledFrom, (int) (end - unsettledFrom)));
                file.sync();
                unsettledFrom = end;
            }
            copy.begin();
            cutTail();
            unsettledFrom = SETTLED;
        }
    }

    long end() {
        return end;
    }

    /**
     * Durable on return.
     *
     * @throws DiskFullException with no whole commit added to the file
     */
    void commit(List<byte[]> data, byte[] note) {
        settle();
        copy.begin();
        int size = note.length + LogFrame.HEADER_BYTES;
        for (byte[] payload : data) {
            size += payload.length + LogFrame.HEADER_BYTES;
        }
        ByteWriter out = new ByteWriter(size + paddingFor(size));
        data.forEach(payload -> new LogFrame(LogFrame.Kind.DATA, end, payload).writeTo(out, salt, end));
        new LogFrame(LogFrame.Kind.COMMIT, end, note).writeTo(out, salt, end);
        try {
            file.write(end, out.buffer());
            copy.syncCommit(file, out.buffer(), size);
        } catch (DiskFullException full) {
            if (!cutsOffRefused() && Arrays.equals(file.read(end, size), Arrays.copyOf(out.buffer(), size))) {
                keepUncopied(size);
                return;
            }
            throw full;
        }
        paddedEnd = Math.max(paddedEnd, end + out.buffer().length);
        end += size;
        writeSyncMarker();
    }

    /** Gives back the padding. */
    void trim() {
        if (paddedEnd > end + LogFrame.HEADER_BYTES) {
            paddedEnd = end + LogFrame.HEADER_BYTES;
            file.truncate(paddedEnd);
        }
    }

    /** Leaves nothing that a power cut could spoil, so that its copy may be dropped. */
    void finish() {
        settle();
        trim();
        file.sync();
    }

    @Override
    public void close() {
        file.close();
    }

    /** A sync that changes no file size costs half as much, so a small commit lays down zeros for those to come. */
    private int paddingFor(int size) {
        long padding = Math.min(end / 4, MOST_PADDING_BYTES);
        return end + size + LogFrame.HEADER_BYTES > paddedEnd && size < padding / 4 ? (int) padding : 0;
    }

    /** A file system that copies on writing may have no room even for this. Nothing is then added until it is done. */
    private boolean cutsOffRefused() {
        try {
            cutTail();
            return true;
        } catch (DiskFullException _) {
            unsettledFrom = end;
            return false;
        }
    }

    /** A start would find this commit whole, so it must not be refused. Its sector is copied before the next change. */
    private void keepUncopied(int sizeBytes) {
        file.sync();
        end += sizeBytes;
        unsettledFrom = end;
        copy.follow(name, file, end);
    }

    private void cutTail() {
        file.truncate(end);
        file.sync();
        paddedEnd = end;
        writeSyncMarker();
    }

    /** Without it, a flipped bit in the last commit would look like a torn tail, and lose a confirmed write unseen. */
    private void writeSyncMarker() {
        ByteWriter out = new ByteWriter(LogFrame.HEADER_BYTES);
        new LogFrame(LogFrame.Kind.SYNC_MARKER, end, NOTHING).writeTo(out, salt, end);
        try {
            file.write(end, out.buffer());
        } catch (DiskFullException _) {
            // The commit is safe without it, and must not be reported as refused.
        }
    }
}
