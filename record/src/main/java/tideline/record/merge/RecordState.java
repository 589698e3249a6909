package tideline.record.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.LongTable;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.Write;
import tideline.record.entry.EntryReducer;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySource;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Reduction;
import tideline.record.entry.StoredRecord;
import tideline.record.entry.Tombstone;
import tideline.record.entry.TombstoneSet;

/**
 * What some writes to one record add up to. Merging is commutative, associative and idempotent.
 *
 * @param bytes a string of entries, not necessarily reduced, and never changed
 */
public record RecordState(byte[] bytes) implements StoredRecord {
    public static final RecordState EMPTY = new RecordState(new byte[0]);

    public static RecordState of(Write write) {
        ByteWriter out = new ByteWriter();
        Entries.append(write, out);
        return new RecordState(out.toBytes());
    }

    public RecordState merge(RecordState other) {
        return new RecordState(new ByteWriter(bytes.length + other.bytes.length)
                        .raw(bytes)
                        .raw(other.bytes)
                        .buffer())
                .reduced();
    }

    /** The shortest state that means the same. */
    public RecordState reduced() {
        ByteWriter out = new ByteWriter(bytes.length);
        Entries.reduce(bytes, 0, bytes.length, out);
        return new RecordState(out.toBytes());
    }

    /** The part that a replica which holds these writes still needs, to know all that this state does. */
    public RecordState lacking(CausalContext held) {
        return lacking(new CachedCausalContext(held));
    }

    private RecordState lacking(CachedCausalContext held) {
        ByteWriter out = new ByteWriter();
        Entries.appendLacking(bytes, 0, bytes.length, held, out);
        return new RecordState(out.toBytes());
    }

    /** The same record without the tombstones that some writes made, given that this is all there is of it. */
    public RecordState reclaiming(CausalContext removers) {
        ByteWriter out = new ByteWriter();
        Entries.reclaim(bytes, 0, bytes.length, new CachedCausalContext(removers), out);
        return new RecordState(out.toBytes());
    }

    @Override
    public @Nullable Merged visible(Key key) {
        return VisibleRecords.of(key, survivors());
    }

    @Override
    public boolean isWithin(CachedCausalContext writes) {
        for (EntryScanner entry = new EntryScanner(bytes, 0, bytes.length); entry.next(); ) {
            if (!entry.isKnownTo(writes)) {
                return false;
            }
        }
        return true;
    }

    @Override
    public long highestStamp() {
        List<RecordVersion> left = survivors();
        return left.isEmpty() ? 0 : left.getFirst().stamp();
    }

    @Override
    public List<EntrySource> sources() {
        return List.of(EntrySource.of(bytes, 0, bytes.length));
    }

    @Override
    public long readThrough() {
        return bytes.length;
    }

    @Override
    public long sizeBytes() {
        return bytes.length;
    }

    @Override
    public Reduction reduceQuickly() {
        byte[] reduced = reduced().bytes;
        return new Reduction() {
            private int from;

            @Override
            public boolean appendSome(int wantedBytes, ByteWriter out) {
                int size = Entries.firstEntries(reduced, from, reduced.length - from, wantedBytes);
                out.raw(reduced, from, size);
                from += size;
                return size > 0;
            }
        };
    }

    @Override
    public Reduction reduceLacking(CachedCausalContext held) {
        return lacking(held).reduceQuickly();
    }

    @Override
    public RecordState readWithin(UnaryOperator<EntrySource> watch, long windowBytes, LongSupplier wideWindowBytes) {
        return this;
    }

    /** Whether one clock's writes brought all of it. */
    public boolean isAllBy(long clock) {
        for (EntryScanner entry = new EntryScanner(bytes, 0, bytes.length); entry.next(); ) {
            if ((entry.isTombstone() ? entry.removerClock : entry.clock) != clock) {
                return false;
            }
        }
        return true;
    }

    public boolean isEmpty() {
        return bytes.length == 0;
    }

    /** What is left of each write, highest stamp first. */
    public List<RecordVersion> survivors() {
        List<RecordVersion> versions = new ArrayList<>(2);
        // A contended record has thousands of tombstones and few values, so tombstones are passed over unless they
        // matter.
        int firstTombstone = bytes.length;
        for (EntryScanner entry = new EntryScanner(bytes, 0, bytes.length); entry.next(); ) {
            if (entry.isTombstone()) {
                firstTombstone = Math.min(firstTombstone, entry.from);
            } else {
                versions.add(entry.version());
            }
        }
        if (versions.size() <= 1 && firstTombstone == bytes.length) {
            return versions;
        }
        return EntryReducer.reduce(
                versions,
                firstTombstone == bytes.length
                        ? new TombstoneSet(List.of())
                        : tombstonesAimedAt(versions, firstTombstone));
    }

    private TombstoneSet tombstonesAimedAt(List<RecordVersion> versions, int from) {
        // Counted down from the top, as the table keeps the highest of the values that it is given.
        LongTable oldestTicks = new LongTable(versions.size());
        versions.forEach(version -> oldestTicks.raise(version.clock(), Long.MAX_VALUE - version.tick()));
        List<Tombstone> tombstones = new ArrayList<>();
        for (EntryScanner entry = new EntryScanner(bytes, from, bytes.length - from); entry.next(); ) {
            if (entry.isTombstone() && entry.tick >= Long.MAX_VALUE - oldestTicks.get(entry.clock)) {
                tombstones.add(entry.tombstone());
            }
        }
        return new TombstoneSet(tombstones);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RecordState state && Arrays.equals(bytes, state.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }
}
