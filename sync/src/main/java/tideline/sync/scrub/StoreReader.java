package tideline.sync.scrub;

import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.store.api.Store;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;

/**
 * Reads the store in the background, from any thread. Damage that a client's read meets stops the replica at once, to
 * have the store replaced. Damage that is met here is only noted, since nobody is waiting for those bytes.
 */
final class StoreReader {
    private final Store store;
    private volatile @Nullable StoreDamagedException damage;

    StoreReader(Store store) {
        this.store = store;
    }

    /** Empty if the store is damaged. */
    <T> Optional<T> read(Function<View, T> reading) {
        try (View view = store.view()) {
            return Optional.of(reading.apply(view));
        } catch (StoreDamagedException found) {
            damage = found;
            return Optional.empty();
        }
    }

    @Nullable
    StoreDamagedException damage() {
        return damage;
    }
}
