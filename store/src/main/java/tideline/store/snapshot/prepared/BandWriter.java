package tideline.store.snapshot.prepared;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.record.page.NumberedHeads;
import tideline.record.page.PageWriter;
import tideline.store.row.RowCursor;
import tideline.store.snapshot.install.ShardMerger;

/** Packs the entries that arrived between two checkpoints into a {@link Band}, for one shard after another. */
final class BandWriter {
    /** What the bands of one file share. */
    record Target(
            PageFiles.Writer file,
            BandCheckpoint packedAt,
            NumberedHeads heads,
            int pageBytes,
            BooleanSupplier isCancelled) {
        void requireWanted() {
            if (isCancelled.getAsBoolean()) {
                throw new CancellationException("the store is closing");
            }
        }
    }

    private final BandCheckpoint after;
    private final BandCheckpoint through;
    private final Target target;
    private final ByteWriter text = new ByteWriter();
    private final List<PageExtent> extents = new ArrayList<>();
    private @Nullable PageWriter page;
    private long rowBytes;

    BandWriter(BandCheckpoint after, BandCheckpoint through, Target target) {
        this.after = after;
        this.through = through;
        this.target = target;
    }

    /** Adds some entries under the key that a cursor is on, and returns what they add to {@link Band#rowBytes}. */
    long add(RowCursor row, byte[] entries, int offset, int length) {
        PageWriter open = page == null ? new PageWriter(target.heads(), text) : page;
        page = open;
        long before = open.sizeBytes();
        open.add(row.bytes(), row.keyFrom(), row.keySize(), entries, offset, length);
        if (open.sizeBytes() >= target.pageBytes()) {
            endPage();
        }
        return open.sizeBytes() - before;
    }

    /** Needed before any key that is not above the last. */
    void endPage() {
        if (page != null) {
            target.requireWanted();
            rowBytes += page.sizeBytes();
            extents.addAll(target.file()
                    .append(ShardMerger.pagePayload(target.packedAt().number(), page.pack())));
            page = null;
        }
    }

    /** All that was added since the last call, if anything was. */
    Optional<Band> finish() {
        endPage();
        Band band = new Band(after, through, target.packedAt(), rowBytes, List.copyOf(extents));
        extents.clear();
        rowBytes = 0;
        return band.extents().isEmpty() ? Optional.empty() : Optional.of(band);
    }
}
