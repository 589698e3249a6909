package tideline.record.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.entry.EntryReducer;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.EntrySource;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.StoredRecord;
import tideline.record.entry.Tombstone;
import tideline.record.entry.TombstoneSet;
import tideline.record.large.LargeRecord;

/** Makes and reduces strings of entries inside a caller's buffers, for a store that does so millions of times. */
public final class Entries {

    /** A kind, two longs, and three more numbers of a byte each. */
    private static final int LEAST_ENTRY_BYTES = 20;

    /** Well above a large record's threshold, so that one which only comes near it is never reduced in passes. */
    private static final int MAX_REDUCED_AT_ONCE_BYTES = 4 * StoredRecord.LARGE_BYTES;

    public interface BufferByWrite {
        ByteWriter of(long clock, long tick);
    }

    private Entries() {}

    /** Appends the entries of one write. */
    public static void append(Write write, ByteWriter out) {
        ByteWriter names = new ByteWriter();
        ByteWriter values = new ByteWriter();
        boolean setsValue = false;
        for (Field field : write.fields()) {
            byte[] json = field.json();
            if (json != null) {
                EntrySlice.write(field.name().getBytes(UTF_8), names);
                EntrySlice.write(json, values);
                setsValue = true;
            } else if (write.merge() == Merge.LATEST) {
                EntrySlice.write(field.name().getBytes(UTF_8), names);
                EntrySlice.NONE.writeTo(values);
            }
        }
        if (!setsValue && write.op() != Op.DELETE) {
            EntrySlice.NONE.writeTo(names);
            RecordVersion.EXISTS.writeTo(values);
        }
        int kind = kindOf(write.op(), write.merge(), write.isSparing() && setsValue);
        Tag tag = write.tag();
        if (names.size() > 0 || kind == RecordVersion.LATEST_WHOLE) {
            String author = write.author();
            int storedKind = author == null ? kind : kind | RecordVersion.HAS_AUTHOR;
            RecordVersion.writeHead(
                    storedKind, write.stamp(), tag.clock(), tag.tick(), names.size(), values.size(), out);
            if (author != null) {
                EntrySlice.write(author.getBytes(UTF_8), out);
            }
            out.raw(names.buffer(), 0, names.size()).raw(values.buffer(), 0, values.size());
        }
        appendTombstones(tag.clock(), tag.tick(), write.replaces(), out);
    }

    /** Appends a string of entries that means the same as the given one: the shortest, unless that is megabytes. */
    public static void reduce(byte[] bytes, int offset, int length, ByteWriter out) {
        if (LastWriterWinsFastPath.tryReduce(bytes, offset, length, out)) {
            return;
        }
        if (length > MAX_REDUCED_AT_ONCE_BYTES) {
            new LargeRecord(List.of(EntrySource.of(bytes, offset, length)))
                    .reduceQuickly()
                    .appendAll(out);
            return;
        }
        List<RecordVersion> versions = new ArrayList<>();
        List<Tombstone> all = new ArrayList<>();
        read(bytes, offset, length, versions, all);
        TombstoneSet tombstones = new TombstoneSet(all);
        for (RecordVersion version : EntryReducer.reduce(versions, tombstones)) {
            version.writeTo(out);
        }
        for (Tombstone tombstone : tombstones.list()) {
            tombstone.writeTo(out);
        }
    }

    /** Appends those of the entries that a replica needs if it already holds some writes. */
    public static void appendLacking(byte[] bytes, int offset, int length, CachedCausalContext held, ByteWriter out) {
        for (EntryScanner entry = new EntryScanner(bytes, offset, length); entry.next(); ) {
            if (!entry.isKnownTo(held)) {
                out.raw(bytes, entry.from, entry.end - entry.from);
            }
        }
    }

    /** Appends each entry to the buffer that is chosen for the write that brought it. */
    public static void distribute(byte[] bytes, int offset, int length, BufferByWrite buffers) {
        for (EntryScanner entry = new EntryScanner(bytes, offset, length); entry.next(); ) {
            ByteWriter out = entry.isTombstone()
                    ? buffers.of(entry.removerClock, entry.removerTick)
                    : buffers.of(entry.clock, entry.tick);
            out.raw(bytes, entry.from, entry.end - entry.from);
        }
    }

    /** Whether one of some writes made a tombstone among the entries, which {@link #reclaim} would drop. */
    public static boolean haveTombstoneBy(byte[] bytes, int offset, int length, CachedCausalContext removers) {
        for (EntryScanner entry = new EntryScanner(bytes, offset, length); entry.next(); ) {
            if (entry.isTombstone()
                    && entry.isKnownTo(removers)
                    && entry.tombstone().isReclaimedBy(removers)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Appends the entries, reduced, without the tombstones that some writes made. They must be <em>all</em> of the
     * record's entries from those writes, since a value that was left elsewhere would come back to life.
     */
    public static void reclaim(byte[] bytes, int offset, int length, CachedCausalContext removers, ByteWriter out) {
        List<RecordVersion> versions = new ArrayList<>();
        List<Tombstone> all = new ArrayList<>();
        read(bytes, offset, length, versions, all);
        TombstoneSet tombstones = new TombstoneSet(all);
        EntryReducer.reduce(versions, tombstones).forEach(version -> version.writeTo(out));
        tombstones.list().stream()
                .filter(tombstone -> !tombstone.isReclaimedBy(removers))
                .forEach(tombstone -> tombstone.writeTo(out));
    }

    /** The size of the fewest first entries that reach {@code wantedSize}, or of them all. */
    public static int firstEntries(byte[] bytes, int offset, int length, int wantedSize) {
        if (length <= wantedSize) {
            return length;
        }
        EntryScanner entry = new EntryScanner(bytes, offset, length);
        int size = 0;
        while (size < wantedSize && entry.next()) {
            size = entry.end - offset;
        }
        return size;
    }

    public static boolean areAtLeast(int count, byte[] bytes, int offset, int length) {
        if (length < count * LEAST_ENTRY_BYTES) {
            return false;
        }
        EntryScanner entries = new EntryScanner(bytes, offset, length);
        int found = 0;
        while (found < count && entries.next()) {
            found++;
        }
        return found == count;
    }

    static void read(byte[] bytes, int offset, int length, List<RecordVersion> versions, List<Tombstone> tombstones) {
        for (EntryScanner entry = new EntryScanner(bytes, offset, length); entry.next(); ) {
            if (entry.isTombstone()) {
                tombstones.add(entry.tombstone());
            } else {
                versions.add(entry.version());
            }
        }
    }

    static int kindOf(Op op, Merge merge, boolean isSparing) {
        if (merge == Merge.KEEP) {
            return isSparing ? RecordVersion.SPARING : RecordVersion.KEEP;
        }
        return op == Op.PATCH ? RecordVersion.LATEST : RecordVersion.LATEST_WHOLE;
    }

    public static void appendTombstones(long clock, long tick, List<Replaced> replaces, ByteWriter out) {
        for (Replaced replaced : replaces) {
            Tag last = replaced.tag();
            if (replaced.presence()) {
                new Tombstone(last.clock(), last.tick(), clock, tick, EntrySlice.NONE).writeTo(out);
            }
            for (String field : replaced.fields()) {
                new Tombstone(last.clock(), last.tick(), clock, tick, replaced.afterTick(), EntrySlice.of(field))
                        .writeTo(out);
            }
        }
    }
}
