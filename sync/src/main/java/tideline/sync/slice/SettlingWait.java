package tideline.sync.slice;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.host.Environment;
import tideline.sync.wire.ParcelMessage.Unsettled;

/**
 * One stream's wait for a second depot. A slice must not cover an unsettled write: were that lost, the train would have a
 * map that no depot could ever reach. Sent whole, the write is one more copy instead, but it costs the link and the train
 * twenty times as much. So that is done only when settling has stopped, and never because it is late.
 */
final class SettlingWait {
    /** A linked depot that takes so long over one write can log nothing, as on a full disk. */
    private static final long STOPPED_MILLIS = 15_000;

    private final Environment env;
    private final UnsettledWrites unsettled;
    private final BooleanSupplier hasSecondDepot;
    private @Nullable LackedWrites awaited;
    private long sinceMillis;

    SettlingWait(Environment env, UnsettledWrites unsettled, BooleanSupplier hasSecondDepot) {
        this.env = env;
        this.unsettled = unsettled;
        this.hasSecondDepot = hasSecondDepot;
    }

    /** From any thread. */
    boolean isSettled(LackedWrites writes) {
        Unsettled among = unsettled.among(List.of(writes.block()));
        return !among.isAll() && !among.writes().overlaps(writes.ranges());
    }

    /** For a stream that can go no further than these. On the loop. */
    boolean isInVain(LackedWrites next) {
        if (awaited == null || isSettled(awaited)) {
            awaited = next;
            sinceMillis = env.nowMillis();
        }
        return env.nowMillis() - sinceMillis >= STOPPED_MILLIS || !hasSecondDepot.getAsBoolean();
    }
}
