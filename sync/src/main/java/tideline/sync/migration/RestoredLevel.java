package tideline.sync.migration;

import java.util.Map;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.sync.host.FeatureLevel;
import tideline.sync.host.Storage;
import tideline.sync.model.ReplicaSettings;

/**
 * Brings a backup's feature level into the root. The restore leaves it beside the log, because an outbox that has a root no
 * longer counts as new, and the first start would then take all the backup's writes for settled.
 */
public final class RestoredLevel implements Migration {
    private static final String FILE = "restored-level";

    /** A fleet that was mixed may have risen since, so such a backup leaves the replica as cautious as on a new disk. */
    public static void leaveIn(Disk logFolder, int level) {
        if (level > FeatureLevel.MIXED) {
            logFolder.replace(FILE, ChecksummedFile.toBytes(new ByteWriter().varLong(level)));
        }
    }

    @Override
    public Map<String, byte[]> convert(Storage storage, ReplicaSettings settings) {
        return ChecksummedFile.parse(storage.disk().readIfAble(FILE), ByteReader::varLong)
                .map(level ->
                        Map.of(FeatureLevel.KEY, new ByteWriter().varLong(level).toBytes()))
                .orElse(Map.of());
    }

    @Override
    public boolean replaces(String file) {
        return file.equals(FILE);
    }
}
