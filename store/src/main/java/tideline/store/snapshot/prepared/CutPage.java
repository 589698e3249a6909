package tideline.store.snapshot.prepared;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.record.page.NumberedHeads;
import tideline.record.page.PageContext;
import tideline.record.page.PageReader;
import tideline.record.page.PageWriter;
import tideline.store.row.KeyRange;
import tideline.store.row.KeyRanges;
import tideline.store.snapshot.install.ShardMerger;

/**
 * A prepared page, packed again with only the rows of some ranges, for a shard that those ranges divide. Nothing is kept on
 * disk, and the result is the same each time, so a transfer can be resumed at any chunk. Thread-safe.
 */
final class CutPage {
    private final Band band;

    /** What it is stored in. Cut, it is sent in as many parts. */
    private final List<PageExtent> extents;

    /** The last range of keys that is wanted of its shard. */
    private final KeyRange lastWanted;

    private final WantedBands wanted;
    private final Function<PageExtent, byte[]> files;

    /** Apart from the lock, since that is held while it is cut. */
    private final AtomicBoolean isClaimed = new AtomicBoolean();

    /** From when it is cut until its last part is taken. */
    private byte @Nullable [] payload;

    private CutPage(
            Band band,
            List<PageExtent> extents,
            KeyRange lastWanted,
            WantedBands wanted,
            Function<PageExtent, byte[]> files) {
        this.band = band;
        this.extents = extents;
        this.lastWanted = lastWanted;
        this.wanted = wanted;
        this.files = files;
    }

    static List<CutPage> allOf(Shard shard, Band band, WantedBands wanted, Function<PageExtent, byte[]> files) {
        KeyRange lastWanted = KeyRanges.within(wanted.ranges(), shard.range()).getLast();
        List<CutPage> pages = new ArrayList<>();
        List<PageExtent> extents = band.extents();
        for (int from = 0, last = 0; last < extents.size(); last++) {
            if (extents.get(last).endsPage()) {
                pages.add(new CutPage(band, extents.subList(from, last + 1), lastWanted, wanted, files));
                from = last + 1;
            }
        }
        return pages;
    }

    List<PageExtent> extents() {
        return extents;
    }

    /** True for the first who offers to {@link #cutAhead}. Never blocks. */
    boolean claim() {
        return !isClaimed.getAndSet(true);
    }

    /** Does nothing if a reader has overtaken the claim. */
    synchronized void cutAhead() {
        if (isClaimed.get() && payload == null) {
            payload = cut();
        }
    }

    synchronized byte[] part(int part) {
        byte[] whole = payload == null ? cut() : payload;
        int parts = extents.size();
        boolean isLast = part == parts - 1;
        payload = isLast ? null : whole;
        isClaimed.set(!isLast);
        long sizeBytes = whole.length;
        return Arrays.copyOfRange(whole, (int) (sizeBytes * part / parts), (int) (sizeBytes * (part + 1) / parts));
    }

    private byte[] cut() {
        ByteWriter stored = new ByteWriter();
        extents.forEach(extent -> stored.raw(files.apply(extent)));
        ByteReader in = new ByteReader(stored.buffer(), 0, stored.size());
        long mapNumber = in.varLong();
        ClockMap map = band.packedAt().map();
        var heads = new NumberedHeads(map);
        var rows = new PageReader(
                in.raw(in.remaining()),
                heads,
                new PageContext(new CausalContext(wanted.lineage(), map), Long.MAX_VALUE));
        var left = new PageWriter(heads, new ByteWriter());
        for (ByteWriter row = new ByteWriter(); rows.hasNext(); row.clear()) {
            int keySize = rows.next(row);
            // The rows are in order of key.
            if (lastWanted.until() instanceof byte[] until
                    && Arrays.compareUnsigned(row.buffer(), 0, keySize, until, 0, until.length) >= 0) {
                break;
            }
            if (wanted.ranges().contains(row.buffer(), 0, keySize)) {
                left.add(row.buffer(), 0, keySize, row.buffer(), keySize, row.size() - keySize);
            }
        }
        return ShardMerger.pagePayload(mapNumber, left.pack());
    }
}
