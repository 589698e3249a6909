package tideline.sync.migration;

import java.util.Map;
import java.util.Optional;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.sync.host.FeatureLevel;
import tideline.sync.host.Storage;
import tideline.sync.metadata.MetadataFile;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.roster.Roster;

/**
 * Brings a backup's feature level into the root. The restore leaves it beside the log, because an outbox that has a root no
 * longer counts as new, and the first start would then take all the backup's writes for settled.
 */
public final class RestoredLevel implements Migration {
    private static final String FILE = "restored-level";

    /** A fleet that was below the baseline may have risen since, so such a backup leaves the level unknown, as on a new disk. */
    public static void leaveIn(Disk logFolder, int level) {
        if (level >= FeatureLevel.BASELINE) {
            logFolder.replace(FILE, ChecksummedFile.toBytes(new ByteWriter().varLong(level)));
        }
    }

    @Override
    public Map<String, byte[]> convert(Storage storage, ReplicaSettings settings) {
        return ChecksummedFile.parse(storage.disk().readIfAble(FILE), ByteReader::varLong)
                .or(() -> levelInRoster(storage, settings))
                .map(level ->
                        Map.of(FeatureLevel.KEY, new ByteWriter().varLong(level).toBytes()))
                .orElse(Map.of());
    }

    @Override
    public boolean replaces(String file) {
        return file.equals(FILE);
    }

    /**
     * For a depot whose backup an earlier build made, or that has lost its outbox. It had raised the level if it was bootstrapped
     * itself, and its roster had every writer and showed that every member supports that level.
     */
    private static Optional<Long> levelInRoster(Storage storage, ReplicaSettings settings) {
        if (storage.outbox().root().get(FeatureLevel.KEY) != null
                || !(MetadataFile.load(storage.disk()) instanceof ReplicaMetadata saved)) {
            return Optional.empty();
        }
        var roster = new Roster(saved.state().roster());
        boolean knewAllMembers =
                roster.disksOf(settings.name()).stream().anyMatch(own -> own.isDepot() && own.isBootstrapped())
                        && storage.lineage().writers().stream().allMatch(roster::knows);
        long supported = roster.all().stream()
                .flatMap(listing -> listing.current().stream())
                .mapToLong(disk -> disk.featureLevel())
                .reduce(FeatureLevel.HIGHEST, Math::min);
        return knewAllMembers && supported >= FeatureLevel.BASELINE ? Optional.of(supported) : Optional.empty();
    }
}
