package tideline.record.block;

import java.util.UUID;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.clock.ClockMap;

/** A large map that the {@link Needs} of several seals share, and name by its hash. */
public record BaseMap(UUID id, ClockMap map) {
    public static BaseMap of(ClockMap map) {
        var out = new ByteWriter();
        map.writeTo(out);
        return new BaseMap(readId(new ByteReader(Checksums.sha256().digest(out.toBytes()))), map);
    }

    public static UUID readId(ByteReader in) {
        return new UUID(in.fixedLong(), in.fixedLong());
    }

    public static void writeId(UUID id, ByteWriter out) {
        out.fixedLong(id.getMostSignificantBits()).fixedLong(id.getLeastSignificantBits());
    }
}
