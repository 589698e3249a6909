package tideline.files.host;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.store.api.View;
import tideline.sync.extension.ReplicaFacts;
import tideline.sync.host.Host;
import tideline.sync.host.Lane;
import tideline.sync.host.Loop;
import tideline.sync.host.Signatures;
import tideline.sync.host.Storage;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.model.SyncTuning;

/**
 * What every part of this module is handed.
 *
 * @param log only read, as is the store
 */
public record FileEnvironment(
        FileSettings settings,
        ReplicaSettings replicaSettings,
        ReplicaFacts replica,
        Host host,
        Lineage lineage,
        Log log,
        Supplier<View> store) {

    public FileEnvironment(
            FileSettings settings, ReplicaSettings replicaSettings, ReplicaFacts replica, Host host, Storage storage) {
        this(settings, replicaSettings, replica, host, storage.lineage(), storage.log(), storage.store()::view);
    }

    public String name() {
        return replicaSettings.name();
    }

    public boolean isDepot() {
        return replicaSettings.role() == Role.DEPOT;
    }

    public boolean isCurrent() {
        return replica.state() == ReplicaState.CURRENT;
    }

    public SyncTuning tuning() {
        return replicaSettings.tuning();
    }

    public Loop loop() {
        return host.loop();
    }

    public long nowMillis() {
        return host.loop().nowMillis();
    }

    /** Null without TLS, when nothing is signed. */
    public @Nullable Signatures signatures() {
        return host.signatures().get();
    }

    public CausalContext causalContext(ClockMap map) {
        return new CausalContext(lineage, map);
    }

    /** Runs work on the files' own lane, and tells {@code then} whether the disk allowed it. */
    public void runRetryable(String name, Runnable work, Consumer<Boolean> then) {
        Supplier<Boolean> done = () -> {
            work.run();
            return true;
        };
        replica.offloadRetryable(Lane.FILES, name, done, result -> then.accept(result.isPresent()));
    }
}
