package tideline.sync.scrub;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.record.Key;
import tideline.sync.model.KeyInterval;

/**
 * How far the store has been scrubbed and compared. A pass takes hours or days, and a train that is switched off every
 * night would otherwise never reach its last keys. Losing this costs only a fresh start.
 *
 * @param completedMillis the wall time at which the scrub last ended a pass, or 0
 */
record ScrubProgress(@Nullable Key scrubbed, @Nullable Key compared, long completedMillis) {
    private static final String FILE = "scrub";
    private static final ScrubProgress NONE = new ScrubProgress(null, null, 0);

    static ScrubProgress load(Disk disk) {
        return ChecksummedFile.parse(
                        disk.readIfAble(FILE),
                        in -> new ScrubProgress(KeyInterval.readBound(in), KeyInterval.readBound(in), in.signedLong()))
                .orElse(NONE);
    }

    void save(Disk disk) {
        ByteWriter out = new ByteWriter();
        KeyInterval.writeBound(scrubbed, out);
        KeyInterval.writeBound(compared, out);
        disk.replace(FILE, ChecksummedFile.toBytes(out.signedLong(completedMillis)));
    }
}
