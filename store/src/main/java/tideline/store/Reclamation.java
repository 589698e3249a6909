package tideline.store;

import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;

/**
 * How far a store's removals have been reclaimed.
 *
 * @param map any removal that one of these writes made may be gone
 * @param isSwept whether they all are, so that a restart need not look
 */
record Reclamation(ClockMap map, boolean isSwept) {
    static final Reclamation NONE = new Reclamation(ClockMap.EMPTY, true);

    static Reclamation readFrom(ByteReader in) {
        return new Reclamation(ClockMap.readFrom(in), in.bool());
    }

    void writeTo(ByteWriter out) {
        map.writeTo(out);
        out.bool(isSwept);
    }

    Reclamation raisedTo(ClockMap more, Lineage lineage) {
        ClockMap raised = map.join(more, lineage);
        return raised.equals(map) ? this : new Reclamation(raised, false);
    }

    Reclamation sweptUpTo(ClockMap swept) {
        return new Reclamation(map, isSwept || swept.equals(map));
    }
}
