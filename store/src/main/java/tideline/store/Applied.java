package tideline.store;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Spans;

/**
 * Which writes some rows add up to.
 *
 * @param highestStamp of all those writes, including any that left no value behind
 */
record Applied(ClockMap map, long highestStamp, Reclamation reclamation) {
    private static final int FORMAT = 1;

    /** A store has this from its first blob on, and until then versions that know no blobs can still open it. */
    private static final int FORMAT_WITH_BLOBS = 2;

    /** And this from its first reclaimed removal on, which an older version would go on to send trimmed snapshots without. */
    private static final int FORMAT_WITH_RECLAMATION = 3;

    static boolean allowsBlobs(byte @Nullable [] label) {
        return label != null && label[0] >= FORMAT_WITH_BLOBS;
    }

    static Applied fromLabel(byte @Nullable [] label) {
        if (label == null) {
            return new Applied(ClockMap.EMPTY, 0, Reclamation.NONE);
        }
        ByteReader in = new ByteReader(label);
        int format = in.oneByte();
        if (format < FORMAT || format > FORMAT_WITH_RECLAMATION) {
            throw new IllegalStateException("the store has format %d, and this version reads up to %d"
                    .formatted(format, FORMAT_WITH_RECLAMATION));
        }
        return new Applied(
                ClockMap.readFrom(in),
                in.fixedLong(),
                format == FORMAT_WITH_RECLAMATION ? Reclamation.readFrom(in) : Reclamation.NONE);
    }

    byte[] toLabel(boolean hasBlobs) {
        boolean reclaims = !reclamation.map().isEmpty();
        ByteWriter out =
                new ByteWriter().oneByte(reclaims ? FORMAT_WITH_RECLAMATION : hasBlobs ? FORMAT_WITH_BLOBS : FORMAT);
        map.writeTo(out);
        out.fixedLong(highestStamp);
        if (reclaims) {
            reclamation.writeTo(out);
        }
        return out.toBytes();
    }

    Applied advance(List<Spans> stretches, long stamp) {
        ClockMap advanced = map;
        for (Spans spans : stretches) {
            advanced = advanced.advance(spans);
        }
        return new Applied(advanced, Math.max(highestStamp, stamp), reclamation);
    }

    Applied join(Applied other, Lineage lineage) {
        return new Applied(
                map.join(other.map, lineage),
                Math.max(highestStamp, other.highestStamp),
                reclamation.raisedTo(other.reclamation.map(), lineage));
    }

    /** Enough to make this out of an earlier one, by a join. */
    Applied since(Applied earlier) {
        return new Applied(map.notPlainlyIn(earlier.map), highestStamp, Reclamation.NONE);
    }

    Applied with(Reclamation changed) {
        return new Applied(map, highestStamp, changed);
    }
}
