package tideline.store.snapshot.write;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.record.page.NumberedHeads;
import tideline.record.page.PageWriter;
import tideline.store.row.RowCursor;
import tideline.store.snapshot.ChunkFrame.Kind;
import tideline.store.snapshot.MissingEntries;

/**
 * Trims rows to what a receiver lacks, and packs them into pages. A row that outgrows a page goes on in the next. For
 * one thread, which keeps it from one range of keys to the next.
 */
final class RowPager {
    /** @param completeBefore the key that the next page starts at or after, if there is a next page */
    record Packed(Kind kind, byte[] payload, byte @Nullable [] completeBefore) {
        Packed(Kind kind, byte[] payload) {
            this(kind, payload, null);
        }
    }

    private static final int LEAST_PAGE_BYTES = Thresholds.of(16 << 10, 100);
    private static final int SHARE = 8;

    private final NumberedHeads heads;
    private final int pageBytes;
    private final MissingEntries lacking;
    private final ByteWriter text = new ByteWriter();

    RowPager(CachedCausalContext base, NumberedHeads heads, int pageBytes) {
        this.heads = heads;
        this.pageBytes = pageBytes;
        this.lacking = new MissingEntries(base, pageBytes);
    }

    /**
     * Gives at least one page, if only an empty one, so that a sparse snapshot still shows progress.
     *
     * @param startsSmall makes each page a small share of those before it. A receiver that changes source loses the page
     *     in flight, and would never get anywhere if it did so before every first page was in
     */
    void pack(
            RowCursor rows,
            BooleanSupplier isWanted,
            byte @Nullable [] until,
            boolean startsSmall,
            Consumer<Packed> out) {
        long earlierBytes = startsSmall ? 0 : (long) SHARE * pageBytes;
        PageWriter page = new PageWriter(heads, text);
        Kind kind = Kind.ROWS;
        while (rows.next() && isWanted.getAsBoolean()) {
            lacking.start(rows);
            while (lacking.next()) {
                // The page that ends a long row takes no other, since until the next begins the receiver stages none of
                // it.
                if (lacking.continuesRow()
                        || kind == Kind.MORE_OF_A_ROW
                        || page.sizeBytes() >= pageBytesAfter(earlierBytes)) {
                    earlierBytes += page.sizeBytes();
                    out.accept(new Packed(kind, page.pack(), rows.keyBytes()));
                    page = new PageWriter(heads, text);
                    kind = lacking.continuesRow() ? Kind.MORE_OF_A_ROW : Kind.ROWS;
                }
                lacking.addTo(page, rows);
            }
        }
        out.accept(new Packed(kind, page.pack(), until));
    }

    private long pageBytesAfter(long earlierBytes) {
        return Math.min(pageBytes, Math.max(LEAST_PAGE_BYTES, earlierBytes / SHARE));
    }
}
