package tideline.server;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.disk.Disk;
import tideline.base.disk.FileDisk;
import tideline.base.disk.ReadRefusedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.LineageCopy;
import tideline.log.Log;
import tideline.log.LogDamagedException;
import tideline.log.LogInspection;
import tideline.log.LogLimits;
import tideline.log.outbox.Outbox;
import tideline.server.disk.CopyDetector;
import tideline.server.disk.Quarantine;
import tideline.store.RocksStore;
import tideline.store.StoreInspection;
import tideline.store.api.StoreDamagedException;
import tideline.store.rocks.SuspectTables;
import tideline.store.snapshot.prepared.PreparationPolicy;
import tideline.sync.Replica;
import tideline.sync.commit.IdempotencyRecordFile;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Host;
import tideline.sync.host.Storage;
import tideline.sync.metadata.MetadataFile;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;

/** A replica, recovered from the log and the store in its data folder, and not yet started. */
record StoredReplica(Replica replica, Storage storage, RocksStore store, LineageCopy lineageCopy, ScopeChange scope)
        implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StoredReplica.class);

    private static final Duration DEFAULT_RECLAIM_AFTER = Duration.ofHours(24);

    /** Repairs or sets aside whatever is damaged, and starts from what is sound. Peers supply the rest. */
    static StoredReplica open(Config config, DataFolder folder, Host host) throws IOException, StartupException {
        ScopeChange.replaceRetired(config, folder);
        var copies = new CopyDetector(folder.log());
        if (copies.wasCopied()) {
            doubt(new FileDisk(folder.log()));
        }
        StoredReplica stored = openRepairing(config, folder, host);
        copies.renew();
        stored.raiseFormat(folder);
        return stored;
    }

    /** Makes a log that was copied into place start as restoring. */
    private static void doubt(Disk log) {
        LOG.warn("this folder was copied into place and may be old, so it must catch up before it answers");
        DiskRoom.suffices(() -> IdempotencyRecordFile.setAside(log));
        if (MetadataFile.load(log) instanceof ReplicaMetadata metadata
                && !DiskRoom.suffices(() -> metadata.forNewLog().save(log))) {
            // It holds no writes, and a replica that lacks it is restoring too.
            log.delete(ReplicaMetadata.FILE);
            log.syncFolder();
        }
    }

    private static StoredReplica openRepairing(Config config, DataFolder folder, Host host)
            throws IOException, StartupException {
        var repairer = new DamageAtStart(folder);
        while (repairer.mayGoOn()) {
            try {
                return openAsItIs(config, folder, host);
            } catch (LogDamagedException damage) {
                repairer.repairLog(damage);
            } catch (ReadRefusedException refusal) {
                repairer.onRefusal(refusal);
            } catch (StoreDamagedException damage) {
                repairer.repairStore(damage);
            }
        }
        return openAsItIs(config, folder, host);
    }

    /** Returns whether the folder has today's format. It waits for the migrations, which a full disk holds up. */
    boolean raiseFormat(DataFolder folder) {
        return storage.outbox().root().exists() && folder.raiseFormat();
    }

    /** Nothing may be using the store: its native memory goes with it. */
    @Override
    public void close() {
        try (var closing = new ResourceStack()) {

            closing.add(storage.outbox());
            closing.add(storage.log());
            closing.add(lineageCopy);
            closing.add(storage.store());
            // Only so that the next start has nothing to replay.
            closing.add(storage.store()::flush);
        }
    }

    private static StoredReplica openAsItIs(Config config, DataFolder folder, Host host)
            throws IOException, StartupException {
        if (Quarantine.isCondemned(folder.store())) {
            throw new StoreDamagedException("the store has been found damaged");
        }
        var lineage = new Lineage(new LineagePages());
        var disk = new FileDisk(folder.log());
        Quarantine quarantine = folder.quarantine();
        boolean isLogNew = !Log.exists(disk);
        quarantine.bequeath(folder.log());
        try (var opened = new ResourceStack()) {
            Log log = opened.add(
                    Log.open(disk, lineage, LogLimits.of(config.logRetention().toMillis(), config.logMaxBytes())));
            if (log.wasRestored()) {
                LOG.warn("the end of the log is restored from its copy; unless the power was cut, check the disk");
            }
            if (quarantine.crowdsTheDisk() && logsHaveEveryWrite(disk, log, quarantine, lineage)) {
                // Replaying them may need the room.
                quarantine.makeRoom();
            }
            var lineageCopy = opened.add(new LineageCopy(new FileDisk(folder.store()), lineage));
            ClockMap cutoff = log.extent().oldest();
            List<Path> doubtful = StoreInspection.requireNoTableLost(
                    folder.store(), stored -> new CausalContext(lineage, stored).covers(cutoff));
            if (isLogNew && !doubtful.isEmpty()) {
                // It says nothing of what the store should hold.
                UnloggedWrites.await(folder, doubtful);
                quarantine.takeTables(doubtful);
            }
            List<StoreDamagedException> damage = new ArrayList<>();
            RocksStore store = opened.add(openStore(folder, lineage, damage::add));
            if (!lineage.knows(store.applied())) {

                throw new StoreDamagedException("the store holds writes whose lineage is lost");
            }
            damage.addAll(SuspectTables.check(folder.store()));
            lineageCopy.save();
            store.beforeEachIngest(lineageCopy::save);
            if (config.replica().role() == Role.DEPOT) {
                store.prepareSnapshots(PreparationPolicy.ofDepot(config.logRetention()));
            }
            Outbox outbox = opened.add(Outbox.open(
                    new FileDisk(folder.outbox()), lineage, log.limits().segmentBytes()));
            var storage = new Storage(
                    disk, lineage, log, outbox, store, quarantine.logs(), FileDisk.optional(folder.rangeIndex()));
            ScopeChange scope = ScopeChange.narrow(config, folder, storage, store);
            var stored = new StoredReplica(
                    Replica.open(settingsFor(config, folder), host, storage), storage, store, lineageCopy, scope);
            Consumer<StoreDamagedException> note = found -> {
                stored.replica().noteDamage(found);
                SuspectTables.note(folder.store(), found.place());
            };
            damage.forEach(note);
            store.onDamage(note);

            opened.keepOpen();
            return stored;
        }
    }

    /** A train in a tunnel is better off with all but one of its tables than with none. */
    private static RocksStore openStore(DataFolder folder, Lineage lineage, Consumer<StoreDamagedException> onDamage) {
        for (boolean isFirstTry = true; ; isFirstTry = false) {
            try {
                return RocksStore.open(folder.store(), lineage);
            } catch (StoreDamagedException damage) {
                if (!isFirstTry || !DamageAtStart.restoreTableEnds(folder)) {
                    onDamage.accept(damage);
                    return RocksStore.openAroundDamage(folder.store(), lineage);
                }
            }
        }
    }

    private static ReplicaSettings settingsFor(Config config, DataFolder folder) {
        ReplicaSettings given = config.replica();
        return given.reclaimAfterMillis() == ReplicaSettings.NEVER && folder.reclaimsByDefault()
                ? given.withReclaimAfter(DEFAULT_RECLAIM_AFTER.toMillis())
                : given;
    }

    /** By reading them, since a fault in the store may not be the only one. */
    private static boolean logsHaveEveryWrite(Disk disk, Log log, Quarantine quarantine, Lineage lineage) {
        return log.extent().oldest().isEmpty()
                && quarantine.onlyInStores(lineage).isEmpty()
                && LogInspection.of(disk, lineage, _ -> {}).problems().isEmpty();
    }
}
