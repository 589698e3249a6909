package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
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
 * are two copies, which are synced one after the other. A frame that one of them will not give is read from the other.
 *
 * <pre>
 * blind-ID-0, blind-ID-1   a frame with the map of the former writes, and then some for each commit
 * frame                    the commit's last tag | its stamp | (hash of the id (4) | size | edit)...
 * </pre>
 */
final class BlindEditFile {
    private static final String PREFIX = "blind-";
    private static final int FRAME_BYTES = 256 << 10;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** Half a minute's tries. Many refusals pass, but restoring must not wait for ever for one that does not. */
    private static final int MOST_REFUSALS = 60;

    /** Some of one commit's edits. */
    record Frame(Tag last, long stamp, List<BlindEdit> edits, int sizeBytes) {}

    private final Disk disk;
    private final String name;

    /** Null until it has been read. */
    private @Nullable ClockMap former;

    private int refusals;

    // Where the edits end whose writes were logged, and those that were written.
    private long keptBytes;
    private long writtenBytes;

    /** The files are made by the first edits. */
    BlindEditFile(Disk disk, long id, ClockMap former) {
        this(disk, PREFIX + "%016x".formatted(id));
        this.former = former;
    }

    private BlindEditFile(Disk disk, String name) {
        this.disk = disk;
        this.name = name;
    }

    /** Those of earlier runs, which take no more edits. */
    static List<BlindEditFile> allOn(Disk disk) {
        return disk.list().stream()
                .filter(file -> file.startsWith(PREFIX))
                .map(file -> file.substring(0, file.lastIndexOf('-')))
                .distinct()
                .map(name -> new BlindEditFile(disk, name))
                .toList();
    }

    /** @throws ReadRefusedException if it is worth asking again */
    ClockMap former() {
        if (former == null) {
            former = frameAt(0) instanceof byte[] map ? ClockMap.readFrom(new ByteReader(map)) : ClockMap.EMPTY;
        }
        return former;
    }

    /** Whether some of it may have gone unread. */
    boolean isRefused() {
        return refusals > MOST_REFUSALS;
    }

    long sizeBytes() {
        try (Disk.File file = disk.openToRead(copies().getFirst())) {
            return file == null ? 0 : file.size();
        } catch (ReadRefusedException _) {
            return 0;
        }
    }

    /** Before their writes are logged, and after {@link #dropUnlogged}. */
    void write(List<BlindEdit> edits, Tag last, long stamp) {
        var frames = new ByteWriter();
        if (keptBytes == 0) {
            var map = new ByteWriter();
            Objects.requireNonNull(former).writeTo(map);
            addFrame(map, frames);
        }
        for (int next = 0; next < edits.size(); ) {
            var frame = new ByteWriter();
            last.writeTo(frame);
            frame.fixedLong(stamp);
            while (next < edits.size() && frame.size() < FRAME_BYTES) {
                BlindEdit edit = edits.get(next++);
                var bytes = new ByteWriter();
                edit.writeTo(bytes);
                frame.fixedInt(edit.key().id().hashCode()).sized(bytes.toBytes());
            }
            addFrame(frame, frames);
        }
        writtenBytes = keptBytes + frames.size();
        changeEach(file -> file.write(keptBytes, frames.toBytes()));
        if (keptBytes == 0) {
            disk.syncFolder();
        }
    }

    /** The writes of the edits that were last written have been logged. */
    void keep() {
        keptBytes = writtenBytes;
    }

    void dropUnlogged() {
        if (writtenBytes > keptBytes) {
            changeEach(file -> file.truncate(keptBytes));
            writtenBytes = keptBytes;
        }
    }

    void delete() {
        copies().forEach(disk::delete);
    }

    /** For the records of one part in so many. It steps over the others without decoding them. */
    final class Reader {
        private final int part;
        private final int parts;
        private long offset;

        Reader(int part, int parts) {
            this.part = part;
            this.parts = parts;
        }

        /** @throws ReadRefusedException if it is worth asking again */
        @Nullable
        Frame next() {
            while (frameAt(offset) instanceof byte[] bytes) {
                boolean isMap = offset == 0;
                offset = FramedFile.offsetAfter(offset, bytes);
                if (!isMap && parse(bytes, part, parts) instanceof Frame frame) {
                    return frame;
                }
            }
            return null;
        }
    }

    /** Null if it makes no sense, which must not stop the replica at every start. */
    private static @Nullable Frame parse(byte[] bytes, int part, int parts) {
        try {
            var in = new ByteReader(bytes);
            Tag last = Tag.readFrom(in);
            long stamp = in.fixedLong();
            List<BlindEdit> edits = new ArrayList<>();
            while (in.remaining() > 0) {
                if (Math.floorMod(in.fixedInt(), parts) == part) {
                    edits.add(BlindEdit.readFrom(new ByteReader(in.sized())));
                } else {
                    in.skip(in.count(1));
                }
            }
            return new Frame(last, stamp, edits, bytes.length);
        } catch (MalformedException _) {
            return null;
        }
    }

    private List<String> copies() {
        return List.of(name + "-0", name + "-1");
    }

    private void changeEach(Consumer<Disk.File> change) {
        for (String copy : copies()) {
            try (Disk.File file = disk.open(copy)) {
                change.accept(file);
                file.sync();
            }
        }
    }

    private static void addFrame(ByteWriter frame, ByteWriter out) {
        byte[] bytes = frame.toBytes();
        out.raw(FramedFile.headerOf(bytes)).raw(bytes);
    }

    /** Null at the end. */
    private byte @Nullable [] frameAt(long offset) {
        ReadRefusedException refused = null;
        for (String copy : copies()) {
            try (Disk.File file = disk.openToRead(copy)) {
                if (file != null && frameIn(file, offset) instanceof byte[] frame) {
                    return frame;
                }
            } catch (ReadRefusedException refusal) {
                refused = refusal;
            }
        }
        if (refused != null && ++refusals <= MOST_REFUSALS) {
            throw refused;
        }
        return null;
    }

    private static byte @Nullable [] frameIn(Disk.File file, long offset) {
        long left = file.size() - offset - HEADER_BYTES;
        int length = left <= 0 ? 0 : new ByteReader(file.read(offset, HEADER_BYTES)).fixedInt();
        return length <= 0 || length > left ? null : FramedFile.frameAt(file.read(offset, HEADER_BYTES + length), 0);
    }
}
