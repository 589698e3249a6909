package tideline.store.snapshot;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteWriter;
import tideline.clock.Horizon;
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

    private final Heads heads;
    private final int pageBytes;
    private final LackingEntries lacking;
    private final ByteWriter text = new ByteWriter();

    Pager(Horizon base, Heads heads, int pageBytes) {
        this.heads = heads;
        this.pageBytes = pageBytes;
        this.lacking = new LackingEntries(base, pageBytes);
    }

    /** Gives at least one page, if only an empty one, so that a sparse snapshot still shows progress. */
    void pack(Cursor rows, BooleanSupplier isWanted, byte @Nullable [] until, Consumer<Packed> out) {
        PageWriter page = new PageWriter(heads, text);
        Kind kind = Kind.ROWS;
        while (rows.next() && isWanted.getAsBoolean()) {
            lacking.start(rows);
            for (boolean isFirst = true; lacking.next(); isFirst = false) {
                if (!isFirst || page.sizeBytes() >= pageBytes) {
                    out.accept(new Packed(kind, page.pack(), rows.keyBytes()));
                    page = new PageWriter(heads, text);
                    kind = isFirst ? Kind.ROWS : Kind.MORE_OF_A_ROW;
                }
                lacking.addTo(page, rows);
            }
        }
        out.accept(new Packed(kind, page.pack(), until));
    }
}
