package tideline.sync.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;

/** Reads the kinds of field that several messages share, trusting none of them. */
public final class WireFields {
    /**
     * As many as fit in a message, whatever their ticks. Maps that were each taken at some depot come together into one, and
     * if that were refused, nothing would link again.
     */
    private static final int MAX_MAP_ENTRIES = 450_000;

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

    public static ClockMap bounded(ClockMap map) {
        MalformedException.unless(map.size() <= MAX_MAP_ENTRIES, "map is too large");
        return map;
    }
}
