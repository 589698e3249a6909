package tideline.store.prepared;

import java.util.List;
import java.util.function.LongFunction;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;

/**
 * The pages that hold those of a shard's entries whose writes arrived between two checkpoints.
 *
 * @param packedAt the pages number their clocks by this checkpoint's map, and hold nothing that was replaced by then
 *     within the rows that they were made from
 * @param rowBytes what the pages held before they were packed
 */
record Band(Checkpoint after, Checkpoint through, Checkpoint packedAt, long rowBytes, List<Extent> extents) {
    static Band readFrom(ByteReader in, LongFunction<Checkpoint> checkpoints) {
        return new Band(
                checkpoints.apply(in.varLong()),
                checkpoints.apply(in.varLong()),
                checkpoints.apply(in.varLong()),
                in.varLong(),
                in.list(Extent::readFrom));
    }

    void writeTo(ByteWriter out) {
        out.varLong(after.number()).varLong(through.number()).varLong(packedAt.number());
        out.varLong(rowBytes).list(extents, Extent::writeTo);
    }
}
