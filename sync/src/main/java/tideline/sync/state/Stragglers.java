package tideline.sync.state;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.roster.PeerDepots;
import tideline.sync.state.Surroundings.LinkedPeer;

/**
 * The slow depots that this one has stopped waiting for, as if they were cut off. What a straggler announces makes no new
 * target and sets no deadline until it has recovered, and its writes count once another depot announces them. Targets that
 * exist already stay. A slow depot whose writes still come in time is no straggler.
 *
 * <p>Only a depot that hears a majority of the depots on time has stragglers. Otherwise the fault may be its own.
 */
public final class Stragglers {
    /** Longer than one slow moment is remembered. */
    private static final long LASTINGLY_SLOW_MILLIS = 35_000;

    private final Environment env;
    private final PeerDepots depots;

    // Both by boot. A straggler stays one while its link comes and goes.
    private final Map<Long, Long> slowSinceMillis = new TreeMap<>();
    private final Map<Long, String> byBootId = new TreeMap<>();

    private volatile List<String> names = List.of();

    Stragglers(Environment env, PeerDepots depots) {
        this.env = env;
        this.depots = depots;
    }

    public boolean has(long bootId) {
        return byBootId.containsKey(bootId);
    }

    Stream<Long> boots() {
        return byBootId.keySet().stream();
    }

    /** Sorted. From any thread. */
    public List<String> names() {
        return names;
    }

    void review(List<? extends LinkedPeer> linked, Set<Long> slowBootIds, boolean isCurrent) {
        if (slowBootIds.isEmpty() && slowSinceMillis.isEmpty()) {
            return;
        }
        Set<Long> suspects = hearsMajority(linked, slowBootIds) ? slowBootIds : Set.of();
        slowSinceMillis.keySet().retainAll(suspects);
        byBootId.keySet().retainAll(suspects);
        for (LinkedPeer depot : linked) {
            // The backlog of a new link is awaited, unless its depot was a straggler already.
            if (suspects.contains(depot.bootId())
                    && !depot.isSuperseded()
                    && depot.heard().hasYieldedTarget()) {
                long sinceMillis = slowSinceMillis.computeIfAbsent(depot.bootId(), _ -> env.nowMillis());
                // After a stall of the whole fleet some depots recover last, and their backlogs must still be awaited.
                if ((isCurrent || env.nowMillis() - sinceMillis >= LASTINGLY_SLOW_MILLIS)
                        && depot.heard().isHoldingUp(depot.heardMillis())) {
                    byBootId.put(depot.bootId(), depot.name());
                }
            }
            if (!depot.isSuperseded() && byBootId.containsValue(depot.name())) {
                // A depot that has restarted is judged afresh.
                byBootId.entrySet()
                        .removeIf(each -> each.getValue().equals(depot.name()) && each.getKey() != depot.bootId());
            }
        }
        rename(byBootId.values().stream().sorted().toList());
    }

    /** This depot counts itself. */
    private boolean hearsMajority(List<? extends LinkedPeer> linked, Set<Long> slowBootIds) {
        long punctual = linked.stream()
                .filter(depot ->
                        depot.heard().isPunctual() && !depot.isSuperseded() && !slowBootIds.contains(depot.bootId()))
                .count();
        return 2 * (punctual + 1) > depots.names().size() + 1;
    }

    private void rename(List<String> now) {
        if (!now.equals(names)) {
            names = now;
            env.report(new ReplicaEvent.StragglersChanged(now));
        }
    }
}
