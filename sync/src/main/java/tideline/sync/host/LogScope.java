package tideline.sync.host;

import java.util.Optional;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.record.range.Scope;

/**
 * The file beside a scoped train's log that names records of which its sparse blocks have every write. It goes with the log
 * if that is set aside, since the train's scope may change before those blocks are wanted.
 */
public final class LogScope {
    private static final String FILE = "sparse-scope";

    private LogScope() {}

    /** At each start, before anything is logged. A store's scope never grows while its log has sparse blocks. */
    public static void note(Disk log, Scope ofStore) {
        if (ofStore.isAll() || read(log).filter(ofStore::equals).isPresent()) {
            return;
        }
        if (log.list().contains(FILE)) {
            // First, since a full disk must not leave it naming more than the next blocks will have.
            log.delete(FILE);
            log.syncFolder();
        }
        var out = new ByteWriter();
        ofStore.writeTo(out);
        DiskRoom.suffices(() -> log.replace(FILE, ChecksummedFile.toBytes(out)));
    }

    public static boolean covers(Disk log, Scope ofStore) {
        return !ofStore.isAll()
                && read(log).filter(own -> own.contains(ofStore)).isPresent();
    }

    private static Optional<Scope> read(Disk log) {
        return ChecksummedFile.parse(log.readIfAble(FILE), Scope::readFrom);
    }
}
