package tideline.store.memtable;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.TickRanges;
import tideline.record.range.RangeSet;
import tideline.record.update.UpdatedFields;
import tideline.store.api.StoreScope;

/**
 * Which writes some rows add up to.
 *
 * @param highestStamp of all those writes, including any that left no value behind
 */
public record AppliedMaps(ClockMap map, long highestStamp, ReclaimProgress reclaimProgress, StoreScope scope) {
    private static final int FORMAT = 1;

    /** A store has this from its first overflow on, and until then versions that know no overflows can still open it. */
    private static final int FORMAT_WITH_OVERFLOWS = 2;

    /** And this from its first reclaimed tombstone on, which an older version would go on to send trimmed snapshots without. */
    private static final int FORMAT_WITH_RECLAMATION = 3;

    /** And this while it holds only some ranges, which an older version would take for all that there is. */
    private static final int FORMAT_WITH_SCOPE = 4;

    /** And this from its first counter or set on. The label then ends with the store's {@link UpdatedFields}. */
    private static final int FORMAT_WITH_UPDATES = 5;

    static boolean allowsOverflows(byte @Nullable [] label) {
        return label != null && label[0] >= FORMAT_WITH_OVERFLOWS;
    }

    public static AppliedMaps fromLabel(byte @Nullable [] label) {
        if (label == null || label.length == 0) {
            return new AppliedMaps(ClockMap.EMPTY, 0, ReclaimProgress.NONE, StoreScope.FULL);
        }
        return readFrom(new ByteReader(label));
    }

    static UpdatedFields updatedFieldsIn(byte @Nullable [] label) {
        var fields = new UpdatedFields();
        if (label != null && label.length > 0 && label[0] >= FORMAT_WITH_UPDATES) {
            var in = new ByteReader(label);
            readFrom(in);
            fields.restore(in.sized());
        }
        return fields;
    }

    private static AppliedMaps readFrom(ByteReader in) {
        int format = in.oneByte();
        if (format < FORMAT || format > FORMAT_WITH_UPDATES) {
            throw new IllegalStateException(
                    "the store has format %d, and this version reads up to %d".formatted(format, FORMAT_WITH_UPDATES));
        }
        return new AppliedMaps(
                ClockMap.readFrom(in),
                in.fixedLong(),
                format >= FORMAT_WITH_RECLAMATION ? ReclaimProgress.readFrom(in) : ReclaimProgress.NONE,
                format >= FORMAT_WITH_SCOPE ? StoreScope.readFrom(in) : StoreScope.FULL);
    }

    byte[] toLabel(boolean hasOverflows, UpdatedFields updatedFields) {
        byte[] updated = updatedFields.toBytes();
        boolean reclaims = !reclaimProgress.map().isEmpty();
        int ofFullStore = reclaims ? FORMAT_WITH_RECLAMATION : hasOverflows ? FORMAT_WITH_OVERFLOWS : FORMAT;
        int format = updated.length > 0 ? FORMAT_WITH_UPDATES : scope.isFull() ? ofFullStore : FORMAT_WITH_SCOPE;
        ByteWriter out = new ByteWriter().oneByte(format);
        map.writeTo(out);
        out.fixedLong(highestStamp);
        if (format >= FORMAT_WITH_RECLAMATION) {
            reclaimProgress.writeTo(out);
        }
        if (format >= FORMAT_WITH_SCOPE) {
            scope.writeTo(out);
        }
        if (format >= FORMAT_WITH_UPDATES) {
            out.sized(updated);
        }
        return out.toBytes();
    }

    public AppliedMaps advance(List<TickRanges> stretches, long stamp) {
        ClockMap advanced = map;
        for (TickRanges ranges : stretches) {
            advanced = advanced.advance(ranges);
        }
        return new AppliedMaps(advanced, Math.max(highestStamp, stamp), reclaimProgress, scope);
    }

    AppliedMaps join(AppliedMaps other, Lineage lineage) {
        return new AppliedMaps(
                map.join(other.map, lineage),
                Math.max(highestStamp, other.highestStamp),
                reclaimProgress.raisedTo(other.reclaimProgress.map(), lineage),
                scope);
    }

    /** Enough to make this out of an earlier one, by a join. */
    AppliedMaps since(AppliedMaps earlier) {
        return new AppliedMaps(map.notPlainlyIn(earlier.map), highestStamp, ReclaimProgress.NONE, scope);
    }

    AppliedMaps with(ReclaimProgress changed) {
        return new AppliedMaps(map, highestStamp, changed, scope);
    }

    AppliedMaps with(StoreScope changed) {
        return new AppliedMaps(map, highestStamp, reclaimProgress, changed);
    }

    AppliedMaps rescoped(RangeSet ranges, ClockMap logged) {
        return with(scope.changedTo(ranges, map.union(logged)));
    }
}
