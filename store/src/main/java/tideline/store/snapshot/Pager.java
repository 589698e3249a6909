package tideline.store.snapshot;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.Horizon;
import tideline.record.merge.Entries;
import tideline.record.merge.PageWriter;
import tideline.store.run.Cursor;
import tideline.store.snapshot.Chunk.Kind;

/** Trims rows to what a receiver lacks, and packs them into pages. A row that outgrows a page goes on in the next. */
final class Pager {
    record Packed(Kind kind, byte[] payload) {}

    private final Horizon base;
    private final ClockMap map;
    private final int pageBytes;
    private final List<Packed> packed = new ArrayList<>();
    private final ByteWriter trimmed = new ByteWriter();
    private final ByteWriter lacking = new ByteWriter();
    private final ByteWriter text = new ByteWriter();
    private PageWriter page;
    private Kind kind = Kind.ROWS;

    Pager(Coverage base, ClockMap map, int pageBytes) {
        this.map = map;
        this.page = new PageWriter(map, text);
        this.base = new Horizon(base);
        this.pageBytes = pageBytes;
    }

    void add(Cursor row) {
        // Trimmed first, since what is left of most rows then needs no reducing.
        trimmed.clear();
        Entries.appendLacking(row.bytes(), row.stateFrom(), row.stateSize(), base, trimmed);
        lacking.clear();
        Entries.reduce(trimmed.buffer(), 0, trimmed.size(), lacking);
        for (int from = 0; from < lacking.size(); ) {
            if (page.sizeBytes() >= pageBytes) {
                packed.add(new Packed(kind, page.pack()));
                page = new PageWriter(map, text);
                kind = from == 0 ? Kind.ROWS : Kind.MORE_OF_A_ROW;
            }
            int size = Entries.firstEntries(lacking.buffer(), from, lacking.size() - from, pageBytes);
            page.add(row.bytes(), row.keyFrom(), row.keySize(), lacking.buffer(), from, size);
            from += size;
        }
    }

    /** At least one page, if only an empty one, so that a sparse snapshot still shows progress. */
    List<Packed> finish() {
        packed.add(new Packed(kind, page.pack()));
        return packed;
    }
}
