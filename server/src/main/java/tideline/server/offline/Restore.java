package tideline.server.offline;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.clock.Lineage;
import tideline.files.content.FileId;
import tideline.log.Log;
import tideline.log.LogLimits;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.block.Blocks;
import tideline.record.range.Scope;
import tideline.server.DataFolder;
import tideline.server.StartupException;
import tideline.server.backup.BackupReader;
import tideline.store.RocksStore;
import tideline.store.api.SnapshotInstaller;
import tideline.sync.commit.IdempotencyRecordFile;
import tideline.sync.metadata.MetadataFormats;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.migration.RestoredLevel;
import tideline.sync.trust.BackupProofs;
import tideline.sync.trust.SignedMapFile;

/**
 * Makes a data folder from a backup. The replica starts from it as restoring, on a new clock, and its peers send what
 * came since, its own later writes included. The first start migrates it as it would an old folder.
 */
public final class Restore {
    private static final int BATCH_BYTES = 1 << 20;
    private static final int BATCH_PARCELS = 500;

    private Restore() {}

    /**
     * Returns the files of which the backup has only a part.
     *
     * @param name the backup's own, or another to seed a new replica
     */
    public static List<FileId> run(BackupReader backup, Path path, String name) throws IOException, StartupException {
        DataFolder.requireNoUnfinishedRestore(path);
        if (!FileTrees.children(path).stream().allMatch(child -> child.endsWith("lost+found"))) {
            throw new IOException(path + " is not empty. Move it away first: it may hold writes that no peer has.");
        }
        try (DataFolder folder = DataFolder.open(path, name)) {
            List<FileId> damaged;
            try {
                folder.beginRestore(backup.header().revocations());
                if (name.equals(backup.header().replica())) {
                    IdempotencyRecordFile.restore(
                            new FileDisk(folder.log()), backup.header().idempotencyRecords());
                    folder.importNotes().restore(backup.header().importNotes());
                }
                damaged = install(backup, folder, name);
            } catch (IOException | RuntimeException failure) {
                folder.erase();
                throw failure;
            }
            // Root often restores into a folder that belongs to the service's user.
            if (System.getProperty("user.name").equals("root")) {
                FileTrees.giveToOwnerOf(path.toRealPath());
            }
            folder.finishRestore();
            return damaged;
        } catch (MalformedException damage) {
            throw new IOException("the backup is damaged: " + damage.getMessage(), damage);
        }
    }

    private static List<FileId> install(BackupReader backup, DataFolder folder, String name) throws IOException {
        var disk = new FileDisk(folder.log());
        var lineage = new Lineage();
        if (MetadataFormats.parse(backup.header().metadata()) instanceof ReplicaMetadata metadata) {
            metadata.forNewLog().save(disk);
        }
        try (Log log = Log.open(disk, lineage, LogLimits.of(Long.MAX_VALUE, Long.MAX_VALUE));
                RocksStore store = RocksStore.open(folder.store(), lineage);
                SnapshotInstaller installer = stageWithin(backup.header().scope(), store)) {
            installer.begin(backup.header().map());
            while (backup.nextChunk() instanceof byte[] chunk) {
                installer.add(chunk);
            }
            List<FileId> damaged = backup.readFiles(
                    folder.openFiles(), !name.equals(backup.header().replica()));
            log.saveLineage();
            installer.install(backup.header().map());
            log.raise(backup.header().map());
            restoreParcels(backup, folder, name, lineage, log.limits());
            SignedMapFile.restore(new FileDisk(folder.outbox()), backup.header().signedMaps());
            RestoredLevel.leaveIn(disk, backup.header().featureLevel());
            return damaged;
        }
    }

    private static SnapshotInstaller stageWithin(Scope scope, RocksStore store) {
        if (!scope.isAll()) {
            store.restrictTo(scope);
        }
        return store.stageSnapshot();
    }

    private static void restoreParcels(
            BackupReader backup, DataFolder folder, String name, Lineage lineage, LogLimits limits) throws IOException {
        try (Outbox outbox = Outbox.open(new FileDisk(folder.outbox()), lineage, limits.segmentBytes())) {
            List<Parcel> batch = new ArrayList<>();
            long bytes = 0;
            while (backup.nextParcel() instanceof Parcel parcel) {
                batch.add(BackupProofs.toRestore(parcel, name, lineage));
                bytes += Blocks.sizeBytes(parcel.blocks());
                if (bytes >= BATCH_BYTES || batch.size() >= BATCH_PARCELS) {
                    outbox.keep(batch);
                    batch.clear();
                    bytes = 0;
                }
            }
            outbox.keep(batch);
        }
    }
}
