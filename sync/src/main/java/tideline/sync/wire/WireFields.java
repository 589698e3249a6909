package tideline.sync.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;

/** Reads the kinds of field that several messages share, trusting none of them. */
final class WireFields {
    /** Forty times the fleet that this was built for. It bounds what a peer can make a link remember. */
    private static final int MAX_MAP_ENTRIES = 100_000;

    private WireFields() {}

    static <E extends Enum<E>> E readEnum(ByteReader in, E[] values) {
        return values[(int) in.upTo(values.length - 1)];
    }

    static <T> List<T> readUpTo(int most, Function<ByteReader, T> readItem, ByteReader in) {
        List<T> items = new ArrayList<>();
        for (long left = in.upTo(most); left > 0; left--) {
            items.add(readItem.apply(in));
        }
        return items;
    }

    static ClockMap readMap(ClockMap base, ByteReader in) {
        return bounded(ClockMap.readChanges(base, in));
    }

    static ClockMap bounded(ClockMap map) {
        MalformedException.unless(map.size() <= MAX_MAP_ENTRIES, "map is too large");
        return map;
    }
}
