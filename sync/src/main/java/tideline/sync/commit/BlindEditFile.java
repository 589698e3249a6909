package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.base.disk.FramedFile;
import tideline.base.disk.ReadRefusedException;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.origin.BlindEdit;

/**
 * The {@link BlindEdit}s of one run, beside its log. On the commit lane.
 *
 * <p>They are durable before their writes are logged. So they only count if their tags are held, and a commit that fails has
 * them cut off before its ticks are used again. A power cut may destroy the whole sector that is being appended to, so there
 * are two copies, which commits bring up to date in turns.
 *
 * <pre>
 * blind-ID-0, blind-ID-1   a frame with the map of the former writes, and then some for each commit
 * frame                    the commit's last tag | its stamp | edits
 * blind-ID-settled         empty: see {@link #markSettled}
 * </pre>
 */
final class BlindEditFile {
    private static final String PREFIX = "blind-";
    private static final String SETTLED = "-settled";
    private static final int FRAME_BYTES = 256 << 10;

    /** Some of one commit's edits. */
    record Frame(Tag last, long stamp, List<BlindEdit> edits, int sizeBytes) {}

    private final Disk disk;
    private final String name;
    private final ClockMap former;
    private boolean isSettled;

    /** How far each copy goes, and the frames that the one whose turn it is still lacks. */
    private final long[] ends = new long[2];

    private byte[] lacked;
    private int turn;

    /** What is in that copy beyond its end, if a commit is under way or has failed. */
    private byte @Nullable [] unlogged;

    /** The files are made by the first edits. */
    BlindEditFile(Disk disk, long id, ClockMap former) {
        this(disk, PREFIX + "%016x".formatted(id), former);
    }

    private BlindEditFile(Disk disk, String name, ClockMap former) {
        this.disk = disk;
        this.name = name;
        this.former = former;
        this.lacked = new byte[0];
    }

    /** Those of earlier runs, which take no more edits. */
    static List<BlindEditFile> allOn(Disk disk) {
        List<String> files = disk.list();
        List<BlindEditFile> found = new ArrayList<>();
        files.stream()
                .filter(file -> file.startsWith(PREFIX))
                .map(file -> file.substring(0, file.lastIndexOf('-')))
                .distinct()
                .forEach(name -> {
                    ClockMap former = frameAt(disk, name + "-0", 0)
                            .or(() -> frameAt(disk, name + "-1", 0))
                            .map(frame -> ClockMap.readFrom(new ByteReader(frame)))
                            .orElse(ClockMap.EMPTY);
                    found.add(new BlindEditFile(disk, name, former));
                    found.getLast().isSettled = files.contains(name + SETTLED);
                });
        return found;
    }

    ClockMap former() {
        return former;
    }

    boolean isSettled() {
        return isSettled;
    }

    /** The values that its edits replaced as the ones shown have been removed, which must not be done twice. */
    void markSettled() {
        if (!isSettled) {
            isSettled = true;
            disk.replace(name + SETTLED, new byte[0]);
        }
    }

    long sizeBytes() {
        try (Disk.File file = disk.openToRead(copy(0))) {
            return file == null ? 0 : file.size();
        } catch (ReadRefusedException _) {
            return 0;
        }
    }

    /** Before their writes are logged. */
    void write(List<BlindEdit> edits, Tag last, long stamp) {
        dropUnlogged();
        var frames = new ByteWriter();
        for (int next = 0; next < edits.size(); ) {
            var frame = new ByteWriter();
            last.writeTo(frame);
            frame.fixedLong(stamp);
            while (next < edits.size() && frame.size() < FRAME_BYTES) {
                edits.get(next++).writeTo(frame);
            }
            addFrame(frame, frames);
        }
        unlogged = frames.toBytes();
        byte[] bytes = added(unlogged);
        try (Disk.File file = disk.open(copy(turn))) {
            file.write(ends[turn], bytes);
            file.sync();
        }
        if (ends[turn] == 0) {
            disk.syncFolder();
        }
    }

    /** The writes of the edits that were last written have been logged. */
    void keep() {
        if (unlogged instanceof byte[] frames) {
            ends[turn] += added(frames).length;
            lacked = frames;
            turn = 1 - turn;
            unlogged = null;
        }
    }

    void dropUnlogged() {
        if (unlogged != null) {
            try (Disk.File file = disk.open(copy(turn))) {
                file.truncate(ends[turn]);
                file.sync();
            }
            unlogged = null;
        }
    }

    /** The marker goes last, in case of a crash. */
    void delete() {
        List.of(copy(0), copy(1), name + SETTLED).forEach(disk::delete);
    }

    /** Gives each copy's frames, up to any damage. So most come twice. */
    final class Reader {
        private int copy;
        private long offset;

        @Nullable
        Frame next() {
            while (copy < ends.length) {
                byte[] bytes = frameAt(disk, copy(copy), offset).orElse(null);
                boolean isMap = offset == 0;
                copy += bytes == null ? 1 : 0;
                offset = bytes == null ? 0 : FramedFile.offsetAfter(offset, bytes);
                if (bytes != null && !isMap) {
                    return parse(bytes);
                }
            }
            return null;
        }
    }

    private static Frame parse(byte[] bytes) {
        var in = new ByteReader(bytes);
        Tag last = Tag.readFrom(in);
        long stamp = in.fixedLong();
        List<BlindEdit> edits = new ArrayList<>();
        while (in.remaining() > 0) {
            edits.add(BlindEdit.readFrom(in));
        }
        return new Frame(last, stamp, edits, bytes.length);
    }

    private byte[] added(byte[] frames) {
        var out = new ByteWriter();
        if (ends[turn] == 0) {
            var map = new ByteWriter();
            former.writeTo(map);
            addFrame(map, out);
        }
        return out.raw(lacked).raw(frames).toBytes();
    }

    private String copy(int number) {
        return name + "-" + number;
    }

    private static void addFrame(ByteWriter frame, ByteWriter out) {
        byte[] bytes = frame.toBytes();
        out.raw(FramedFile.headerOf(bytes)).raw(bytes);
    }

    private static Optional<byte[]> frameAt(Disk disk, String name, long offset) {
        try (Disk.File file = disk.openToRead(name)) {
            return file == null || offset >= file.size()
                    ? Optional.empty()
                    : Optional.of(new FramedFile(file).read(offset, Math.clamp(file.size(), 0, Integer.MAX_VALUE)));
        } catch (MalformedException | ReadRefusedException _) {
            return Optional.empty();
        }
    }
}
