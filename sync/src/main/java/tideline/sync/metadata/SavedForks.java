package tideline.sync.metadata;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;

/**
 * How far a reverted replica has come in repairing its forks. The outbox's root has the last word on that. This copy is for a
 * store that outlives the root, because the outbox is lost or the store is restored from a backup.
 *
 * @param reissued for each forked clock, the last tick whose other write has been dealt with
 * @param lacked the last whose other write the store lacks
 * @param unverified the first that must still be compared with a depot
 */
public record SavedForks(ClockMap reissued, ClockMap lacked, ClockMap unverified) {
    public static final SavedForks NONE = new SavedForks(ClockMap.EMPTY, ClockMap.EMPTY, ClockMap.EMPTY);

    static SavedForks readFrom(ByteReader in) {
        return new SavedForks(ClockMap.readFrom(in), ClockMap.readFrom(in), ClockMap.readFrom(in));
    }

    void writeTo(ByteWriter out) {
        reissued.writeTo(out);
        lacked.writeTo(out);
        unverified.writeTo(out);
    }
}
