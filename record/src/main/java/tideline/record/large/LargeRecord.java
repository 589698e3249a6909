package tideline.record.large;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.HeapShare;
import tideline.clock.CachedCausalContext;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.entry.EntrySource;
import tideline.record.entry.RecordEntry;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.StoredRecord;
import tideline.record.entry.Tombstone;

/**
 * A record whose entries are too many to merge on the heap. Patches can make one larger than any memory, so it is only
 * ever read in passes, which hold one entry, a window of names, and a little for each clock. For one thread at a time,
 * and only while its sources can be read.
 */
public final class LargeRecord implements StoredRecord {
    /** A few dozen threads may each have a window. */
    private static final long WINDOW_BYTES = Math.clamp(HeapShare.RUNS.bytes() / 44, 1 << 20, 64 << 20);

    private static final int QUICK_PASSES = 4;

    private final List<EntrySource> sources;
    private final @Nullable CachedCausalContext leftOut;
    private final long windowBytes;
    private final LongSupplier wideWindowBytes;
    private @Nullable RecordTombstones tombstones;

    public LargeRecord(List<EntrySource> sources) {
        this(sources, WINDOW_BYTES);
    }

    public LargeRecord(List<EntrySource> sources, long windowBytes) {
        this(List.copyOf(sources), null, windowBytes, () -> windowBytes);
    }

    private LargeRecord(
            List<EntrySource> sources,
            @Nullable CachedCausalContext leftOut,
            long windowBytes,
            LongSupplier wideWindowBytes) {
        this.wideWindowBytes = wideWindowBytes;
        this.sources = sources;
        this.leftOut = leftOut;
        this.windowBytes = windowBytes;
    }

    @Override
    public List<EntrySource> sources() {
        return sources;
    }

    /** The record itself if it is large, and otherwise one that reads its entries in the same way. */
    public static LargeRecord of(StoredRecord record) {
        return record instanceof LargeRecord large ? large : new LargeRecord(record.sources());
    }

    @Override
    public long sizeBytes() {
        return sources.stream().mapToLong(EntrySource::sizeBytes).sum();
    }

    /** Its body and conflicts are read from the sources as they are iterated. */
    @Override
    public @Nullable Merged visible(Key key) {
        return StreamedValues.merge(this, key);
    }

    @Override
    public boolean isWithin(CachedCausalContext writes) {
        return new EntryStream(sources, writes).next() == null;
    }

    @Override
    public long highestStamp() {
        long highest = 0;
        EntryStream entries = entries();
        for (RecordEntry entry = entries.next(); entry != null; entry = entries.next()) {
            highest = entry instanceof RecordVersion version ? Math.max(highest, version.stamp()) : highest;
        }
        return highest;
    }

    @Override
    public long readThrough() {
        for (EntrySource source : sources) {
            for (long position = 0; position < source.sizeBytes(); ) {
                position += source.from(position).remaining();
            }
        }
        return sizeBytes();
    }

    /** Free of all garbage, in a time that grows with the square of the number of windows. */
    public StreamedReduction reduce() {
        return new StreamedReduction(this, Integer.MAX_VALUE, null);
    }

    /** As {@link #reduce}, and without the tombstones that some writes made: see {@code Entries.reclaim}. */
    public StreamedReduction reclaim(CachedCausalContext removers) {
        return new StreamedReduction(this, Integer.MAX_VALUE, removers);
    }

    /** Of the tombstones that some writes made. Takes one pass. */
    public long tombstoneBytes(CachedCausalContext removers) {
        long bytes = 0;
        EntryStream entries = entries();
        for (RecordEntry entry = entries.next(); entry != null; entry = entries.next()) {
            if (entry instanceof Tombstone tombstone && tombstone.isReclaimedBy(removers)) {
                bytes += Tombstone.LEAST_BYTES + tombstone.field().size();
            }
        }
        return bytes;
    }

    @Override
    public StreamedReduction reduceQuickly() {
        return new StreamedReduction(this, QUICK_PASSES, null);
    }

    @Override
    public StreamedReduction reduceLacking(CachedCausalContext held) {
        return new LargeRecord(sources, held, windowBytes, wideWindowBytes).reduceQuickly();
    }

    @Override
    public LargeRecord readWithin(UnaryOperator<EntrySource> watch, long windowBytes, LongSupplier wideWindowBytes) {
        return new LargeRecord(sources.stream().map(watch).toList(), leftOut, windowBytes, wideWindowBytes);
    }

    public EntryStream entries() {
        return new EntryStream(sources, leftOut);
    }

    public RecordTombstones tombstones() {
        if (tombstones == null) {
            tombstones = new RecordTombstones(entries());
        }
        return tombstones;
    }

    long windowBytes() {
        return windowBytes;
    }

    long wideWindowBytes() {
        return wideWindowBytes.getAsLong();
    }
}
