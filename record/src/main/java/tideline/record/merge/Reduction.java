package tideline.record.merge;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteWriter;
import tideline.clock.Horizon;

/**
 * A {@link LargeRecord}'s entries less their garbage, a few at a time. One {@link FieldSweep} marks the garbage, and a
 * last pass copies what is left, so each write's cells stay together in one version.
 */
public final class Reduction {
    /** Whoever takes the entries makes a few objects of each cell, however short. */
    private static final int LEAST_CELL_BYTES = 128;

    private final LargeRecord record;
    private final Garbage garbage;
    private final @Nullable Horizon reclaimed;
    private final EntryStream entries;
    private final Iterator<Removal> recordRemovals;
    private final ByteWriter names = new ByteWriter();
    private final ByteWriter values = new ByteWriter();
    private boolean gaveWhole;

    /**
     * @param passes after so many, the fields that the sweep has not reached keep their garbage
     * @param reclaimed the writes whose removals are dropped, which takes as many passes as the sweep needs
     */
    Reduction(LargeRecord record, int passes, @Nullable Horizon reclaimed) {
        this(record, new Garbage(Math.clamp(4 * record.windowBytes(), 1 << 16, Integer.MAX_VALUE)), reclaimed);
        FieldSweep sweep = new FieldSweep(record, _ -> true, garbage);
        boolean hasMore = true;
        while (hasMore && !sweep.hasUsedUp(passes)) {
            hasMore = sweep.next() != null;
        }
    }

    private Reduction(LargeRecord record, Garbage garbage, @Nullable Horizon reclaimed) {
        this.record = record;
        this.garbage = garbage;
        this.reclaimed = reclaimed;
        this.entries = record.entries();
        this.recordRemovals = record.tombstones().removals().iterator();
    }

    /** Appends the next entries, until they come to some bytes or end. False if there were none. */
    public boolean appendSome(int wantedBytes, ByteWriter out) {
        int from = out.size();
        long cells = 0;
        while (Math.max(out.size() - from, LEAST_CELL_BYTES * cells) < wantedBytes) {
            Entry entry = entries.next();
            if (entry instanceof Version version) {
                cells += appendRest(version, out);
            } else if (entry instanceof Removal removal) {
                cells += appendIfNeeded(removal, out);
            } else if (recordRemovals.hasNext()) {
                cells += appendUnlessReclaimed(recordRemovals.next(), out);
            } else {
                break;
            }
        }
        return out.size() > from;
    }

    public void appendAll(ByteWriter out) {
        boolean hasMore = true;
        while (hasMore) {
            hasMore = appendSome(Integer.MAX_VALUE, out);
        }
    }

    /** Of all the entries, including any already given. Takes a pass of its own. */
    public long sizeBytes() {
        Reduction again = new Reduction(record, garbage, reclaimed);
        long size = 0;
        for (ByteWriter some = new ByteWriter(); again.appendSome(1, some); some.clear()) {
            size += some.size();
        }
        return size;
    }

    private int appendIfNeeded(Removal removal, ByteWriter out) {
        if (removal.field().isNone() || garbage.isDropped(entries.number())) {
            return 0;
        }
        return appendUnlessReclaimed(removal, out);
    }

    /** A value that could not be marked as garbage is still there, and so needs its removal. */
    private int appendUnlessReclaimed(Removal removal, ByteWriter out) {
        if (reclaimed != null && !garbage.hasOverflowed() && removal.isKnownTo(reclaimed)) {
            return 0;
        }
        removal.writeTo(out);
        return 1;
    }

    /** Returns how many cells are left of it. */
    private int appendRest(Version version, ByteWriter out) {
        if (garbage.isDropped(entries.number()) || record.tombstones().hide(version)) {
            return 0;
        }
        names.clear();
        values.clear();
        int cells = 0;
        int skipped = 0;
        long number = entries.number() + 1;
        for (Slice name : version.names().parts()) {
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
                    Slice.NONE.writeTo(values);
                }
            }
            number++;
        }
        boolean isWhole = version.kind() == Version.LATEST_WHOLE;
        if (cells > 0 || (isWhole && !gaveWhole)) {
            gaveWhole |= isWhole;
            version.with(new Slice(names.buffer(), 0, names.size()), new Slice(values.buffer(), 0, values.size()))
                    .writeTo(out);
        }
        return cells;
    }
}
