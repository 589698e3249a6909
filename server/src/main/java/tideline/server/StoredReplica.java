package tideline.server;

import java.io.IOException;
import tideline.clock.Lineage;
import tideline.log.FileDisk;
import tideline.log.Log;
import tideline.log.LogLimits;
import tideline.store.RocksStore;
import tideline.store.Store;
import tideline.sync.Replica;
import tideline.sync.Storage;
import tideline.sync.host.Host;

/** A replica, recovered from the log and the store in its data folder, and not yet started. */
record StoredReplica(Replica replica, Storage storage) implements AutoCloseable {
    static StoredReplica open(Config config, DataFolder folder, Host host) throws IOException {
        var lineage = new Lineage();
        var disk = new FileDisk(folder.log());
        try (var opened = new Closer()) {
            Log log = opened.add(
                    Log.open(disk, lineage, LogLimits.of(config.logRetention().toMillis(), config.logMaxBytes())));
            Store store = opened.add(RocksStore.open(folder.store(), lineage));
            var storage = new Storage(disk, lineage, log, store);
            var stored = new StoredReplica(Replica.open(config.replica(), host, storage), storage);
            opened.keepOpen();
            return stored;
        }
    }

    /** Nothing may be using the store: its native memory goes with it. */
    @Override
    public void close() {
        try (var closing = new Closer()) {
            closing.add(storage.log());
            // Only so that the next start has nothing to replay.
            closing.add(storage.store()).flush();
        }
    }
}
