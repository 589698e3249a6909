package tideline.sync.scrub;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.record.Key;
import tideline.sync.model.KeyInterval;

/**
 * How far the store has been scrubbed and compared. A pass takes hours or days, and a train that is switched off every
 * night would otherwise never reach their end. Losing this costs only a fresh start.
 *
 * @param completedMillis the wall time at which the scrub last ended a pass, or 0
 */
record ScrubProgress(FilePosition scrubbed, @Nullable Key compared, long completedMillis) {
    private static final String FILE = "scrub";
    private static final ScrubProgress NONE = new ScrubProgress(FilePosition.START, null, 0);

    static ScrubProgress load(Disk disk) {
        return ChecksummedFile.parse(disk.readIfAble(FILE), ScrubProgress::read).orElse(NONE);
    }

    void save(Disk disk) {
        ByteWriter out = new ByteWriter();
        KeyInterval.writeBound(null, out);
        KeyInterval.writeBound(compared, out);
        out.signedLong(completedMillis).varLong(scrubbed.file()).varLong(scrubbed.lastFile());
        disk.replace(FILE, ChecksummedFile.toBytes(out));
    }

    /** Earlier releases scrubbed by key. Their file begins with that, and lacks the position. */
    private static ScrubProgress read(ByteReader in) {
        KeyInterval.readBound(in);
        Key compared = KeyInterval.readBound(in);
        long completedMillis = in.signedLong();
        return new ScrubProgress(
                in.remaining() == 0 ? FilePosition.START : new FilePosition(in.varLong(), in.varLong()),
                compared,
                completedMillis);
    }
}
