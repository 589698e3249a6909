package tideline.sync.commit;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.FramedFile;
import tideline.base.disk.ReadRefusedException;
import tideline.sync.host.DiskRoom;

/**
 * The tags that the latest requests with a key were given, so that a copy which comes after a crash is not saved again.
 *
 * <p>A receipt is durable before its writes are logged. So it only counts if its tags are held: a crash ends the clock,
 * and a commit that fails without one has its receipts cut off before its ticks are used again. On the commit lane.
 *
 * <p>A power cut may destroy the whole sector that is being appended to. So the frames that reach into the last sector
 * are also in one of two <em>tail</em> files. Commits take those in turns, and can thus sync theirs together with the
 * receipts: the other has all that the two of them endanger.
 *
 * <pre>frame, for each commit: list of (key | clock (8) | list of runs of ticks)</pre>
 */
public final class ReceiptFile {
    private static final String NEWER = "receipts";
    private static final String OLDER = "receipts-older";
    private static final List<String> TAILS = List.of("receipts-tail-0", "receipts-tail-1");

    /** Over 10,000 requests. */
    private static final int FULL_BYTES = 768 << 10;

    private record Frame(byte[] bytes) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Frame frame && Arrays.equals(bytes, frame.bytes);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(bytes);
        }
    }

    /**
     * How far the newer file goes.
     *
     * @param tail the frames that reach into its last sector
     * @param tailFile which one has them
     */
    private record End(long offset, List<Frame> tail, int tailFile) {}

    private static final End UNREAD = new End(-1, List.of(), 0);

    private final Disk disk;

    /** Of the receipts whose writes were logged. */
    private End kept = UNREAD;

    private End written = UNREAD;
    private boolean hasUnkept;
    private boolean isRenewed;

    ReceiptFile(Disk disk) {
        this.disk = disk;
    }

    /** Oldest first, as far as they can be read. Before any write is taken. */
    public static void read(Disk disk, Consumer<Receipt> each) {
        for (Frame frame : allFrames(disk)) {
            new ByteReader(frame.bytes()).list(Receipt::readFrom).forEach(each);
        }
    }

    /** For a log that takes the place of a damaged one, whose writes may well come back. */
    public static void copy(Disk from, Disk to) {
        for (String name : allFiles()) {
            if (readAroundRefusals(from, name) instanceof byte[] contents) {
                DiskRoom.suffices(() -> to.replace(name, contents));
            }
        }
    }

    /** Before each commit that has local writes, whether or not it has receipts. */
    void write(List<Receipt> receipts) {
        if (receipts.isEmpty() && !hasUnkept) {
            return;
        }
        try {
            append(receipts);
        } catch (UncheckedIOException _) {
            // A bad sector here must not stop the replica at every such write.
            isRenewed = false;
            append(receipts);
        }
    }

    /** The writes of the receipts that were last written have been logged. */
    void keep() {
        kept = hasUnkept ? written : kept;
        hasUnkept = false;
    }

    private void append(List<Receipt> receipts) {
        if (!isRenewed) {
            renew();
        }
        if (kept.offset() >= FULL_BYTES && !hasUnkept) {
            disk.rename(NEWER, OLDER);
            kept = new End(0, List.of(), kept.tailFile());
            disk.syncFolder();
        }
        hasUnkept = true;
        List<Frame> added = receipts.isEmpty()
                ? List.of()
                : List.of(new Frame(
                        new ByteWriter().list(receipts, Receipt::writeTo).toBytes()));
        byte[] bytes = framed(added);
        written = endAt(
                kept.offset() + bytes.length,
                Stream.concat(kept.tail().stream(), added.stream()).toList(),
                1 - kept.tailFile());
        try (Disk.File file = disk.open(NEWER);
                Disk.File tail = disk.open(TAILS.get(written.tailFile()))) {
            overwriteFrom(kept.offset(), file, bytes);
            overwriteFrom(0, tail, framed(written.tail()));
            file.syncWith(tail);
        }
        if (kept.offset() == 0) {
            disk.syncFolder();
        }
    }

    /**
     * Puts the kept receipts into new files, before the first append and after a failed one. The old files may have bad
     * sectors or unsynced changes, and a tail file may have the only copy of a frame.
     */
    private void renew() {
        SequencedSet<Frame> frames;
        if (kept.equals(UNREAD)) {
            frames = allFrames(disk);
            framesOf(disk, OLDER, Long.MAX_VALUE).forEach(frames::remove);
        } else {
            frames = new LinkedHashSet<>(framesOf(disk, NEWER, kept.offset()));
            frames.addAll(kept.tail());
        }
        byte[] contents = framed(frames);
        disk.replace(NEWER, contents);
        kept = endAt(contents.length, List.copyOf(frames), 0);
        for (String name : TAILS) {
            disk.replace(name, framed(kept.tail()));
        }
        isRenewed = true;
    }

    /** @param frames some that end there, and at least those of the last sector */
    private End endAt(long offset, List<Frame> frames, int tailFile) {
        int first = frames.size();
        for (long bytes = 0; bytes < offset % disk.sectorBytes(); ) {
            bytes = FramedFile.offsetAfter(bytes, frames.get(--first).bytes());
        }
        return new End(offset, List.copyOf(frames.subList(first, frames.size())), tailFile);
    }

    private static void overwriteFrom(long offset, Disk.File file, byte[] bytes) {
        file.write(offset, bytes);
        if (file.size() > offset + bytes.length) {
            file.truncate(offset + bytes.length);
        }
    }

    private static byte[] framed(Collection<Frame> frames) {
        ByteWriter out = new ByteWriter();
        frames.forEach(frame -> out.raw(FramedFile.headerOf(frame.bytes())).raw(frame.bytes()));
        return out.toBytes();
    }

    private static List<String> allFiles() {
        return Stream.concat(Stream.of(OLDER, NEWER), TAILS.stream()).toList();
    }

    /** Each counts where it is first found, so that the copy of a void receipt cannot follow a later one with its key. */
    private static SequencedSet<Frame> allFrames(Disk disk) {
        SequencedSet<Frame> frames = new LinkedHashSet<>();
        allFiles().forEach(name -> frames.addAll(framesOf(disk, name, Long.MAX_VALUE)));
        return frames;
    }

    /** Damage costs only the frames that it hit. */
    private static List<Frame> framesOf(Disk disk, String name, long end) {
        List<Frame> frames = new ArrayList<>();
        if (readAroundRefusals(disk, name) instanceof byte[] contents) {
            for (int at = 0; at < Math.min(end, contents.length); at++) {
                if (FramedFile.frameAt(contents, at) instanceof byte[] frame) {
                    frames.add(new Frame(frame));
                    at = (int) FramedFile.offsetAfter(at, frame) - 1;
                }
            }
        }
        return frames;
    }

    /** With zeros for any sector that the disk refuses. Null if the file is not there, or cannot even be opened. */
    private static byte @Nullable [] readAroundRefusals(Disk disk, String name) {
        if (disk.readIfAble(name) instanceof byte[] whole) {
            return whole;
        }
        try (Disk.File file = disk.openToRead(name)) {
            if (file == null) {
                return null;
            }
            byte[] contents = new byte[Math.toIntExact(file.size())];
            for (int at = 0; at < contents.length; at += disk.sectorBytes()) {
                try {
                    byte[] sector = file.read(at, Math.min(disk.sectorBytes(), contents.length - at));
                    System.arraycopy(sector, 0, contents, at, sector.length);
                } catch (ReadRefusedException _) {
                    // The others may be sound.
                }
            }
            return contents;
        } catch (ReadRefusedException _) {
            return null;
        }
    }
}
