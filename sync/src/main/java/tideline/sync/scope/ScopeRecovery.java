package tideline.sync.scope;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.record.range.RangeSet;
import tideline.store.api.Store;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Host;
import tideline.sync.host.SavedScope;
import tideline.sync.host.Scopes;
import tideline.sync.host.Storage;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;

/** Gives the store a scope that the log can back, at a start and before the log is replayed. */
public final class ScopeRecovery {

    private ScopeRecovery() {}

    /** It only stages its change to the root, which is saved before anything more is logged. */
    public static void run(Storage storage, ReplicaSettings settings, Host host) {
        Store store = storage.store();
        SavedScope saved = SavedScope.in(storage.outbox());
        RangeSet flags = settings.scope();
        RangeSet wanted = saved != null
                        && saved.flags().equals(flags)
                        && whyNoScope(settings).isEmpty()
                ? saved.wanted()
                : flags;
        RangeSet backed = backedRanges(storage, saved, Scopes.stored(wanted, Scopes.grant(host)));
        boolean isBlank = isBlank(storage);
        Runnable narrow = () -> {
            LogScope.set(storage.disk(), isBlank ? backed : backed.intersect(completeInLogs(storage)));
            if (!backed.equals(store.scope().kept())) {
                store.rescope(backed, ClockMap.EMPTY);
            }
        };
        if (store.applied().isEmpty()) {
            narrow.run();
        } else {
            // The running replica finishes it once there is room.
            DiskRoom.suffices(narrow);
        }
        RangeSet held = store.scope().held().intersect(saved == null || isBlank ? backed : saved.held());
        new SavedScope(flags, wanted, held, backed).stageIn(storage.outbox());
    }

    private static RangeSet completeInLogs(Storage storage) {
        return LogScope.of(storage.disk()).intersect(LogScope.ofSetAside(storage));
    }

    static Optional<String> whyNoScope(ReplicaSettings settings) {
        return settings.role() == Role.DEPOT
                ? Optional.of("A depot holds every record, so it cannot have a scope.")
                : settings.hasNeighbours()
                        ? Optional.of("A train with neighbours serves them every record, so it cannot have a scope.")
                        : Optional.empty();
    }

    /**
     * Once the log has been refilled. Blocks from before a widening must stay below the cutoff, as they were in the old log.
     *
     * @param stored what the store had before anything was replayed
     */
    public static void cutOffNarrowerBlocks(Storage storage, ClockMap stored) {
        if (!LogScope.ofSetAside(storage).contains(storage.store().scope().held())) {
            storage.log().raise(stored);
        }
    }

    private static RangeSet backedRanges(Storage storage, @Nullable SavedScope saved, RangeSet target) {
        Store store = storage.store();
        if (isBlank(storage)) {
            return target;
        }
        if (!store.applied().isEmpty()) {
            // A crash may have come in the middle of narrowing, or this is a spare store from before that.
            return saved == null || saved.kept().contains(store.scope().kept())
                    ? store.scope().kept()
                    : store.scope().held().intersect(saved.held());
        }
        RangeSet logged = completeInLogs(storage);
        return saved == null ? logged : logged.intersect(saved.held());
    }

    private static boolean isBlank(Storage storage) {
        return storage.store().applied().isEmpty()
                && storage.log().extent().newest().isEmpty()
                && storage.salvage().isEmpty();
    }
}
