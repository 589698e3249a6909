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
record Applied(ClockMap map, long highestStamp) {
    private static final int FORMAT = 1;

    static Applied fromLabel(byte @Nullable [] label) {
        if (label == null) {
            return new Applied(ClockMap.EMPTY, 0);
        }
        ByteReader in = new ByteReader(label);
        int format = in.oneByte();
        if (format != FORMAT) {
            throw new IllegalStateException(
                    "the store has format %d, and this version reads %d".formatted(format, FORMAT));
        }
        return new Applied(ClockMap.readFrom(in), in.fixedLong());
    }

    byte[] toLabel() {
        ByteWriter out = new ByteWriter().oneByte(FORMAT);
        map.writeTo(out);
        return out.fixedLong(highestStamp).toBytes();
    }

    Applied advance(List<Spans> stretches, long stamp) {
        ClockMap advanced = map;
        for (Spans spans : stretches) {
            advanced = advanced.advance(spans);
        }
        return new Applied(advanced, Math.max(highestStamp, stamp));
    }

    Applied join(Applied other, Lineage lineage) {
        return new Applied(map.join(other.map, lineage), Math.max(highestStamp, other.highestStamp));
    }
}
