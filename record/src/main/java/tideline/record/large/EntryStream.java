package tideline.record.large;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.CachedCausalContext;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.EntrySource;
import tideline.record.entry.RecordEntry;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Tombstone;

/**
 * One pass over a {@link LargeRecord}'s entries. A version comes with its names but without its values, which are read
 * only on request. Every pass numbers the entries and their cells alike, so one pass can leave marks for another.
 */
public final class EntryStream {
    /** A shorter value costs less to keep than to fetch again. */
    private static final int MAX_KEPT_VALUE_BYTES = 64;

    private final Iterator<EntrySource> sources;
    private final @Nullable CachedCausalContext leftOut;
    private @Nullable SourceReader in;
    private long entryEnd;
    private long number;
    private long cellNumber;
    private long nextNumber;

    /** @param leftOut the writes whose entries are passed over */
    EntryStream(List<EntrySource> sources, @Nullable CachedCausalContext leftOut) {
        this.sources = sources.iterator();
        this.leftOut = leftOut;
    }

    /** Null after the last. */
    public @Nullable RecordEntry next() {
        while (true) {
            SourceReader reader = nextEntry();
            if (reader == null) {
                return null;
            }
            int kind = reader.oneByte();
            number = nextNumber++;
            cellNumber = nextNumber;
            RecordEntry entry = Tombstone.isKind(kind) ? readTombstone(kind, reader) : readVersion(kind, reader);
            if (leftOut == null || !entry.isKnownTo(leftOut)) {
                return entry;
            }
        }
    }

    /** Of the entry just read. A version's cells have the numbers that follow. */
    long number() {
        return number;
    }

    /** The version's next value. */
    public EntrySlice readValue() {
        cellNumber++;
        return requireNonNull(in).slice();
    }

    /** Returns whether there was one, as opposed to a removal. */
    public boolean skipValue() {
        SourceReader reader = requireNonNull(in);
        long size = reader.varLong() - 1;
        reader.seek(reader.position() + Math.max(0, size));
        cellNumber++;
        return size >= 0;
    }

    /** Steps over the version's next value, and says where it lies. */
    StoredCell locateValue(RecordVersion head) {
        SourceReader reader = requireNonNull(in);
        int size = (int) reader.varLong() - 1;
        long position = reader.position();
        byte[] kept = size >= 0 && size <= MAX_KEPT_VALUE_BYTES ? reader.raw(size) : null;
        reader.seek(position + Math.max(0, size));
        return new StoredCell(head, number, cellNumber++, reader.source(), position, size, kept);
    }

    private @Nullable SourceReader nextEntry() {
        if (in != null) {
            in.seek(entryEnd);
        }
        while (in == null || !in.hasMore()) {
            if (!sources.hasNext()) {
                return null;
            }
            in = new SourceReader(sources.next());
            entryEnd = 0;
        }
        return in;
    }

    private Tombstone readTombstone(int kind, SourceReader reader) {
        Tombstone tombstone = new Tombstone(
                reader.fixedLong(),
                reader.varLong(),
                reader.fixedLong(),
                reader.varLong(),
                kind == Tombstone.SPAN_KIND ? reader.varLong() : 0,
                reader.slice());
        entryEnd = reader.position();
        return tombstone;
    }

    private RecordVersion readVersion(int storedKind, SourceReader reader) {
        long stamp = reader.fixedLong();
        long clock = reader.fixedLong();
        long tick = reader.varLong();
        int namesSize = (int) reader.varLong();
        long valuesSize = reader.varLong();
        int kind = storedKind & ~RecordVersion.HAS_AUTHOR;
        EntrySlice author = kind == storedKind ? EntrySlice.NONE : reader.slice();
        byte[] names = reader.raw(namesSize);
        entryEnd = reader.position() + valuesSize;
        for (int at = 0; at < namesSize; at = EntrySlice.endOf(names, at)) {
            nextNumber++;
        }
        return new RecordVersion(
                kind, stamp, clock, tick, author, new EntrySlice(names, 0, namesSize), EntrySlice.NONE);
    }
}
