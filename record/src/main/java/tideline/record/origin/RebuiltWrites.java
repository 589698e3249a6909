package tideline.record.origin;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Reduction;
import tideline.record.entry.Tombstone;

/**
 * Stands in for writes that no log has any more, from what they left in their record. Each is good only for
 * {@linkplain WriteRemains#copy copying}: it lacks whatever has been replaced since.
 */
public final class RebuiltWrites {
    private static final int BYTES_AT_ONCE = 64 << 10;

    /** Tombstones have no stamps, and need none. */
    private static final long ANY_STAMP = 1;

    private static final class Parts {
        final List<Replaced> replaces = new ArrayList<>();

        @Nullable
        RecordVersion version;
    }

    private RebuiltWrites() {}

    /** The wanted writes of one clock that have left anything in the record, oldest first. */
    public static List<Write> of(Key key, Reduction record, long clock, Predicate<Long> isWantedTick) {
        SortedMap<Long, Parts> byTick = new TreeMap<>();
        for (var some = new ByteWriter(); record.appendSome(BYTES_AT_ONCE, some); some = new ByteWriter()) {
            for (var entry = new EntryScanner(some.buffer(), 0, some.size()); entry.next(); ) {
                if (entry.isTombstone() && entry.removerClock == clock && isWantedTick.test(entry.removerTick)) {
                    byTick.computeIfAbsent(entry.removerTick, _ -> new Parts())
                            .replaces
                            .add(replacedBy(entry.tombstone()));
                } else if (!entry.isTombstone() && entry.clock == clock && isWantedTick.test(entry.tick)) {
                    Parts parts = byTick.computeIfAbsent(entry.tick, _ -> new Parts());
                    parts.version = parts.version == null ? entry.version() : parts.version;
                }
            }
        }
        return byTick.entrySet().stream()
                .map(parts -> writeOf(new Tag(clock, parts.getKey()), key, parts.getValue()))
                .toList();
    }

    private static Replaced replacedBy(Tombstone tombstone) {
        EntrySlice field = tombstone.field();
        return new Replaced(
                new Tag(tombstone.clock(), tombstone.tick()),
                field.isNone() ? List.of() : List.of(field.text()),
                field.isNone(),
                tombstone.afterTick());
    }

    private static Write writeOf(Tag tag, Key key, Parts parts) {
        if (!(parts.version instanceof RecordVersion version)) {
            return new Write(tag, ANY_STAMP, Op.DELETE, Merge.KEEP, key, List.of(), parts.replaces);
        }
        List<EntrySlice> names = version.names().parts();
        List<EntrySlice> values = version.values().parts();
        List<Field> fields = new ArrayList<>();
        for (int i = 0; i < names.size(); i++) {
            if (!names.get(i).isNone()) {
                EntrySlice value = values.get(i);
                fields.add(new Field(names.get(i).text(), value.isNone() ? null : value.content()));
            }
        }
        Op op = version.kind() == RecordVersion.LATEST_WHOLE ? Op.PUT : Op.PATCH;
        Merge merge = version.isKeep() ? Merge.KEEP : Merge.LATEST;
        return new Write(
                tag,
                version.stamp(),
                op,
                merge,
                key,
                fields,
                parts.replaces,
                version.isSparing(),
                version.authorName());
    }
}
