package tideline.log.outbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.clock.Tag;

/**
 * Codes a map for a reader who has a similar one. An unchanged head costs nothing, unlike in {@link
 * ClockMap#writeChanges}, so a commit in a tunnel takes one byte for its needs, however large the fleet is.
 *
 * <pre>size  changed heads  0  new heads, as a map</pre>
 *
 * <p>A size of 0 means the same map. A changed head is {@code 2 * rise + 1} if it follows the previous changed head, and
 * otherwise {@code 2 * rise + 2} and the number of unchanged heads between the two. A rise of 0 drops the head.
 */
final class MapChanges {
    private static final int FEW = 8;

    private MapChanges() {}

    /** Whether the two differ in so few heads that the changes take only some dozens of bytes. */
    static boolean areFew(ClockMap map, ClockMap base) {
        int differences = 0;
        int i = 0;
        int j = 0;
        while (i < map.size() && j < base.size() && differences <= FEW) {
            int order = Long.compare(map.clock(i), base.clock(j));
            differences += order == 0 && map.tick(i) == base.tick(j) ? 0 : 1;
            i += order <= 0 ? 1 : 0;
            j += order >= 0 ? 1 : 0;
        }
        return differences + map.size() - i + base.size() - j <= FEW;
    }

    static void write(ClockMap map, ClockMap base, ByteWriter out) {
        if (map.equals(base)) {
            out.varLong(0);
            return;
        }
        var changes = new ByteWriter();
        List<Tag> added = new ArrayList<>();
        int next = 0;
        int unchanged = 0;
        for (int i = 0; i < base.size(); i++) {
            for (; next < map.size() && map.clock(next) < base.clock(i); next++) {
                added.add(new Tag(map.clock(next), map.tick(next)));
            }
            boolean isKept = next < map.size() && map.clock(next) == base.clock(i) && map.tick(next) >= base.tick(i);
            long rise = isKept ? map.tick(next++) - base.tick(i) : 0;
            if (isKept && rise == 0) {
                unchanged++;
            } else if (unchanged == 0) {
                changes.varLong(2 * rise + 1);
            } else {
                changes.varLong(2 * rise + 2).varLong(unchanged);
                unchanged = 0;
            }
        }
        for (; next < map.size(); next++) {
            added.add(new Tag(map.clock(next), map.tick(next)));
        }
        ClockMap.of(added).writeTo(changes.varLong(0));
        out.sized(changes.toBytes());
    }

    /** Returns {@code base} itself if nothing has changed. */
    static ClockMap read(ClockMap base, ByteReader from) {
        byte[] bytes = from.sized();
        if (bytes.length == 0) {
            return base;
        }
        var in = new ByteReader(bytes);
        long[] ticks = new long[base.size()];
        Arrays.setAll(ticks, base::tick);
        int next = 0;
        for (long code; (code = in.upTo(2 * ByteReader.MAX_TICK + 2)) != 0; next++) {
            next += code % 2 == 0 ? (int) in.upTo(ticks.length) : 0;
            MalformedException.unless(next < ticks.length, "a map changes a head that its base lacks");
            long rise = (code - 1) / 2;
            MalformedException.unless(ticks[next] + rise <= ByteReader.MAX_TICK, "a tick is too large");
            ticks[next] = rise == 0 ? 0 : ticks[next] + rise;
        }
        ClockMap map = base.withTicks(ticks).union(ClockMap.readFrom(in));
        in.expectEnd();
        return map;
    }
}
