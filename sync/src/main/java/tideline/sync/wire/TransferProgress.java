package tideline.sync.wire;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;

/**
 * How far a replica has got with a snapshot transfer, in terms that any source can go on from.
 *
 * @param floor the writes that are staged for every key
 * @param ceiling the writes that are staged for any key. Nothing can be installed until the floor has reached it
 * @param nextKey where the pass that is under way has got to; empty at the first key
 * @param needsTail whether no pass is under way, and only the writes from the floor to the ceiling are missing
 */
public record TransferProgress(ClockMap floor, ClockMap ceiling, byte[] nextKey, boolean needsTail) {
    public static final TransferProgress NONE =
            new TransferProgress(ClockMap.EMPTY, ClockMap.EMPTY, new byte[0], false);

    private static final int MAX_KEY_BYTES = 1024;

    /** @param known a map that the reader has too */
    ByteWriter writeTo(ClockMap known, ByteWriter out) {
        floor.writeChanges(known, out);
        ceiling.writeChanges(known, out);
        return out.sized(nextKey).bool(needsTail);
    }

    static TransferProgress readFrom(ClockMap known, ByteReader in) {
        return new TransferProgress(
                WireFields.readMap(known, in), WireFields.readMap(known, in), readKey(in), in.bool());
    }

    static byte[] readKey(ByteReader in) {
        return in.raw((int) in.upTo(MAX_KEY_BYTES));
    }
}
