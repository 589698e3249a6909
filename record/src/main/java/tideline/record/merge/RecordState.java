package tideline.record.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.Coverage;
import tideline.clock.Horizon;
import tideline.clock.LongTable;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.Merged.Conflict;
import tideline.record.Write;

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
    public RecordState lacking(Coverage held) {
        ByteWriter out = new ByteWriter();
        Entries.appendLacking(bytes, 0, bytes.length, new Horizon(held), out);
        return new RecordState(out.toBytes());
    }

    /** The same record without the removals that some writes made, given that this is all there is of it. */
    public RecordState reclaiming(Coverage removers) {
        ByteWriter out = new ByteWriter();
        Entries.reclaim(bytes, 0, bytes.length, new Horizon(removers), out);
        return new RecordState(out.toBytes());
    }

    @Override
    public @Nullable Merged visible(Key key) {
        Version newest = null;
        FieldNumbers fields = new FieldNumbers();
        List<@Nullable Shown> shown = new ArrayList<>();
        for (Version version : survivors()) {
            Tag tag = version.tag();
            Slice values = version.values();
            int from = values.from();
            for (int field : fields.numbersOf(version.names())) {
                Slice value = new Slice(values.bytes(), from, Slice.endOf(values.bytes(), from));
                from = value.to();
                if (field == shown.size()) {
                    shown.add(null);
                }
                newest = newest == null && !value.isNone() ? version : newest;
                if (value.isNone() || fields.name(field).isNone()) {
                    continue;
                }
                if (shown.get(field) instanceof Shown winner) {
                    winner.losers().add(new Conflict(new Field(winner.field().name(), value.content()), tag));
                } else {
                    shown.set(
                            field, new Shown(new Field(fields.name(field).text(), value.content()), new ArrayList<>()));
                }
            }
        }
        return newest == null ? null : merged(key, newest, shown);
    }

    private record Shown(Field field, List<Conflict> losers) {}

    private static Merged merged(Key key, Version newest, List<@Nullable Shown> byNumber) {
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
        return new Merged(key, newest.tag(), newest.stamp(), body, conflicts);
    }

    @Override
    public boolean isWithin(Horizon writes) {
        for (EntryScanner entry = new EntryScanner(bytes, 0, bytes.length); entry.next(); ) {
            if (!entry.isKnownTo(writes)) {
                return false;
            }
        }
        return true;
    }

    @Override
    public long readThrough() {
        return bytes.length;
    }

    /** Whether one clock's writes brought all of it. */
    public boolean isAllBy(long clock) {
        for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
            long author = switch (Entry.read(bytes, in)) {
                case Version version -> version.clock();
                case Removal removal -> removal.removerClock();
            };
            if (author != clock) {
                return false;
            }
        }
        return true;
    }

    public boolean isEmpty() {
        return bytes.length == 0;
    }

    /** What is left of each write, highest stamp first. */
    List<Version> survivors() {
        List<Version> versions = new ArrayList<>();
        // A contended record has thousands of removals and few values, so removals are passed over unless they matter.
        int firstRemoval = bytes.length;
        for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
            int kind = in.oneByte();
            if (kind == Removal.KIND) {
                firstRemoval = Math.min(firstRemoval, in.position() - 1);
                in.fixedLong();
                in.varLong();
                Removal.skipRest(in);
            } else {
                versions.add(Version.read(kind, bytes, in));
            }
        }
        return Reducer.reduce(
                versions,
                firstRemoval == bytes.length ? new Removals(List.of()) : removalsAimedAt(versions, firstRemoval));
    }

    private Removals removalsAimedAt(List<Version> versions, int from) {
        // Counted down from the top, as the table keeps the highest of the values that it is given.
        LongTable oldestTicks = new LongTable(versions.size());
        versions.forEach(version -> oldestTicks.raise(version.clock(), Long.MAX_VALUE - version.tick()));
        List<Removal> removals = new ArrayList<>();
        for (ByteReader in = new ByteReader(bytes, from, bytes.length - from); in.remaining() > 0; ) {
            int kind = in.oneByte();
            if (kind != Removal.KIND) {
                Version.read(kind, bytes, in);
                continue;
            }
            long clock = in.fixedLong();
            long tick = in.varLong();
            if (tick >= Long.MAX_VALUE - oldestTicks.get(clock)) {
                removals.add(Removal.readRest(clock, tick, bytes, in));
            } else {
                Removal.skipRest(in);
            }
        }
        return new Removals(removals);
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
