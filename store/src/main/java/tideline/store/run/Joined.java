package tideline.store.run;

import tideline.clock.ByteWriter;
import tideline.record.merge.Entries;

/**
 * One record's entries, gathered from many runs. They are reduced along the way if they grow large, since a backlog
 * may be nothing but one large record written over and over.
 */
public final class Joined {
    private static final int LEAST_TO_REDUCE_BYTES = 8 << 20;

    private ByteWriter entries = new ByteWriter(256);
    private long reduceAtBytes = LEAST_TO_REDUCE_BYTES;

    /** Valid until the next change. */
    public ByteWriter entries() {
        return entries;
    }

    void add(byte[] bytes, int offset, int length) {
        if (entries.size() >= reduceAtBytes) {
            ByteWriter reduced = new ByteWriter();
            reduceTo(reduced);
            entries = reduced;
            reduceAtBytes = LEAST_TO_REDUCE_BYTES + 2L * reduced.size();
        }
        entries.raw(bytes, offset, length);
    }

    void reduceTo(ByteWriter out) {
        Entries.reduce(entries.buffer(), 0, entries.size(), out);
    }

    void clear() {
        entries.clear();
        reduceAtBytes = LEAST_TO_REDUCE_BYTES;
    }
}
