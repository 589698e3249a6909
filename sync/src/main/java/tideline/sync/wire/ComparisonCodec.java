package tideline.sync.wire;

import java.util.function.Supplier;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.sync.model.KeyInterval;
import tideline.sync.wire.Message.CheckStore;
import tideline.sync.wire.Message.CompareRange;
import tideline.sync.wire.Message.Comparison;
import tideline.sync.wire.Message.RangeDeclined;
import tideline.sync.wire.Message.RangeDiffers;
import tideline.sync.wire.Message.RangeDigest;
import tideline.sync.wire.Message.StoreChecked;
import tideline.sync.wire.Message.StoreUnsound;

/** The part of the {@link Codec} for comparing records. */
final class ComparisonCodec {
    private ComparisonCodec() {}

    /** @param base the last map that was sent */
    static void write(Comparison message, ClockMap base, ByteWriter out) {
        switch (message) {
            case CompareRange m -> {
                m.keys().writeTo(out.oneByte(0));
                m.map().writeChanges(base, out);
            }
            case RangeDigest m -> {
                KeyInterval.writeBound(m.through(), out.oneByte(1));
                out.fixedLong(m.sum()).list(m.changed(), (hash, _) -> out.fixedLong(hash));
            }
            case RangeDiffers _ -> out.oneByte(2);
            case RangeDeclined _ -> out.oneByte(3);
            case StoreUnsound _ -> out.oneByte(4);
            case CheckStore _ -> out.oneByte(5);
            case StoreChecked _ -> out.oneByte(6);
        }
    }

    static Comparison read(ByteReader in, Supplier<ClockMap> readMap) {
        return switch ((int) in.upTo(6)) {
            case 0 -> new CompareRange(KeyInterval.readFrom(in), readMap.get());
            case 1 -> new RangeDigest(KeyInterval.readBound(in), in.fixedLong(), in.list(ByteReader::fixedLong));
            case 2 -> new RangeDiffers();
            case 3 -> new RangeDeclined();
            case 4 -> new StoreUnsound();
            case 5 -> new CheckStore();
            default -> new StoreChecked();
        };
    }
}
