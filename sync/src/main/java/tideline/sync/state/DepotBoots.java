package tideline.sync.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import tideline.sync.roster.Roster;
import tideline.sync.state.Surroundings.LinkedPeer;
import tideline.sync.wire.AwaitedBoot;
import tideline.sync.wire.Message.Heartbeat;

/**
 * On a depot: decides, for itself and for its trains, whether the boot that gave a target has ended.
 *
 * <p>The roster's dates cannot order two boots, since a depot may lose its entry and have a wrong clock. But the boots of one
 * depot do not overlap. So another boot that was alive after a target was given is a later boot. Only steady clocks are used.
 */
public final class DepotBoots {
    /** A dead boot seems to be in reach until its silence is reported, or until a healed link has brought fresh reports. */
    private static final long STALE_REPORT_MILLIS = Heartbeat.REPORTED_SILENCE_MILLIS + Heartbeat.SILENCE_MILLIS;

    private record Reached(String depot, long sinceMillis) {}

    private final Roster roster;
    private final Map<Long, Reached> inReach = new HashMap<>();
    private long reportedMillis;
    private ToLongFunction<String> retiredMillis = _ -> Long.MIN_VALUE;
    private List<? extends LinkedPeer> heard = List.of();

    DepotBoots(Roster roster) {
        this.roster = roster;
    }

    /**
     * Takes the view of the fleet, at each tick.
     *
     * @param depotsByBootId those that a chain of reported links leads to
     * @param whenRetired gives the least long for a name that is not retired
     */
    public void noteReports(Map<Long, String> depotsByBootId, ToLongFunction<String> whenRetired, long nowMillis) {
        inReach.keySet().retainAll(depotsByBootId.keySet());
        depotsByBootId.forEach((bootId, depot) -> inReach.putIfAbsent(bootId, new Reached(depot, nowMillis)));
        retiredMillis = whenRetired;
        reportedMillis = nowMillis;
    }

    void noteLinks(List<? extends LinkedPeer> heardDepots) {
        heard = heardDepots;
    }

    /** Nothing ends while a new link has yet to bring its targets, since the later boot's may be among them. */
    public boolean hasEnded(AwaitedBoot awaited) {
        return !inReach.containsKey(awaited.bootId())
                && heard.stream().allMatch(depot -> depot.state().isBriefed() && depot.bootId() != awaited.bootId())
                && (hearsLaterBoot(awaited) || reachesLaterBoot(awaited) || wasRetiredSince(awaited));
    }

    /** Whether some boot of that depot has brought its targets here, or has been in reach for longer than a dead one seems to be. */
    public boolean isInReach(String name) {
        return heard.stream()
                        .anyMatch(depot ->
                                depot.name().equals(name) && depot.state().isBriefed())
                || inReach.values().stream()
                        .anyMatch(bootId -> bootId.depot().equals(name)
                                && bootId.sinceMillis() + STALE_REPORT_MILLIS <= reportedMillis);
    }

    private boolean hearsLaterBoot(AwaitedBoot awaited) {
        return heard.stream()
                .anyMatch(depot ->
                        depot.name().equals(awaited.holder()) && depot.heard().wasAliveAfter(awaited.knownMillis()));
    }

    private boolean reachesLaterBoot(AwaitedBoot awaited) {
        return inReach.values().stream()
                .anyMatch(other -> other.depot().equals(awaited.holder())
                        && Math.max(other.sinceMillis(), awaited.knownMillis()) + STALE_REPORT_MILLIS
                                <= reportedMillis);
    }

    private boolean wasRetiredSince(AwaitedBoot awaited) {
        return roster.isRetired(awaited.holder())
                && retiredMillis.applyAsLong(awaited.holder()) > awaited.knownMillis();
    }
}
