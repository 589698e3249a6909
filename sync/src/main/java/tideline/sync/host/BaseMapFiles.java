package tideline.sync.host;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.FramedFile;
import tideline.clock.ClockMap;
import tideline.log.LogExtent;
import tideline.log.outbox.MapChanges;
import tideline.record.block.BaseMap;

/**
 * The base maps of the seals that a train carries. Damage costs the rest of one file, and peers then take those blocks
 * from somebody else. Thread-safe, and blocks.
 *
 * <pre>
 * base-maps-NUMBER-POSITION   frames. The position is the log's end when the file was begun
 * frame                       id:16 | the map, as changes from that of the frame before</pre>
 */
final class BaseMapFiles {
    private static final String PREFIX = "base-maps-";

    /** These bound the decoding that one look-up can take. */
    private static final int FULL_FRAMES = 512;

    private static final int FULL_BYTES = 1 << 20;

    /** Honest maps take far less than a quarter of the log's bytes. So many files are kept beyond that. */
    private static final int SPARE_FILES = 64;

    /** The file that was last looked into, since a stream asks for its maps in order. */
    private static final class Reading {
        final String file;
        final List<byte[]> frames;
        ClockMap map = ClockMap.EMPTY;
        int decoded;

        Reading(String file, List<byte[]> frames) {
            this.file = file;
            this.frames = frames;
        }
    }

    private final Disk disk;

    /** By file, oldest first, the first half of each frame's id. There are none until the file has been read. */
    private final NavigableMap<String, long[]> ids = new TreeMap<>();

    private boolean isListed;
    private Reading reading = new Reading("", List.of());

    /** The last map in the last file. Null at the start and after a failure, when its end may be torn. */
    private @Nullable ClockMap last;

    BaseMapFiles(Disk disk) {
        this.disk = disk;
    }

    synchronized void append(List<BaseMap> maps, LogExtent log) {
        list();
        ClockMap previous = last;
        last = null;
        if (previous == null) {
            long number = ids.isEmpty() ? 0 : numberIn(ids.lastKey(), 0) + 1;
            String name = PREFIX + "%012d-%d".formatted(number, log.end());
            disk.replace(name, new byte[0]);
            ids.put(name, new long[0]);
            previous = ClockMap.EMPTY;
        }
        var out = new ByteWriter();
        long[] known = ids.lastEntry().getValue();
        for (BaseMap base : maps) {
            if (indexOf(base.id(), known) < 0) {
                var frame = new ByteWriter();
                BaseMap.writeId(base.id(), frame);
                MapChanges.write(base.map(), previous, frame);
                out.raw(FramedFile.headerOf(frame.toBytes())).raw(frame.toBytes());
                previous = base.map();
                known = Arrays.copyOf(known, known.length + 1);
                known[known.length - 1] = base.id().getMostSignificantBits();
            }
        }
        try (Disk.File file = disk.open(ids.lastKey())) {
            file.write(file.size(), out.toBytes());
            file.sync();
            ids.put(ids.lastKey(), known);
            last = known.length < FULL_FRAMES && file.size() < FULL_BYTES ? previous : null;
        }
        if (last == null) {
            dropOld(log);
        }
    }

    synchronized @Nullable ClockMap find(UUID id) {
        list();
        for (var file : ids.descendingMap().entrySet()) {
            if (file.getValue().length == 0) {
                file.setValue(framesIn(file.getKey()).stream()
                        .mapToLong(frame -> new ByteReader(frame).fixedLong())
                        .toArray());
            }
            int index = indexOf(id, file.getValue());
            if (index >= 0 && decode(file.getKey(), index) instanceof ClockMap map) {
                return map;
            }
        }
        return null;
    }

    private @Nullable ClockMap decode(String file, int index) {
        if (!reading.file.equals(file) || index >= reading.frames.size() || index + 1 < reading.decoded) {
            reading = new Reading(file, framesIn(file));
        }
        if (index >= reading.frames.size()) {
            return null;
        }
        while (reading.decoded <= index) {
            var in = new ByteReader(reading.frames.get(reading.decoded++));
            in.skip(2 * Long.BYTES);
            reading.map = MapChanges.read(reading.map, in);
        }
        return reading.map;
    }

    /** A file's last maps are still in use while the next one fills. */
    private void dropOld(LogExtent log) {
        List<String> files = new ArrayList<>(ids.keySet());
        while (files.size() > SPARE_FILES + log.sizeBytes() / 4 / FULL_BYTES
                || (files.size() > 2 && numberIn(files.get(2), 1) <= log.start())) {
            disk.delete(files.getFirst());
            ids.remove(files.removeFirst());
        }
    }

    private void list() {
        if (!isListed) {
            disk.list().stream()
                    .filter(name -> name.matches(PREFIX + "\\d+-\\d+"))
                    .forEach(name -> ids.put(name, new long[0]));
            isListed = true;
        }
    }

    private List<byte[]> framesIn(String file) {
        return FramedFile.framesIn(Objects.requireNonNullElse(disk.readIfAble(file), new byte[0]));
    }

    private static long numberIn(String file, int place) {
        return Long.parseLong(file.substring(PREFIX.length()).split("-", 2)[place]);
    }

    private static int indexOf(UUID id, long[] halves) {
        return IntStream.range(0, halves.length)
                .filter(i -> halves[i] == id.getMostSignificantBits())
                .findFirst()
                .orElse(-1);
    }
}
