package tideline.files.link;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;

/**
 * Rendezvous hashing. Each group of files has its own order of the depots, and the first few keep it. Two depots are in the same
 * order on every replica, whatever else its roster lists, and a new or retired depot moves only its own share of the files.
 */
public final class DepotRanking {
    private record Scored(String depot, long score) {}

    private DepotRanking() {}

    public static List<String> of(int group, List<String> depots) {
        return depots.stream()
                .map(depot -> new Scored(depot, scoreOf(group, depot)))
                .sorted(Comparator.comparingLong(Scored::score).thenComparing(Scored::depot))
                .map(Scored::depot)
                .toList();
    }

    private static long scoreOf(int group, String depot) {
        byte[] both = new ByteWriter().fixedLong(group).string(depot).toBytes();
        return ByteBuffer.wrap(Checksums.sha256().digest(both)).getLong();
    }
}
