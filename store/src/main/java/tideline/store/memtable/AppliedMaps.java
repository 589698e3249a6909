package tideline.store.memtable;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.TickRanges;
import tideline.record.range.Scope;
import tideline.record.update.UpdatedFields;

/**
 * Which writes some rows add up to.
 *
 * @param highestStamp of all those writes, including any that left no value behind
 * @param scope the records that have rows. The map also counts the writes to all others
 */
public record AppliedMaps(ClockMap map, long highestStamp, ReclaimProgress reclaimProgress, Scope scope) {
    private static final int FORMAT = 1;

    /** A store has this from its first overflow on, and until then versions that know no overflows can still open it. */
    private static final int FORMAT_WITH_OVERFLOWS = 2;

    /** And this from its first reclaimed tombstone on, which an older version would go on to send trimmed snapshots without. */
    private static final int FORMAT_WITH_RECLAMATION = 3;

    /** And this while it has a scope, since an older version would take it for a full store. */
    private static final int FORMAT_WITH_SCOPE = 4;

    /** And this from its first counter or set on. The label then ends with the store's {@link UpdatedFields}. */
    private static final int FORMAT_WITH_UPDATES = 5;

    /** Follows a label of any format if its filter is complete. Release 0.5.0 ignores it, and could save a filter that was not. */
    private static final int FILTER_IS_COMPLETE = 1;

    static boolean allowsOverflows(byte @Nullable [] label) {
        return label != null && label[0] >= FORMAT_WITH_OVERFLOWS;
    }

    public static AppliedMaps fromLabel(byte @Nullable [] label) {
        return fromLabel(label, new UpdatedFields());
    }

    /** @param updated is given the label's filter */
    static AppliedMaps fromLabel(byte @Nullable [] label, UpdatedFields updated) {
        if (label == null || label.length == 0) {
            return new AppliedMaps(ClockMap.EMPTY, 0, ReclaimProgress.NONE, Scope.ALL);
        }
        ByteReader in = new ByteReader(label);
        int format = in.oneByte();
        if (format < FORMAT || format > FORMAT_WITH_UPDATES) {
            throw new IllegalStateException(
                    "the store has format %d, and this version reads up to %d".formatted(format, FORMAT_WITH_UPDATES));
        }
        var maps = new AppliedMaps(
                ClockMap.readFrom(in),
                in.fixedLong(),
                format >= FORMAT_WITH_RECLAMATION ? ReclaimProgress.readFrom(in) : ReclaimProgress.NONE,
                format >= FORMAT_WITH_SCOPE ? Scope.readFrom(in) : Scope.ALL);
        if (format >= FORMAT_WITH_UPDATES) {
            updated.restore(in.sized());
        }
        updated.setComplete(in.remaining() > 0 && in.oneByte() == FILTER_IS_COMPLETE);
        return maps;
    }

    byte[] toLabel(boolean hasOverflows, UpdatedFields updated) {
        // Asked first, since the filter may be completed meanwhile.
        boolean isComplete = updated.isComplete();
        boolean reclaims = !reclaimProgress.map().isEmpty();
        int ofFullStore = reclaims ? FORMAT_WITH_RECLAMATION : hasOverflows ? FORMAT_WITH_OVERFLOWS : FORMAT;
        int format = !updated.isEmpty() ? FORMAT_WITH_UPDATES : scope.isAll() ? ofFullStore : FORMAT_WITH_SCOPE;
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
            out.sized(updated.toBytes());
        }
        if (isComplete) {
            out.oneByte(FILTER_IS_COMPLETE);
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

    AppliedMaps with(Scope changed) {
        return new AppliedMaps(map, highestStamp, reclaimProgress, changed);
    }
}
