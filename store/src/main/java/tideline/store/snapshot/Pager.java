package tideline.store.snapshot;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteWriter;
import tideline.clock.Horizon;
import tideline.record.merge.Entries;
import tideline.record.merge.Heads;
import tideline.record.merge.PageWriter;
import tideline.store.run.Cursor;
import tideline.store.snapshot.Chunk.Kind;

/**
 * Trims rows to what a receiver lacks, and packs them into pages. A row that outgrows a page goes on in the next. For
 * one thread, which keeps it from one range of keys to the next.
 */
final class Pager {
    /** @param completeBefore the key that the next page starts at or after, if there is a next page */
    record Packed(Kind kind, byte[] payload, byte @Nullable [] completeBefore) {
        Packed(Kind kind, byte[] payload) {
            this(kind, payload, null);
        }
    }

    private final Horizon base;
    private final Heads heads;
    private final int pageBytes;
    private final ByteWriter trimmed = new ByteWriter();
    private final ByteWriter lacking = new ByteWriter();
    private final ByteWriter text = new ByteWriter();

    Pager(Horizon base, Heads heads, int pageBytes) {
        this.base = base;
        this.heads = heads;
        this.pageBytes = pageBytes;
    }

    /** At least one page, if only an empty one, so that a sparse snapshot still shows progress. */
    List<Packed> pack(Cursor rows, BooleanSupplier isWanted, byte @Nullable [] until) {
        List<Packed> packed = new ArrayList<>();
        PageWriter page = new PageWriter(heads, text);
        Kind kind = Kind.ROWS;
        while (rows.next() && isWanted.getAsBoolean()) {
            findLacking(rows);
            for (int from = 0; from < lacking.size(); ) {
                if (page.sizeBytes() >= pageBytes) {
                    byte[] key = Arrays.copyOfRange(rows.bytes(), rows.keyFrom(), rows.stateFrom());
                    packed.add(new Packed(kind, page.pack(), key));
                    page = new PageWriter(heads, text);
                    kind = from == 0 ? Kind.ROWS : Kind.MORE_OF_A_ROW;
                }
                int size = Entries.firstEntries(lacking.buffer(), from, lacking.size() - from, pageBytes);
                page.add(rows.bytes(), rows.keyFrom(), rows.keySize(), lacking.buffer(), from, size);
                from += size;
            }
        }
        packed.add(new Packed(kind, page.pack(), until));
        return packed;
    }

    /** Trims first, since what is left of most rows then needs no reducing. */
    private void findLacking(Cursor row) {
        trimmed.clear();
        Entries.appendLacking(row.bytes(), row.stateFrom(), row.stateSize(), base, trimmed);
        lacking.clear();
        Entries.reduce(trimmed.buffer(), 0, trimmed.size(), lacking);
    }
}
