package tideline.store.snapshot.prepared;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;

/**
 * What the store had applied at one moment. Each holds all the writes of those before it.
 *
 * @param number rises by one from each to the next
 * @param appliedBytes of all the rows that were applied since the first checkpoint, replaced or not
 */
record BandCheckpoint(long number, ClockMap map, long appliedBytes, long wallMillis) {
    static BandCheckpoint readFrom(ByteReader in, ClockMap previous) {
        return new BandCheckpoint(in.varLong(), ClockMap.readChanges(previous, in), in.varLong(), in.signedLong());
    }

    void writeTo(ByteWriter out, ClockMap previous) {
        map.writeChanges(previous, out.varLong(number));
        out.varLong(appliedBytes).signedLong(wallMillis);
    }
}
