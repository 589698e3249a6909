package tideline.record.large;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordEntry;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Reduction;
import tideline.record.entry.Tombstone;

/**
 * A {@link LargeRecord}'s entries less their garbage, a few at a time. One {@link SortedFieldScan} marks the garbage, and a
 * last pass copies what is left, so each write's cells stay together in one version.
 */
public final class StreamedReduction implements Reduction {
    /** Whoever takes the entries makes a few objects of each cell, however short. */
    private static final int LEAST_CELL_BYTES = 128;

    private final LargeRecord record;
    private final GarbageMarks garbage;
    private final @Nullable CachedCausalContext reclaimed;
    private final EntryStream entries;
    private final Iterator<Tombstone> recordTombstones;
    private final ByteWriter names = new ByteWriter();
    private final ByteWriter values = new ByteWriter();
    private boolean gaveWhole;

    /**
     * @param passes after so many, the fields that the sweep has not reached keep their garbage
     * @param reclaimed the writes whose tombstones are dropped, which takes as many passes as the sweep needs
     */
    StreamedReduction(LargeRecord record, int passes, @Nullable CachedCausalContext reclaimed) {
        this(record, new GarbageMarks(Math.clamp(4 * record.windowBytes(), 1 << 16, Integer.MAX_VALUE)), reclaimed);
        SortedFieldScan sweep = new SortedFieldScan(record, _ -> true, garbage);
        boolean hasMore = true;
        while (hasMore && !sweep.hasUsedUp(passes)) {
            hasMore = sweep.next() != null;
        }
    }

    private StreamedReduction(LargeRecord record, GarbageMarks garbage, @Nullable CachedCausalContext reclaimed) {
        this.record = record;
        this.garbage = garbage;
        this.reclaimed = reclaimed;
        this.entries = record.entries();
        this.recordTombstones = record.tombstones().tombstones().iterator();
    }

    @Override
    public boolean appendSome(int wantedBytes, ByteWriter out) {
        int from = out.size();
        long cells = 0;
        while (Math.max(out.size() - from, LEAST_CELL_BYTES * cells) < wantedBytes) {
            RecordEntry entry = entries.next();
            if (entry instanceof RecordVersion version) {
                cells += appendRest(version, out);
            } else if (entry instanceof Tombstone tombstone) {
                cells += appendIfNeeded(tombstone, out);
            } else if (recordTombstones.hasNext()) {
                cells += appendUnlessReclaimed(recordTombstones.next(), out);
            } else {
                break;
            }
        }
        return out.size() > from;
    }

    /** Of all the entries, including any already given. Takes a pass of its own. */
    public long sizeBytes() {
        StreamedReduction again = new StreamedReduction(record, garbage, reclaimed);
        long size = 0;
        for (ByteWriter some = new ByteWriter(); again.appendSome(1, some); some.clear()) {
            size += some.size();
        }
        return size;
    }

    private int appendIfNeeded(Tombstone tombstone, ByteWriter out) {
        if (tombstone.field().isNone() || garbage.isDropped(entries.number())) {
            return 0;
        }
        return appendUnlessReclaimed(tombstone, out);
    }

    /** A value that could not be marked as garbage is still there, and so needs its tombstone. */
    private int appendUnlessReclaimed(Tombstone tombstone, ByteWriter out) {
        if (reclaimed != null && !garbage.hasOverflowed() && tombstone.isReclaimedBy(reclaimed)) {
            return 0;
        }
        tombstone.writeTo(out);
        return 1;
    }

    /** Returns how many cells are left of it. */
    private int appendRest(RecordVersion version, ByteWriter out) {
        if (garbage.isDropped(entries.number()) || record.tombstones().hide(version)) {
            return 0;
        }
        names.clear();
        values.clear();
        int cells = 0;
        int skipped = 0;
        long number = entries.number() + 1;
        for (EntrySlice name : version.names().parts()) {
            if (garbage.isDropped(number) || garbage.isBlanked(number)) {
                skipped++;
            } else {
                for (; skipped > 0; skipped--) {
                    entries.skipValue();
                }
                entries.readValue().writeTo(values);
            }
            if (!garbage.isDropped(number)) {
                name.writeTo(names);
                cells++;
                if (garbage.isBlanked(number)) {
                    EntrySlice.NONE.writeTo(values);
                }
            }
            number++;
        }
        boolean isWhole = version.kind() == RecordVersion.LATEST_WHOLE;
        if (cells > 0 || (isWhole && !gaveWhole)) {
            gaveWhole |= isWhole;
            version.with(
                            new EntrySlice(names.buffer(), 0, names.size()),
                            new EntrySlice(values.buffer(), 0, values.size()))
                    .writeTo(out);
        }
        return cells;
    }
}
