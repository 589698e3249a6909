package tideline.store.row;

import java.util.Arrays;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.BloomFilter;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.RawWords;
import tideline.record.merge.PackedEntries;

/** Items that come in order of key, on their way to becoming a {@link PackedRun}. */
final class PackedRunWriter {
    /** A read goes through half a page in each run that has its key. */
    static final int PAGE_BYTES = Thresholds.of(4 << 10, 100);

    /** One read in fifty searches a run for nothing. */
    private static final int FILTER_BITS_A_KEY = 10;

    private static final int MOST_HEADER_BYTES = 9;

    private final ByteWriter out;
    private final BloomFilter filter;
    private final int keys;
    private final ByteWriter firstKeys = new ByteWriter();
    private final byte[] key = new byte[RowKeys.MAX_BYTES + 2 * RawWords.SLACK];
    private int[] keyStarts = new int[16];
    private int[] starts = new int[16];
    private int pages;

    /** The next item that would start at or after this starts a page. */
    private int pageUntil;

    private int idFrom;
    private int keySize;

    /** Of the key, with the item before. */
    private int shared;

    /** @param out an empty buffer to work in */
    PackedRunWriter(int keys, ByteWriter out) {
        this.keys = keys;
        this.out = out;
        this.filter = new BloomFilter(keys, FILTER_BITS_A_KEY);
    }

    /** @param prefix of its rows' keys */
    void startCollection(byte[] prefix) {
        System.arraycopy(prefix, 0, key, 0, prefix.length);
        idFrom = prefix.length;
        keySize = idFrom;
        pageUntil = 0;
    }

    /** @param ids has slack */
    void startKey(byte[] ids, int from, int length) {
        int most = Math.min(length, keySize - idFrom);
        int same = 0;
        long differences = 0;
        for (; same < most && differences == 0; same += Long.BYTES) {
            differences = RawWords.get(ids, from + same) ^ RawWords.get(key, idFrom + same);
        }
        same -= differences == 0 ? 0 : Long.BYTES - Long.numberOfLeadingZeros(differences) / Byte.SIZE;
        shared = idFrom + Math.min(same, most);
        keySize = RawWords.copy(ids, from, length, key, idFrom);
        filter.add(BloomFilter.hash(key, 0, keySize));
    }

    /** Adds a packed write to the key. */
    void add(byte[] write, int from, int length) {
        if (out.size() >= pageUntil) {
            startPage();
        }
        int rest = keySize - shared;
        byte[] to = out.withRoomFor(MOST_HEADER_BYTES + rest + length);
        int at = RawWords.putVarLong(to, out.size(), shared);
        at = RawWords.putVarLong(to, at, rest);
        at = RawWords.putVarLong(to, at, length);
        at = RawWords.copy(key, shared, rest, to, at);
        System.arraycopy(write, from, to, at, length);
        out.growTo(at + length);
        shared = keySize;
    }

    PackedRun toRun(PackedEntries entries, long inputBytes, long heaviestKeyBytes) {
        keyStarts[pages] = firstKeys.size();
        starts[pages] = out.size();
        return new PackedRun(
                new PackedRun.OnHeap(Arrays.copyOf(out.withRoomFor(0), out.size() + RawWords.SLACK)),
                new PageIndex(
                        firstKeys.toBytes(), Arrays.copyOf(keyStarts, pages + 1), Arrays.copyOf(starts, pages + 1)),
                entries,
                filter,
                new PackedRun.Totals(keys, inputBytes, heaviestKeyBytes));
    }

    private void startPage() {
        if (pages + 1 == starts.length) {
            starts = Arrays.copyOf(starts, 2 * starts.length);
            keyStarts = Arrays.copyOf(keyStarts, starts.length);
        }
        keyStarts[pages] = firstKeys.size();
        starts[pages++] = out.size();
        firstKeys.raw(key, 0, keySize);
        pageUntil = out.size() + PAGE_BYTES;
        shared = keySize;
    }
}
