package tideline.sync.scrub;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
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
        if (!(disk.readAll(FILE) instanceof byte[] bytes)) {
            return NONE;
        }
        try {
            ByteReader in = new ByteReader(bytes);
            return in.fixedInt() == Checksums.of(bytes, Integer.BYTES, bytes.length)
                    ? new ScrubProgress(KeyInterval.readBound(in), KeyInterval.readBound(in), in.signedLong())
                    : NONE;
        } catch (MalformedException _) {
            return NONE;
        }
    }

    void save(Disk disk) {
        ByteWriter out = new ByteWriter();
        KeyInterval.writeBound(scrubbed, out);
        KeyInterval.writeBound(compared, out);
        byte[] body = out.signedLong(completedMillis).toBytes();
        int checksum = Checksums.of(body, 0, body.length);
        disk.replace(FILE, new ByteWriter().fixedInt(checksum).raw(body).toBytes());
    }
}
