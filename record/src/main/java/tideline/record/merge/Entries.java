package tideline.record.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.Horizon;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;

/** Makes and reduces strings of entries inside a caller's buffers, for a store that does so millions of times. */
public final class Entries {
    static final Slice EXISTS = Slice.of("true");

    /** A kind, two longs, and three more numbers of a byte each. */
    private static final int LEAST_ENTRY_BYTES = 20;

    /** Well above a large record's threshold, so that one which only comes near it is never reduced in passes. */
    private static final int MAX_REDUCED_AT_ONCE_BYTES = 4 * LargeRecord.THRESHOLD_BYTES;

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
                Slice.write(field.name().getBytes(UTF_8), names);
                Slice.write(json, values);
                setsValue = true;
            } else if (write.merge() == Merge.LATEST) {
                Slice.write(field.name().getBytes(UTF_8), names);
                Slice.NONE.writeTo(values);
            }
        }
        if (!setsValue && write.op() != Op.DELETE) {
            Slice.NONE.writeTo(names);
            EXISTS.writeTo(values);
        }
        int kind = kindOf(write.op(), write.merge());
        Tag tag = write.tag();
        if (names.size() > 0 || kind == Version.LATEST_WHOLE) {
            Version.writeHead(kind, write.stamp(), tag.clock(), tag.tick(), names.size(), values.size(), out);
            out.raw(names.buffer(), 0, names.size()).raw(values.buffer(), 0, values.size());
        }
        appendRemovals(tag.clock(), tag.tick(), write.replaces(), out);
    }

    /** Appends a string of entries that means the same as the given one: the shortest, unless that is megabytes. */
    public static void reduce(byte[] bytes, int offset, int length, ByteWriter out) {
        if (Readings.tryReduce(bytes, offset, length, out)) {
            return;
        }
        if (length > MAX_REDUCED_AT_ONCE_BYTES) {
            new LargeRecord(List.of(EntrySource.of(bytes, offset, length)))
                    .reduceQuickly()
                    .appendAll(out);
            return;
        }
        List<Version> versions = new ArrayList<>();
        List<Removal> all = new ArrayList<>();
        read(bytes, offset, length, versions, all);
        Removals removals = new Removals(all);
        for (Version version : Reducer.reduce(versions, removals)) {
            version.writeTo(out);
        }
        for (Removal removal : removals.list()) {
            removal.writeTo(out);
        }
    }

    /** Appends those of the entries that a replica needs if it already holds some writes. */
    public static void appendLacking(byte[] bytes, int offset, int length, Horizon held, ByteWriter out) {
        for (EntryScanner entry = new EntryScanner(bytes, offset, length); entry.next(); ) {
            if (!entry.isKnownTo(held)) {
                out.raw(bytes, entry.from, entry.end - entry.from);
            }
        }
    }

    /** Appends each entry to the buffer that is chosen for the write that brought it. */
    public static void distribute(byte[] bytes, int offset, int length, BufferByWrite buffers) {
        for (EntryScanner entry = new EntryScanner(bytes, offset, length); entry.next(); ) {
            ByteWriter out = entry.isRemoval()
                    ? buffers.of(entry.removerClock, entry.removerTick)
                    : buffers.of(entry.clock, entry.tick);
            out.raw(bytes, entry.from, entry.end - entry.from);
        }
    }

    /** Whether one of some writes made a removal among the entries. */
    public static boolean haveRemovalBy(byte[] bytes, int offset, int length, Horizon removers) {
        for (EntryScanner entry = new EntryScanner(bytes, offset, length); entry.next(); ) {
            if (entry.isRemoval() && entry.isKnownTo(removers)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Appends the entries, reduced, without the removals that some writes made. They must be <em>all</em> of the
     * record's entries from those writes, since a value that was left elsewhere would come back to life.
     */
    public static void reclaim(byte[] bytes, int offset, int length, Horizon removers, ByteWriter out) {
        List<Version> versions = new ArrayList<>();
        List<Removal> all = new ArrayList<>();
        read(bytes, offset, length, versions, all);
        Removals removals = new Removals(all);
        Reducer.reduce(versions, removals).forEach(version -> version.writeTo(out));
        removals.list().stream()
                .filter(removal -> !removal.isKnownTo(removers))
                .forEach(removal -> removal.writeTo(out));
    }

    /** The size of the fewest first entries that reach {@code wantedSize}, or of them all. */
    public static int firstEntries(byte[] bytes, int offset, int length, int wantedSize) {
        if (length <= wantedSize) {
            return length;
        }
        ByteReader in = new ByteReader(bytes, offset, length);
        while (in.position() - offset < wantedSize) {
            Entry.read(bytes, in);
        }
        return in.position() - offset;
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

    static void read(byte[] bytes, int offset, int length, List<Version> versions, List<Removal> removals) {
        ByteReader in = new ByteReader(bytes, offset, length);
        while (in.remaining() > 0) {
            switch (Entry.read(bytes, in)) {
                case Version version -> versions.add(version);
                case Removal removal -> removals.add(removal);
            }
        }
    }

    static int kindOf(Op op, Merge merge) {
        if (merge == Merge.KEEP) {
            return Version.KEEP;
        }
        return op == Op.PATCH ? Version.LATEST : Version.LATEST_WHOLE;
    }

    static void appendRemovals(long clock, long tick, List<Replaced> replaces, ByteWriter out) {
        for (Replaced replaced : replaces) {
            Tag last = replaced.tag();
            if (replaced.presence()) {
                new Removal(last.clock(), last.tick(), clock, tick, Slice.NONE).writeTo(out);
            }
            for (String field : replaced.fields()) {
                new Removal(last.clock(), last.tick(), clock, tick, Slice.of(field)).writeTo(out);
            }
        }
    }
}
