package tideline.sync.snapshot.staging;

import java.util.function.Supplier;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;
import tideline.store.api.Store;
import tideline.sync.host.Environment;

/**
 * The store that a transfer is for.
 *
 * @param disk for the transfer's own files
 * @param writes all that the store holds, or is sure to before the install
 */
public record StagingTarget(Store store, Disk disk, Supplier<ClockMap> writes) {
    /** The store that is in use. */
    public static StagingTarget of(Environment env) {
        return new StagingTarget(env.store(), env.storage().disk(), env::newest);
    }

    public ClockMap held() {
        return writes.get();
    }
}
