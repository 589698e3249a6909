package tideline.store.memtable;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;

/**
 * How far a store's tombstones have been reclaimed.
 *
 * @param map any tombstone that one of these writes made may be gone
 * @param isSwept whether they all are, so that a restart need not look
 */
public record ReclaimProgress(ClockMap map, boolean isSwept) {
    static final ReclaimProgress NONE = new ReclaimProgress(ClockMap.EMPTY, true);

    static ReclaimProgress readFrom(ByteReader in) {
        return new ReclaimProgress(ClockMap.readFrom(in), in.bool());
    }

    void writeTo(ByteWriter out) {
        map.writeTo(out);
        out.bool(isSwept);
    }

    public ReclaimProgress raisedTo(ClockMap more, Lineage lineage) {
        ClockMap raised = map.join(more, lineage);
        return raised.equals(map) ? this : new ReclaimProgress(raised, false);
    }

    public ReclaimProgress sweptUpTo(ClockMap swept) {
        return new ReclaimProgress(map, isSwept || swept.equals(map));
    }
}
