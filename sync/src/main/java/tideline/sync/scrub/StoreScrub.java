package tideline.sync.scrub;

import org.jspecify.annotations.Nullable;
import tideline.record.Key;
import tideline.store.api.RecordCursor;
import tideline.store.api.Store;
import tideline.store.api.View;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/** Reads the store in order of key, over and over, which has it verify the checksum of every block. */
final class StoreScrub {
    /** @param last null at the end of the store */
    record Step(@Nullable Key last, long sizeBytes) {}

    private final Environment env;
    private final StoreReader store;
    private final ScrubThrottle throttle;
    private @Nullable Key after;
    private long completedMillis;
    private long checkedBytes;

    StoreScrub(Environment env, StoreReader store, ScrubThrottle throttle, ScrubProgress saved) {
        this.env = env;
        this.store = store;
        this.throttle = throttle;
        after = saved.scrubbed();
        completedMillis = saved.completedMillis();
        throttle.restFor(throttle.pauseBytes());
    }

    void advance() {
        if (throttle.isDue()) {
            Key from = after;
            int maxBytes = env.tuning().readBytes();
            throttle.step(
                    Lane.BULK,
                    () -> store.read(Store::flushedView, view -> readStep(view, from, maxBytes)),
                    step -> step.map(this::onRead).orElse(throttle.pauseBytes()));
        }
    }

    @Nullable
    Key position() {
        return after;
    }

    /** The wall time at which a pass last ended, or 0. */
    long completedMillis() {
        return completedMillis;
    }

    long checkedBytes() {
        return checkedBytes;
    }

    private long onRead(Step step) {
        after = step.last();
        checkedBytes += step.sizeBytes();
        if (after != null) {
            return step.sizeBytes();
        }
        completedMillis = env.loop().wallMillis();
        return step.sizeBytes() + throttle.pauseBytes();
    }

    static Step readStep(View view, @Nullable Key after, int maxBytes) {
        long sizeBytes = 0;
        try (RecordCursor cursor = view.all(after)) {
            while (cursor.next()) {
                sizeBytes += Math.max(HashedRange.LEAST_BYTES, cursor.stored().readThrough());
                if (sizeBytes >= maxBytes) {
                    return new Step(cursor.key(), sizeBytes);
                }
            }
        }
        return new Step(null, sizeBytes);
    }
}
