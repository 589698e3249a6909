package tideline.store.memtable;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.TickRanges;

/**
 * Which writes some rows add up to.
 *
 * @param highestStamp of all those writes, including any that left no value behind
 */
public record AppliedMaps(ClockMap map, long highestStamp, ReclaimProgress reclaimProgress) {
    private static final int FORMAT = 1;

    /** A store has this from its first overflow on, and until then versions that know no overflows can still open it. */
    private static final int FORMAT_WITH_OVERFLOWS = 2;

    /** And this from its first reclaimed tombstone on, which an older version would go on to send trimmed snapshots without. */
    private static final int FORMAT_WITH_RECLAMATION = 3;

    static boolean allowsOverflows(byte @Nullable [] label) {
        return label != null && label[0] >= FORMAT_WITH_OVERFLOWS;
    }

    public static AppliedMaps fromLabel(byte @Nullable [] label) {
        if (label == null || label.length == 0) {
            return new AppliedMaps(ClockMap.EMPTY, 0, ReclaimProgress.NONE);
        }
        ByteReader in = new ByteReader(label);
        int format = in.oneByte();
        if (format < FORMAT || format > FORMAT_WITH_RECLAMATION) {
            throw new IllegalStateException("the store has format %d, and this version reads up to %d"
                    .formatted(format, FORMAT_WITH_RECLAMATION));
        }
        return new AppliedMaps(
                ClockMap.readFrom(in),
                in.fixedLong(),
                format == FORMAT_WITH_RECLAMATION ? ReclaimProgress.readFrom(in) : ReclaimProgress.NONE);
    }

    byte[] toLabel(boolean hasOverflows) {
        boolean reclaims = !reclaimProgress.map().isEmpty();
        ByteWriter out = new ByteWriter()
                .oneByte(reclaims ? FORMAT_WITH_RECLAMATION : hasOverflows ? FORMAT_WITH_OVERFLOWS : FORMAT);
        map.writeTo(out);
        out.fixedLong(highestStamp);
        if (reclaims) {
            reclaimProgress.writeTo(out);
        }
        return out.toBytes();
    }

    public AppliedMaps advance(List<TickRanges> stretches, long stamp) {
        ClockMap advanced = map;
        for (TickRanges ranges : stretches) {
            advanced = advanced.advance(ranges);
        }
        return new AppliedMaps(advanced, Math.max(highestStamp, stamp), reclaimProgress);
    }

    AppliedMaps join(AppliedMaps other, Lineage lineage) {
        return new AppliedMaps(
                map.join(other.map, lineage),
                Math.max(highestStamp, other.highestStamp),
                reclaimProgress.raisedTo(other.reclaimProgress.map(), lineage));
    }

    /** Enough to make this out of an earlier one, by a join. */
    AppliedMaps since(AppliedMaps earlier) {
        return new AppliedMaps(map.notPlainlyIn(earlier.map), highestStamp, ReclaimProgress.NONE);
    }

    AppliedMaps with(ReclaimProgress changed) {
        return new AppliedMaps(map, highestStamp, changed);
    }
}
