package tideline.sync.commit;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.block.Block;
import tideline.sync.host.Environment;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Peer;

/**
 * A depot's share of the fleet's newest writes: the heads of those that it has lately logged for its own trains and clients.
 * The shares of all depots add up to about one map. A share also has the {@linkplain RelayedWrites witnesses} of other depots'
 * writes that are held up here. On the loop.
 */
public final class Share {
    /** Any link that is still up has had a heartbeat since, and one that is new has had a whole map. */
    private static final long KEPT_MILLIS = Heartbeat.SILENCE_MILLIS * 3 / 2;

    private record Head(Tag tag, long loggedMillis) {}

    private final Environment env;
    private final Map<Long, Head> byClock = new LinkedHashMap<>();
    private final RelayedWrites relayed;
    private List<Tag> witnesses = List.of();
    private @Nullable ClockMap heads;
    private long nextPruneMillis = Long.MIN_VALUE;

    Share(Environment env) {
        this.env = env;
        relayed = new RelayedWrites(env);
    }

    public ClockMap heads() {
        if (heads == null) {
            heads = ClockMap.of(byClock.values().stream().map(Head::tag).toList());
            for (Tag witness : witnesses) {
                heads = heads.union(ClockMap.of(List.of(witness)));
            }
        }
        return heads;
    }

    /** Twice a second, with the streams to other depots. */
    public void reviewWitnesses(List<RelayedWrites.Stream> streams) {
        List<Tag> found = relayed.witnessesFor(streams);
        if (!found.equals(witnesses)) {
            witnesses = found;
            heads = null;
        }
    }

    void add(RemoteBatch.Logged logged, RemoteBatch.Origin origin) {
        if (env.isDepot()) {
            for (Block block : logged.fresh()) {
                if (origin.depot() instanceof Peer source) {
                    relayed.add(block.ranges(), source.name(), logged.logEnd());
                } else {
                    add(block.ranges().lastTags());
                }
            }
        }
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
