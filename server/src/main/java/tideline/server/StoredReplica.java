package tideline.server;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.disk.FileDisk;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.ByteRepair;
import tideline.log.Log;
import tideline.log.LogDamagedException;
import tideline.log.LogLimits;
import tideline.server.disk.Quarantine;
import tideline.store.RocksStore;
import tideline.store.api.StoreDamagedException;
import tideline.store.snapshot.prepared.PreparationPolicy;
import tideline.sync.Replica;
import tideline.sync.host.Host;
import tideline.sync.host.Storage;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;

/**
 * A replica, recovered from the log and the store in its data folder, and not yet started.
 *
 * @param onlyInQuarantine writes of which this disk's only copy is in a store that was set aside
 */
record StoredReplica(Replica replica, Storage storage, RocksStore store, List<ClockMap> onlyInQuarantine)
        implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StoredReplica.class);

    /** Enough to repair the log and then set aside both parts. A disk that needs more spoils what it is given. */
    private static final Duration DEFAULT_RECLAIM_AFTER = Duration.ofHours(24);

    private static final int MOST_MENDINGS = 4;

    /** Repairs or sets aside whatever is damaged, and starts from what is sound. Peers supply the rest. */
    static StoredReplica open(Config config, DataFolder folder, Host host) throws IOException {
        for (int mendings = 0; mendings < MOST_MENDINGS; mendings++) {
            try {
                return openAsItIs(config, folder, host);
            } catch (LogDamagedException damage) {
                mendLog(folder, damage);
            } catch (StoreDamagedException damage) {
                LOG.error("{}; setting the store aside, to be rebuilt", damage.getMessage());
                folder.quarantine().takeStore(folder.store());
            }
        }
        return openAsItIs(config, folder, host);
    }

    /** Nothing may be using the store: its native memory goes with it. */
    @Override
    public void close() {
        try (var closing = new ResourceStack()) {
            closing.add(storage.log());
            closing.add(storage.store());
            // Only so that the next start has nothing to replay.
            closing.add(storage.store()::flush);
        }
    }

    private static StoredReplica openAsItIs(Config config, DataFolder folder, Host host) throws IOException {
        if (Quarantine.isCondemned(folder.store())) {
            throw new StoreDamagedException("a read found the store damaged");
        }
        var lineage = new Lineage(new LineagePages());
        var disk = new FileDisk(folder.log());
        Quarantine quarantine = folder.quarantine();
        quarantine.bequeath(disk);
        try (var opened = new ResourceStack()) {
            Log log = opened.add(
                    Log.open(disk, lineage, LogLimits.of(config.logRetention().toMillis(), config.logMaxBytes())));
            if (log.extent().oldest().isEmpty() && quarantine.onlyInStores().isEmpty()) {
                // The logs have every write, and replaying them may need the room.
                quarantine.makeRoom();
            }
            RocksStore store = opened.add(RocksStore.open(folder.store(), lineage));
            if (!lineage.knows(store.applied())) {
                quarantine.awaitWrites(store.applied());
                throw new StoreDamagedException("the store holds writes whose lineage is lost");
            }
            if (config.replica().role() == Role.DEPOT) {
                store.prepareSnapshots(PreparationPolicy.ofDepot(config.logRetention()));
            }
            var storage = new Storage(disk, lineage, log, store, quarantine.logs());
            var stored = new StoredReplica(
                    Replica.open(settingsFor(config, folder), host, storage),
                    storage,
                    store,
                    quarantine.onlyInStores());
            opened.keepOpen();
            return stored;
        }
    }

    private static ReplicaSettings settingsFor(Config config, DataFolder folder) throws IOException {
        ReplicaSettings given = config.replica();
        return given.reclaimAfterMillis() == ReplicaSettings.NEVER && folder.reclaimsByDefault()
                ? given.withReclaimAfter(DEFAULT_RECLAIM_AFTER.toMillis())
                : given;
    }

    private static void mendLog(DataFolder folder, LogDamagedException damage) throws IOException {
        int repaired = ByteRepair.mend(new FileDisk(folder.log()));
        if (repaired > 0) {
            LOG.warn("{}; repaired {} wrong bytes, but check the disk", damage.getMessage(), repaired);
        } else {
            LOG.error("{}; setting the log aside, to take back what can be read", damage.getMessage());
            // The new log gives the same positions to other writes.
            Files.deleteIfExists(folder.runs());
            folder.quarantine().takeLog(folder.log());
        }
    }
}
