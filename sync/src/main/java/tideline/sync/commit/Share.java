package tideline.sync.commit;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.host.Environment;
import tideline.sync.wire.Message.Heartbeat;

/**
 * A depot's share of the fleet's newest writes: the heads of those that it has lately logged for its own trains and clients.
 * The shares of all depots add up to about one map. On the loop.
 */
public final class Share {
    /** Any link that is still up has had a heartbeat since, and one that is new has had a whole map. */
    private static final long KEPT_MILLIS = Heartbeat.SILENCE_MILLIS * 3 / 2;

    private record Head(Tag tag, long loggedMillis) {}

    private final Environment env;
    private final Map<Long, Head> byClock = new LinkedHashMap<>();
    private @Nullable ClockMap heads;
    private long nextPruneMillis = Long.MIN_VALUE;

    Share(Environment env) {
        this.env = env;
    }

    public ClockMap heads() {
        if (heads == null) {
            heads = ClockMap.of(byClock.values().stream().map(Head::tag).toList());
        }
        return heads;
    }

    void add(List<Tag> logged) {
        if (!env.isDepot()) {
            return;
        }
        long nowMillis = env.nowMillis();
        if (nowMillis >= nextPruneMillis) {
            nextPruneMillis = nowMillis + KEPT_MILLIS;
            byClock.values().removeIf(head -> nowMillis - head.loggedMillis() >= KEPT_MILLIS);
        }
        logged.forEach(tag -> byClock.put(tag.clock(), new Head(tag, nowMillis)));
        heads = null;
    }
}
