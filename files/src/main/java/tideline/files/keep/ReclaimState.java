package tideline.files.keep;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;

/**
 * What reclaiming remembers across restarts, since its periods are weeks long. If it is lost or old, files only stay longer.
 * Files are named by their short hashes.
 */
final class ReclaimState {
    static final String FILE = "reclaim";

    private static final int MOST_RECLAIMED = 100_000;

    /** Runs only while the replica is current. */
    long clockMillis;

    long scannedMillis;

    /** No write since this map has been searched for references. */
    ClockMap searched = ClockMap.EMPTY;

    /** When each file was found to have no reference. */
    final Map<Long, Long> unreferencedMillis = new LinkedHashMap<>();

    private final SequencedSet<Long> reclaimed = new LinkedHashSet<>();

    static ReclaimState load(Disk disk) {
        return ChecksummedFile.parse(disk.readIfAble(FILE), ReclaimState::readFrom)
                .orElseGet(ReclaimState::new);
    }

    void noteReclaimed(long shortHash) {
        reclaimed.addLast(shortHash);
        if (reclaimed.size() > MOST_RECLAIMED) {
            reclaimed.removeFirst();
        }
    }

    void noteHeld(long shortHash) {
        reclaimed.remove(shortHash);
    }

    boolean isReclaimed(long shortHash) {
        return reclaimed.contains(shortHash);
    }

    byte[] toBytes() {
        var bytes = new ByteWriter();
        new FieldWriter(bytes)
                .number(1, clockMillis)
                .number(2, scannedMillis)
                .value(3, searched::writeTo)
                .values(
                        4,
                        unreferencedMillis.entrySet(),
                        (file, out) -> out.fixedLong(file.getKey()).varLong(file.getValue()))
                .values(5, reclaimed, (hash, out) -> out.fixedLong(hash));
        return ChecksummedFile.toBytes(bytes);
    }

    private static ReclaimState readFrom(ByteReader bytes) {
        var in = new FieldReader(bytes);
        var state = new ReclaimState();
        state.clockMillis = in.number(1);
        state.scannedMillis = in.number(2);
        state.searched = in.value(3, ClockMap::readFrom);
        in.values(4, Integer.MAX_VALUE, file -> Map.entry(file.fixedLong(), file.varLong()))
                .forEach(file -> state.unreferencedMillis.put(file.getKey(), file.getValue()));
        state.reclaimed.addAll(in.values(5, MOST_RECLAIMED, ByteReader::fixedLong));
        return state;
    }
}
