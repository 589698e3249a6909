package tideline.store.prepared;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.Coverage;
import tideline.clock.Lineage;
import tideline.record.block.TextBuffer;
import tideline.record.merge.Heads;
import tideline.record.merge.PageReader;
import tideline.store.run.Cursor;
import tideline.store.run.MergedCursor;
import tideline.store.snapshot.CheckedRows;

/**
 * The other way to keep bands, for measuring: the store is never read again, and neighbouring bands are merged when the
 * checkpoint between them is thinned out. An entry is dropped only once it meets what replaced it. No large rows.
 */
record Ladder(Lineage lineage, PageFiles files, Checkpoints checkpoints, BandWriter.Target target) {
    /** {@code ladder} is this. {@code no-newest} adds no bands between rescans, to see what the delta would have to do. */
    static final String DESIGN = System.getProperty("tideline.preparedDesign", "rescans");

    Catalog merge(Catalog catalog) {
        return new Catalog(
                catalog.through(),
                catalog.highestStamp(),
                catalog.shards().stream().map(this::merge).toList());
    }

    private Shard merge(Shard shard) {
        List<Band> bands = new ArrayList<>();
        List<Checkpoint> all = checkpoints.all();
        for (int i = 1; i < all.size(); i++) {
            Checkpoint after = all.get(i - 1);
            Checkpoint through = all.get(i);
            List<Band> within = shard.bands().stream()
                    .filter(band -> band.after().number() >= after.number()
                            && band.through().number() <= through.number())
                    .toList();
            bands.addAll(within.size() < 2 ? within : merge(within, new BandWriter(after, through, target)));
        }
        return new Shard(
                shard.range(), checkpoints.oldest(), checkpoints.newest().number(), shard.scanNanos(), bands);
    }

    private List<Band> merge(List<Band> bands, BandWriter out) {
        Cursor rows = new MergedCursor(bands.stream().map(this::rowsOf).toList());
        while (rows.next()) {
            out.add(rows, rows.bytes(), rows.stateFrom(), rows.stateSize());
        }
        return out.finish().stream().toList();
    }

    private Cursor rowsOf(Band band) {
        Heads heads = new Heads(band.packedAt().map());
        Coverage claimed = new Coverage(lineage, band.packedAt().map());
        List<PageReader> pages = new ArrayList<>();
        ByteWriter page = new ByteWriter();
        for (Extent extent : band.extents()) {
            try {
                page.raw(files.read(extent));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (extent.endsPage()) {
                ByteReader in = new ByteReader(page.toBytes());
                in.varLong();
                pages.add(new PageReader(in.raw(in.remaining()), heads, claimed, Long.MAX_VALUE, new TextBuffer()));
                page.clear();
            }
        }
        return new CheckedRows(pages.iterator());
    }
}
