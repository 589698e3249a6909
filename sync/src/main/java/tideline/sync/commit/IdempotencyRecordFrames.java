package tideline.sync.commit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.FramedFile;
import tideline.base.disk.ReadRefusedException;

/** One reading of some files of idempotency records. Damage costs only the frames that it hit, and refused sectors are noted. */
public final class IdempotencyRecordFrames {
    public record Frame(byte[] bytes) {
        public static Frame of(List<IdempotencyRecord> idempotencyRecords) {
            return new Frame(new ByteWriter()
                    .list(idempotencyRecords, IdempotencyRecord::writeTo)
                    .toBytes());
        }

        public List<IdempotencyRecord> idempotencyRecords() {
            return new ByteReader(bytes).list(IdempotencyRecord::readFrom);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Frame frame && Arrays.equals(bytes, frame.bytes);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(bytes);
        }
    }

    /** A place that the disk would not read. */
    record Refusal(String file, long offset) {
        boolean lasts(Disk disk) {
            try (Disk.File opened = disk.openToRead(file)) {
                if (opened != null) {
                    opened.read(offset, disk.sectorBytes());
                }
                return false;
            } catch (ReadRefusedException _) {
                return true;
            }
        }
    }

    private final Disk disk;
    private final SequencedSet<Frame> frames = new LinkedHashSet<>();
    private final List<Refusal> refusals = new ArrayList<>();

    public IdempotencyRecordFrames(Disk disk) {
        this.disk = disk;
    }

    public static byte[] framed(Iterable<Frame> frames) {
        ByteWriter out = new ByteWriter();
        frames.forEach(frame -> out.raw(FramedFile.headerOf(frame.bytes())).raw(frame.bytes()));
        return out.toBytes();
    }

    public IdempotencyRecordFrames read(String name) {
        return read(name, Long.MAX_VALUE);
    }

    /** Adds the frames that begin before {@code end}. */
    IdempotencyRecordFrames read(String name, long end) {
        frames.addAll(framesIn(name, end));
        return this;
    }

    IdempotencyRecordFrames fillFrom(String name) {
        return fillFrom(name, Long.MAX_VALUE);
    }

    /**
     * As {@link #read}, for a file that may repeat what has been found. Each frame that is new takes its place beside its
     * neighbours in that file, so that an idempotency record which was recovered does not pass for the newest.
     */
    IdempotencyRecordFrames fillFrom(String name, long end) {
        Map<Frame, List<Frame>> missingBefore = new HashMap<>();
        List<Frame> missing = new ArrayList<>();
        Frame lastKnown = frames.isEmpty() ? null : frames.getLast();
        for (Frame frame : framesIn(name, end)) {
            if (frames.contains(frame)) {
                missingBefore.put(frame, List.copyOf(missing));
                missing.clear();
                lastKnown = frame;
            } else {
                missing.add(frame);
            }
        }
        List<Frame> known = List.copyOf(frames);
        frames.clear();
        for (Frame frame : known) {
            frames.addAll(missingBefore.getOrDefault(frame, List.of()));
            frames.add(frame);
            if (frame.equals(lastKnown)) {
                frames.addAll(missing);
            }
        }
        frames.addAll(missing);
        return this;
    }

    public SequencedSet<Frame> frames() {
        return frames;
    }

    public boolean isWhole() {
        return refusals.isEmpty();
    }

    List<Refusal> refusals() {
        return refusals;
    }

    List<IdempotencyRecord> idempotencyRecords() {
        return frames.stream()
                .flatMap(frame -> frame.idempotencyRecords().stream())
                .toList();
    }

    private SequencedSet<Frame> framesIn(String name, long end) {
        SequencedSet<Frame> found = new LinkedHashSet<>();
        if (readAroundRefusals(name) instanceof byte[] contents) {
            for (int at = 0; at < Math.min(end, contents.length); at++) {
                if (FramedFile.frameAt(contents, at) instanceof byte[] frame) {
                    found.add(new Frame(frame));
                    at = (int) FramedFile.offsetAfter(at, frame) - 1;
                }
            }
        }
        return found;
    }

    /** With zeros for any sector that the disk refuses. Null if the file is not there, or cannot even be opened. */
    private byte @Nullable [] readAroundRefusals(String name) {
        try (Disk.File file = disk.openToRead(name)) {
            return file == null ? null : readAroundRefusals(name, file);
        } catch (ReadRefusedException _) {
            refusals.add(new Refusal(name, 0));
            return null;
        }
    }

    private byte[] readAroundRefusals(String name, Disk.File file) {
        int size = Math.toIntExact(file.size());
        try {
            return file.read(0, size);
        } catch (ReadRefusedException _) {
            // Most of the sectors may be sound.
        }
        byte[] contents = new byte[size];
        for (int at = 0; at < size; at += disk.sectorBytes()) {
            try {
                byte[] sector = file.read(at, Math.min(disk.sectorBytes(), size - at));
                System.arraycopy(sector, 0, contents, at, sector.length);
            } catch (ReadRefusedException _) {
                refusals.add(new Refusal(name, at));
            }
        }
        return contents;
    }
}
