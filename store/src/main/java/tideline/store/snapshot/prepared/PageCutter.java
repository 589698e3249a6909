package tideline.store.snapshot.prepared;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.page.NumberedHeads;
import tideline.record.page.PageContext;
import tideline.record.page.PageReader;
import tideline.record.page.PageWriter;
import tideline.record.range.RangeSet;
import tideline.store.snapshot.install.ShardMerger;

/**
 * Packs a prepared page again with only the rows of some ranges, for a shard that those ranges divide. Nothing is kept on
 * disk, and the result is the same each time, so a transfer can be resumed at any chunk. Thread-safe.
 */
final class PageCutter {
    /** @param extents what it is stored in. Cut, it is sent in as many parts */
    record Page(BandCheckpoint packedAt, List<PageExtent> extents) {}

    private final RangeSet ranges;
    private final Lineage lineage;
    private final Function<PageExtent, byte[]> files;

    private List<PageExtent> lastExtents = List.of();
    private byte[] lastPayload = {};

    PageCutter(RangeSet ranges, Lineage lineage, Function<PageExtent, byte[]> files) {
        this.ranges = ranges;
        this.lineage = lineage;
        this.files = files;
    }

    static List<Page> pagesOf(Band band) {
        List<Page> pages = new ArrayList<>();
        List<PageExtent> extents = band.extents();
        for (int from = 0, last = 0; last < extents.size(); last++) {
            if (extents.get(last).endsPage()) {
                pages.add(new Page(band.packedAt(), extents.subList(from, last + 1)));
                from = last + 1;
            }
        }
        return pages;
    }

    synchronized byte[] partOf(Page page, int part) {
        if (!page.extents().equals(lastExtents)) {
            lastPayload = cut(page);
            lastExtents = page.extents();
        }
        int parts = page.extents().size();
        long sizeBytes = lastPayload.length;
        return Arrays.copyOfRange(
                lastPayload, (int) (sizeBytes * part / parts), (int) (sizeBytes * (part + 1) / parts));
    }

    private byte[] cut(Page page) {
        ByteWriter stored = new ByteWriter();
        page.extents().forEach(extent -> stored.raw(files.apply(extent)));
        ByteReader in = new ByteReader(stored.buffer(), 0, stored.size());
        long mapNumber = in.varLong();
        ClockMap map = page.packedAt().map();
        var heads = new NumberedHeads(map);
        var rows = new PageReader(
                in.raw(in.remaining()), heads, new PageContext(new CausalContext(lineage, map), Long.MAX_VALUE));
        var left = new PageWriter(heads, new ByteWriter());
        for (ByteWriter row = new ByteWriter(); rows.hasNext(); row.clear()) {
            int keySize = rows.next(row);
            if (ranges.contains(row.buffer(), 0, keySize)) {
                left.add(row.buffer(), 0, keySize, row.buffer(), keySize, row.size() - keySize);
            }
        }
        return ShardMerger.pagePayload(mapNumber, left.pack());
    }
}
