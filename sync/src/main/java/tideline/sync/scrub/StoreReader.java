package tideline.sync.scrub;

import java.util.Optional;
import java.util.function.Function;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.sync.host.Environment;

/** Reads the store in the background, from any thread, and notes the damage that it meets. */
record StoreReader(Environment env) {
    /** Empty if the store is damaged. */
    <T> Optional<T> read(Function<View, T> reading) {
        try (View view = env.store().view()) {
            return Optional.of(reading.apply(view));
        } catch (StoreDamagedException found) {
            env.storeHealth().note(found);
            return Optional.empty();
        }
    }
}
