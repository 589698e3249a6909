package tideline.sync.retention;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.sync.wire.Message.HoldReclaiming;

/**
 * The checkpoints that a depot must not reclaim yet, since a transfer that began before them is still advancing. Its
 * first keys can be brought level only by a source that has every tombstone made since. Times are running time.
 */
final class ReclaimHolds {
    /**
     * @param map of the transfer that asked last, for other depots. It is not saved, since they have been told.
     * @param revision when it became news
     */
    private record Hold(long untilMillis, @Nullable ClockMap map, long revision) {}

    private final SortedMap<Long, Hold> byCheckpoint = new TreeMap<>();
    private long revision;

    /** Holds this checkpoint and all after it. A gain within the slack is ignored, or depots would echo each other. */
    boolean extend(long checkpoint, ClockMap map, long untilMillis, long slackMillis) {
        if (byCheckpoint.get(checkpoint) instanceof Hold before && untilMillis <= before.untilMillis() + slackMillis) {
            return false;
        }
        byCheckpoint.put(checkpoint, new Hold(untilMillis, map, ++revision));
        return true;
    }

    boolean holds(long checkpoint) {
        return !byCheckpoint.isEmpty() && byCheckpoint.firstKey() <= checkpoint;
    }

    void expire(long runningMillis) {
        byCheckpoint.values().removeIf(hold -> hold.untilMillis() <= runningMillis);
    }

    long revision() {
        return revision;
    }

    List<HoldReclaiming> since(long told, long runningMillis, long periodMillis) {
        return byCheckpoint.values().stream()
                .<HoldReclaiming>mapMulti((hold, news) -> {
                    if (hold.revision() > told && hold.map() != null && hold.untilMillis() > runningMillis) {
                        news.accept(new HoldReclaiming(
                                hold.map(), Math.ceilDiv(1000 * (hold.untilMillis() - runningMillis), periodMillis)));
                    }
                })
                .toList();
    }

    ByteWriter writeTo(ByteWriter out) {
        out.varLong(byCheckpoint.size());
        byCheckpoint.forEach((checkpoint, hold) -> out.varLong(checkpoint).signedLong(hold.untilMillis()));
        return out;
    }

    /** An older release has saved none. */
    void readFrom(ByteReader in) {
        for (int left = in.remaining() == 0 ? 0 : in.count(1); left > 0; left--) {
            byCheckpoint.put(in.varLong(), new Hold(in.signedLong(), null, 0));
        }
    }
}
