package tideline.store.snapshot.prepared;

import java.util.List;
import java.util.function.LongFunction;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;

/**
 * The pages that hold those of a shard's entries whose writes arrived between two checkpoints.
 *
 * @param packedAt the pages number their clocks by this checkpoint's map, and hold nothing that was replaced by then
 *     within the rows that they were made from
 * @param rowBytes what the pages held before they were packed
 */
record Band(
        BandCheckpoint after,
        BandCheckpoint through,
        BandCheckpoint packedAt,
        long rowBytes,
        List<PageExtent> extents) {
    static Band readFrom(ByteReader in, LongFunction<BandCheckpoint> checkpoints) {
        return new Band(
                checkpoints.apply(in.varLong()),
                checkpoints.apply(in.varLong()),
                checkpoints.apply(in.varLong()),
                in.varLong(),
                in.list(PageExtent::readFrom));
    }

    void writeTo(ByteWriter out) {
        out.varLong(after.number()).varLong(through.number()).varLong(packedAt.number());
        out.varLong(rowBytes).list(extents, PageExtent::writeTo);
    }
}
