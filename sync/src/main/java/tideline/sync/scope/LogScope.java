package tideline.sync.scope;

import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.record.range.RangeSet;
import tideline.sync.host.Storage;

/**
 * The records for which every block of a log is complete, in a file beside the log. After a widening that is less than the
 * replica holds, until the older segments have gone. It matters once an empty store is filled from such a log, or from one that
 * has been set aside. Blocks.
 */
final class LogScope {
    private static final String FILE = "scope";

    private LogScope() {}

    static RangeSet of(Disk log) {
        return log.list().contains(FILE)
                ? ChecksummedFile.parse(log.readIfAble(FILE), RangeSet::readFrom)
                        .orElse(RangeSet.NONE)
                : RangeSet.ALL;
    }

    static RangeSet ofSetAside(Storage storage) {
        return storage.salvage().stream().map(log -> of(log.disk())).reduce(RangeSet.ALL, RangeSet::intersect);
    }

    static void narrow(Disk log, RangeSet ranges) {
        set(log, of(log).intersect(ranges));
    }

    static void set(Disk log, RangeSet ranges) {
        if (!ranges.equals(of(log))) {
            var out = new ByteWriter();
            ranges.writeTo(out);
            log.replace(FILE, ChecksummedFile.toBytes(out));
        }
    }
}
