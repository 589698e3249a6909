package tideline.store.prepared;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteWriter;
import tideline.record.merge.Heads;
import tideline.record.merge.PageWriter;
import tideline.store.run.Cursor;
import tideline.store.snapshot.ShardMerger;

/** Packs the entries that arrived between two checkpoints into a {@link Band}, for one shard after another. */
final class BandWriter {
    /** What the bands of one file share. */
    record Target(PageFiles.Writer file, Checkpoint packedAt, Heads heads, int pageBytes, BooleanSupplier isCancelled) {
        void requireWanted() {
            if (isCancelled.getAsBoolean()) {
                throw new CancellationException("the store is closing");
            }
        }
    }

    private final Checkpoint after;
    private final Checkpoint through;
    private final Target target;
    private final ByteWriter text = new ByteWriter();
    private final List<Extent> extents = new ArrayList<>();
    private @Nullable PageWriter page;
    private long rowBytes;

    BandWriter(Checkpoint after, Checkpoint through, Target target) {
        this.after = after;
        this.through = through;
        this.target = target;
    }

    /** Adds some entries under the key that a cursor is on, and returns what they add to {@link Band#rowBytes}. */
    long add(Cursor row, byte[] entries, int offset, int length) {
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
