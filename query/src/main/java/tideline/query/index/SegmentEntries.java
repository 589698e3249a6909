package tideline.query.index;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.query.segment.BlockTableReader;
import tideline.query.segment.IndexSegment;
import tideline.query.segment.LiveSegment;

/** Walks one segment's live entries in some ranges of places. In either direction, entries with one place come in order of id. */
final class SegmentEntries {
    /**
     * @param until exclusive
     * @param afterKey of the entries whose place is {@code from}, leaves out those of records up to this key in the store
     */
    record Span(byte[] from, byte[] until, byte @Nullable [] afterKey) {
        static Span startingWith(byte[] start) {
            return new Span(start, IndexEntry.endOf(start), null);
        }
    }

    private final LiveSegment live;
    private final Iterator<Span> spans;
    private final boolean descending;
    private final int keptBytes;
    private final BlockTableReader entries;
    private final BlockTableReader rows;

    /** The entries that are being walked upwards, by number: a whole span, or if descending those with one place. */
    private int next;

    private int end;

    /** If descending, the span's entries that are still to come. Most walks end early, so its start is never sought. */
    private byte[] start = {};

    private int top;

    private int regularFrom;

    /**
     * @param spans in the order of the walk
     * @param keptBytes the largest block that it may hold between calls
     */
    SegmentEntries(LiveSegment live, List<Span> spans, boolean descending, int keptBytes) {
        this.keptBytes = keptBytes;
        this.live = live;
        this.spans = spans.iterator();
        this.descending = descending;
        this.entries = live.segment().entries();
        this.rows = live.segment().rows();
    }

    boolean next() {
        while (next < end || startStretch()) {
            entries.moveTo(next++);
            if (live.isLive(rowNumber())) {
                regularFrom = entries.valueSize() == 0 ? 0 : entries.value().oneByte();
                entries.keepAtMost(keptBytes);
                rows.keepAtMost(keptBytes);
                return true;
            }
        }
        return false;
    }

    IndexSegment segment() {
        return live.segment();
    }

    int rowNumber() {
        return IndexSegment.rowOf(entries);
    }

    /** Stands on the entry's row. Finding that costs more than all else about an entry. */
    BlockTableReader row() {
        rows.moveTo(rowNumber());
        rows.keepAtMost(keptBytes);
        return rows;
    }

    List<byte[]> values(int columns) {
        return IndexEntry.split(entries.key(), columns);
    }

    /** The column from which on all of the record's values are regular. */
    int regularFrom() {
        return regularFrom;
    }

    int comparePlaces(SegmentEntries other) {
        return Arrays.compareUnsigned(entries.key(), 0, placeSize(), other.entries.key(), 0, other.placeSize());
    }

    int compareIds(SegmentEntries other) {
        BlockTableReader mine = row();
        BlockTableReader theirs = other.row();
        return Arrays.compareUnsigned(mine.key(), 0, mine.keySize(), theirs.key(), 0, theirs.keySize());
    }

    private boolean startStretch() {
        while (descending ? !stepDown() : next >= end) {
            if (!spans.hasNext()) {
                return false;
            }
            Span span = spans.next();
            if (descending) {
                start = startOf(span);
                top = entries.firstAtOrAfter(span.until());
            } else {
                next = entries.firstAtOrAfter(startOf(span));
                end = entries.firstAtOrAfter(span.until());
            }
        }
        return true;
    }

    /** To the entries with the span's next lower place, if it has one. */
    private boolean stepDown() {
        if (top == 0) {
            return false;
        }
        entries.moveTo(top - 1);
        if (Arrays.compareUnsigned(entries.key(), 0, entries.keySize(), start, 0, start.length) < 0) {
            return false;
        }
        byte[] place = Arrays.copyOf(entries.key(), placeSize());
        end = top;
        next = entries.firstAtOrAfter(Arrays.compareUnsigned(place, start) < 0 ? start : place);
        top = next;
        return true;
    }

    private byte[] startOf(Span span) {
        return span.afterKey() instanceof byte[] key
                ? IndexSegment.appendRowNumber(
                                rows.firstAtOrAfter(Arrays.copyOf(key, key.length + 1)),
                                new ByteWriter().raw(span.from()))
                        .toBytes()
                : span.from();
    }

    private int placeSize() {
        return entries.keySize() - IndexSegment.ROW_NUMBER_BYTES;
    }
}
