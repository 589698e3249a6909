package tideline.log;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;

/**
 * What a segment opens with. It also closes the segment before it, so the heads alone rebuild the index.
 *
 * @param checkpoint the newest map when the segment began
 * @param installed the map of the snapshot whose install began it, or else empty
 * @param sparse the writes that sparse blocks have covered before it. Only a scoped train's log has any, or saves the field.
 */
record SegmentHead(
        long start, ClockMap checkpoint, ClockMap installed, ClockMap sparse, ArrivalTimes previousArrivals) {
    static final SegmentHead FIRST =
            new SegmentHead(0, ClockMap.EMPTY, ClockMap.EMPTY, ClockMap.EMPTY, new ArrivalTimes(0, 0));

    byte[] toBytes() {
        ByteWriter out = new ByteWriter().varLong(start);
        out.signedLong(previousArrivals.firstMillis()).signedLong(previousArrivals.lastMillis());
        checkpoint.writeTo(out);
        installed.writeTo(out);
        if (!sparse.isEmpty()) {
            sparse.writeTo(out);
        }
        return out.toBytes();
    }

    static SegmentHead readFrom(ByteReader in, ClockMap similar) {
        long start = in.varLong();
        ArrivalTimes previousArrivals = new ArrivalTimes(in.signedLong(), in.signedLong());
        ClockMap checkpoint = ClockMap.readFrom(in, similar);
        ClockMap installed = ClockMap.readFrom(in);
        ClockMap sparse = in.remaining() == 0 ? ClockMap.EMPTY : ClockMap.readFrom(in, checkpoint);
        return new SegmentHead(start, checkpoint, installed, sparse, previousArrivals);
    }
}
