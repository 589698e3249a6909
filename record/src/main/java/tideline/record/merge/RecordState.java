package tideline.record.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.LongTable;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.Merged.Conflict;
import tideline.record.Write;
import tideline.record.entry.EntryReducer;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.EntrySource;
import tideline.record.entry.FieldNumbers;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Reduction;
import tideline.record.entry.StoredRecord;
import tideline.record.entry.Tombstone;
import tideline.record.entry.TombstoneSet;
import tideline.record.update.PartName;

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
        RecordVersion newest = null;
        FieldNumbers fields = new FieldNumbers();
        List<@Nullable Shown> shown = new ArrayList<>();
        List<RecordVersion> survivors = survivors();
        for (RecordVersion version : survivors) {
            EntrySlice values = version.values();
            int from = values.from();
            for (int field : fields.numbersOf(version.names())) {
                EntrySlice value = new EntrySlice(values.bytes(), from, EntrySlice.endOf(values.bytes(), from));
                from = value.to();
                if (field == shown.size()) {
                    if (PartName.parse(fields.name(field)) != null) {
                        return UpdatedRecords.visible(key, survivors);
                    }
                    shown.add(null);
                }
                newest = newest == null && !value.isNone() ? version : newest;
                if (value.isNone() || fields.name(field).isNone()) {
                    continue;
                }
                if (shown.get(field) instanceof Shown winner) {
                    winner.addLoser(value.content(), version);
                } else {
                    shown.set(
                            field,
                            new Shown(
                                    new Field(fields.name(field).text(), value.content()), version, new ArrayList<>()));
                }
            }
        }
        return newest == null ? null : merged(key, newest, shown);
    }

    private record Shown(Field field, RecordVersion version, List<Conflict> losers) {
        void addLoser(byte[] json, RecordVersion loser) {
            losers.add(loser.losingTo(version, new Field(field.name(), json)));
        }
    }

    private static Merged merged(Key key, RecordVersion newest, List<@Nullable Shown> byNumber) {
        List<Shown> shown = new ArrayList<>(byNumber.size());
        for (Shown each : byNumber) {
            if (each != null) {
                shown.add(each);
            }
        }
        shown.sort(Comparator.comparing(each -> each.field().name()));
        List<Field> body = new ArrayList<>(shown.size());
        List<Conflict> conflicts = new ArrayList<>();
        for (Shown each : shown) {
            body.add(each.field());
            conflicts.addAll(each.losers());
        }
        return new Merged(key, newest.tag(), newest.stamp(), newest.authorName(), body, conflicts);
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
        List<RecordVersion> versions = new ArrayList<>();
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
