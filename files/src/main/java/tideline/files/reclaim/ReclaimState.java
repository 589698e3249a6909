package tideline.files.reclaim;

import tideline.base.budget.HeapShare;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;

/** What reclaiming remembers across restarts, since its periods are weeks long. If it is lost or old, files only stay longer. */
final class ReclaimState {
    static final String FILE = "reclaim";

    private static final int MOST_MARKS = Math.toIntExact(HeapShare.FILES.bytes() / 5 / 17);

    /** Runs only while the replica is current. */
    long clockMillis;

    long scannedMillis;

    /** No write since this map has been searched for references. */
    ClockMap searched = ClockMap.EMPTY;

    FileMarks marks = new FileMarks(MOST_MARKS);

    static ReclaimState load(Disk disk) {
        return ChecksummedFile.parse(disk.readIfAble(FILE), ReclaimState::readFrom)
                .orElseGet(ReclaimState::new);
    }

    byte[] toBytes() {
        var bytes = new ByteWriter();
        new FieldWriter(bytes)
                .number(1, clockMillis)
                .number(2, scannedMillis)
                .value(3, searched::writeTo)
                .value(4, marks::writeTo);
        return ChecksummedFile.toBytes(bytes);
    }

    private static ReclaimState readFrom(ByteReader bytes) {
        var in = new FieldReader(bytes);
        var state = new ReclaimState();
        state.clockMillis = in.number(1);
        state.scannedMillis = in.number(2);
        state.searched = in.value(3, ClockMap::readFrom);
        state.marks = in.value(4, from -> FileMarks.readFrom(from, MOST_MARKS));
        return state;
    }
}
