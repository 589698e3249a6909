package tideline.record.entry;

import tideline.base.bytes.ByteWriter;

/** A record's entries less their garbage, given a few at a time, since there may be more than fit in memory. */
public interface Reduction {
    /** Appends the next entries, until they come to some bytes or end. False if there were none. */
    boolean appendSome(int wantedBytes, ByteWriter out);

    default void appendAll(ByteWriter out) {
        boolean hasMore = true;
        while (hasMore) {
            hasMore = appendSome(Integer.MAX_VALUE, out);
        }
    }
}
