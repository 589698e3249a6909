package tideline.log.outbox;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;

/** The journal's own value in the root. It shows whether a segment, or the end of one, has been lost in both copies. */
final class Catalog {
    static final String KEY = "journal";

    /**
     * @param sealedEnd its length, or 0 if it is still open
     * @param releasedBefore the parcels before this offset no longer count
     * @param discarded nor do those at these offsets
     */
    record Entry(long sealedEnd, long releasedBefore, List<Integer> discarded) {
        static final Entry UNLISTED = new Entry(0, 0, List.of());

        boolean counts(int offset) {
            return offset >= releasedBefore && !discarded.contains(offset);
        }
    }

    private Catalog() {}

    /** By the segments' numbers. */
    static SortedMap<Long, Entry> in(Root root) {
        SortedMap<Long, Entry> segments = new TreeMap<>();
        if (root.get(KEY) instanceof byte[] bytes) {
            for (var in = new ByteReader(bytes); in.remaining() > 0; ) {
                segments.put(
                        in.varLong(), new Entry(in.varLong(), in.varLong(), in.list(from -> (int) from.varLong())));
            }
        }
        return segments;
    }

    static void save(SortedMap<Long, Entry> segments, Root root) {
        var out = new ByteWriter();
        segments.forEach((number, entry) -> out.varLong(number)
                .varLong(entry.sealedEnd)
                .varLong(entry.releasedBefore)
                .list(entry.discarded, (offset, to) -> to.varLong(offset)));
        root.put(KEY, out.toBytes());
    }
}
