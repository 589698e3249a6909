package tideline.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.log.LogLimits;
import tideline.record.range.Scope;
import tideline.server.api.call.Holdings;
import tideline.server.disk.Quarantine;
import tideline.server.disk.SavedScope;
import tideline.store.RocksStore;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Storage;
import tideline.sync.model.Role;

/**
 * Takes a data folder to the scope of its flags, in two steps. The outbox stays as it is through both.
 *
 * <ol>
 *   <li>At the start, the store drops the ranges that are no longer wanted. That needs no link.
 *   <li>If more is wanted, the train runs with what is left until it has caught up with a depot. It then starts again with
 *       an empty log and store, and is refilled as it would be after damage.
 * </ol>
 *
 * Thread-safe.
 */
final class ScopeChange {
    private static final Logger LOG = LoggerFactory.getLogger(ScopeChange.class);

    /** Asks the {@link Supervisor} for the second step. */
    static final class Due extends RuntimeException {
        private static final long serialVersionUID = 1;

        Due() {
            super("a depot can supply the new scope", null, false, false);
        }
    }

    private final Path folder;
    private final Scope wanted;
    private volatile SavedScope saved;

    private ScopeChange(Path folder, Scope wanted, SavedScope saved) {
        this.folder = folder;
        this.wanted = wanted;
        this.saved = saved;
    }

    /** The first step. Nothing of the log may have been applied yet. */
    static ScopeChange narrow(Config config, DataFolder folder, Storage storage, RocksStore store)
            throws StartupException {
        SavedScope before = SavedScope.load(config.data());
        Scope wanted = config.scope();
        boolean hasRows = !store.applied().isEmpty();
        Scope kept = hasRows ? wanted.intersect(store.scope()) : wanted;
        // The store may have been lost, or put back from a copy. Without the file, the store must speak for both.
        SavedScope ofLog = Objects.requireNonNullElse(before, SavedScope.UNREADABLE);
        if (storage.log().hasHadSparseBlocks() && !(hasRows && ofLog.equals(SavedScope.UNREADABLE))) {
            kept = kept.intersect(ofLog.logged());
        }
        requireAllowed(config, kept);
        Scope shown = before == null || storage.outbox().shown().isEmpty() ? kept : kept.intersect(before.shown());
        var now = new SavedScope(kept, shown, false);
        if (before == null ? !kept.isAll() : !now.equals(before)) {
            now.save(config.data());
        }
        if (!kept.equals(store.scope())) {
            LOG.info("the store now keeps only [{}]", kept);
            FileTrees.delete(folder.indexes());
            new FileDisk(config.data()).syncFolder();
            store.restrictTo(kept);
        }
        return new ScopeChange(config.data(), wanted, now);
    }

    /** The second step, if it has been {@linkplain #retire asked for}. It may be cut short at any point, and run again. */
    static void replaceRetired(Config config, DataFolder folder) throws IOException {
        Path retired = folder.log().resolveSibling("log.retired");
        if (SavedScope.load(config.data()) instanceof SavedScope saved && saved.isRetired()) {
            // First, since the new log needs room for the lineage, of which the store has a copy.
            FileTrees.delete(folder.store());
            FileTrees.delete(folder.indexes());
            if (Files.notExists(retired)) {
                Files.move(folder.log(), retired, StandardCopyOption.ATOMIC_MOVE);
            }
            var log = new FileDisk(folder.log());
            if (!Log.exists(log)) {
                Quarantine.bequeath(retired, folder.log());
                // Or an earlier log in salvage/ would be taken for its predecessor.
                Log.open(log, new Lineage(), LogLimits.of(Long.MAX_VALUE, Long.MAX_VALUE))
                        .close();
            }
            Files.deleteIfExists(folder.runs());
            new FileDisk(folder.store()).syncFolder();
            new SavedScope(saved.logged(), saved.shown(), false).save(config.data());
        }
        FileTrees.delete(retired);
    }

    boolean needsNewStore() {
        return !saved.logged().equals(wanted);
    }

    /** Asks the next start for the second step. False if the disk has no room to. */
    synchronized boolean retire() {
        var retired = new SavedScope(saved.logged(), saved.logged(), true);
        if (DiskRoom.suffices(() -> retired.save(folder))) {
            saved = retired;
        }
        return saved.isRetired();
    }

    /** Until a new store is refilled, it must not replace the values of ranges that no client has yet been able to read. */
    Holdings status(boolean isRestoring) {
        return new Holdings(isRestoring ? saved.shown() : saved.logged(), saved.logged(), wanted, isRestoring);
    }

    /** For a replica that is not restoring. False if the disk has no room to record that. */
    synchronized boolean noteRestored() {
        var restored = new SavedScope(saved.logged(), saved.logged(), saved.isRetired());
        if (!restored.equals(saved) && DiskRoom.suffices(() -> restored.save(folder))) {
            saved = restored;
        }
        return restored.equals(saved);
    }

    private static void requireAllowed(Config config, Scope kept) throws StartupException {
        if (kept.isAll()) {
            return;
        }
        if (config.replica().role() == Role.DEPOT) {
            throw new StartupException(("the data folder holds only the scope [%s], and a depot needs every record."
                            + " Run it as a train without --scope until it is current, or use an empty folder")
                    .formatted(kept));
        }
        if (config.replica().hasNeighbours()) {
            throw new StartupException(
                    ("the data folder holds only the scope [%s], and neighbours serve each other every"
                                    + " record. Run it without --neighbour until it is current")
                            .formatted(kept));
        }
    }
}
