package tideline.record.projection;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Reduction;
import tideline.record.merge.RecordState;

/**
 * What a large record has in some of its fields, with {@linkplain ValueDigest digests} for values. Each field merges alone, so a write that names only
 * those fares here as it does in the whole record.
 *
 * <p>But a write may also remove all of a clock's values, and its copy depends on whether any are left. So each clock's
 * oldest version with a value in the other fields, and its oldest without, each keep a cell that stands in for those.
 */
public final class FieldOutline {
    /** Tens of thousands of fields. Merging takes up to twenty times as much. */
    private static final int MOST_BYTES = 2 << 20;

    private static final int STEP_BYTES = 256 << 10;
    private static final EntrySlice SOME_VALUE = EntrySlice.of("0");

    private record StandIn(long clock, boolean hasValue) {}

    private final Predicate<EntrySlice> isWanted;
    private final ByteWriter out = new ByteWriter();

    /** These are held back until it is known which they are. */
    private final Map<StandIn, RecordVersion> oldest = new LinkedHashMap<>();

    private FieldOutline(Predicate<EntrySlice> isWanted) {
        this.isWanted = isWanted;
    }

    /** Null if it is too large even so. */
    public static @Nullable RecordState of(Reduction entries, Predicate<EntrySlice> isWanted) {
        return new FieldOutline(isWanted.or(EntrySlice::isNone)).read(entries);
    }

    private @Nullable RecordState read(Reduction entries) {
        for (var some = new ByteWriter(); entries.appendSome(STEP_BYTES, some); some.clear()) {
            for (var entry = new EntryScanner(some.buffer(), 0, some.size()); entry.next(); ) {
                if (!entry.isTombstone()) {
                    add(entry.version());
                } else if (isWanted.test(entry.tombstone().field())) {
                    out.raw(entry.bytes, entry.from, entry.end - entry.from);
                }
            }
            if (out.size() > MOST_BYTES) {
                return null;
            }
        }
        // Of two entries for one write, the first counts.
        var all = new ByteWriter();
        oldest.forEach((kind, version) ->
                withStandIn(version, kind.hasValue(), all.size()).writeTo(all));
        return new RecordState(all.raw(out.buffer(), 0, out.size()).toBytes());
    }

    private void add(RecordVersion version) {
        List<EntrySlice> allNames = version.names().parts();
        List<EntrySlice> allValues = version.values().parts();
        var names = new ByteWriter();
        var values = new ByteWriter();
        boolean hasOthers = false;
        boolean hasOtherValue = false;
        for (int i = 0; i < allNames.size(); i++) {
            if (isWanted.test(allNames.get(i))) {
                allNames.get(i).writeTo(names);
                if (allValues.get(i).isNone()) {
                    EntrySlice.NONE.writeTo(values);
                } else {
                    EntrySlice.write(ValueDigest.of(allValues.get(i).content()), values);
                }
            } else {
                hasOthers = true;
                hasOtherValue |= !allValues.get(i).isNone();
            }
        }
        RecordVersion kept = version.with(sliceOf(names), sliceOf(values));
        var kind = new StandIn(version.clock(), hasOtherValue);
        if (hasOthers && !(oldest.get(kind) instanceof RecordVersion older && older.tick() <= version.tick())) {
            kept = oldest.put(kind, kept);
        }
        if (kept != null && (kept.names().size() > 0 || kept.kind() == RecordVersion.LATEST_WHOLE)) {
            kept.writeTo(out);
        }
    }

    /** Its name is no UTF-8, and is used once, so nothing hides or replaces it by name. A claim must stay last. */
    private static RecordVersion withStandIn(RecordVersion version, boolean hasValue, int number) {
        var names = new ByteWriter();
        EntrySlice.write(new ByteWriter().oneByte(0xff).varLong(number).toBytes(), names);
        version.names().writeTo(names);
        var values = new ByteWriter();
        (hasValue ? SOME_VALUE : EntrySlice.NONE).writeTo(values);
        version.values().writeTo(values);
        return version.with(sliceOf(names), sliceOf(values));
    }

    private static EntrySlice sliceOf(ByteWriter bytes) {
        return new EntrySlice(bytes.buffer(), 0, bytes.size());
    }
}
