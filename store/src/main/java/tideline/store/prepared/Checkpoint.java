package tideline.store.prepared;

import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.ClockMap;

/**
 * What the store had applied at one moment. Each holds all the writes of those before it.
 *
 * @param number rises by one from each to the next
 * @param appliedBytes of all the rows that were applied since the first checkpoint, replaced or not
 */
record Checkpoint(long number, ClockMap map, long appliedBytes, long wallMillis) {
    static Checkpoint readFrom(ByteReader in, ClockMap previous) {
        return new Checkpoint(in.varLong(), ClockMap.readChanges(previous, in), in.varLong(), in.signedLong());
    }

    void writeTo(ByteWriter out, ClockMap previous) {
        map.writeChanges(previous, out.varLong(number));
        out.varLong(appliedBytes).signedLong(wallMillis);
    }
}
