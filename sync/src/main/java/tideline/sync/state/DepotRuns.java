package tideline.sync.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import tideline.sync.roster.Roster;
import tideline.sync.state.Surroundings.LinkedPeer;
import tideline.sync.wire.AwaitedRun;
import tideline.sync.wire.Message.Heartbeat;

/**
 * On a depot: decides, for itself and for its trains, whether the run that gave a target has ended.
 *
 * <p>The roster's dates cannot order two runs, since a depot may lose its entry and have a wrong clock. But the runs of one
 * depot do not overlap. So another run that was alive after a target was given is a later run. Only steady clocks are used.
 */
public final class DepotRuns {
    /** A dead run seems to be in reach until its silence is reported, or until a healed link has brought fresh reports. */
    private static final long STALE_REPORT_MILLIS = Heartbeat.REPORTED_SILENCE_MILLIS + Heartbeat.SILENCE_MILLIS;

    private record Reached(String depot, long sinceMillis) {}

    private final Roster roster;
    private final Map<Long, Reached> inReach = new HashMap<>();
    private long reportedMillis;
    private ToLongFunction<String> retiredMillis = _ -> Long.MIN_VALUE;
    private List<? extends LinkedPeer> heard = List.of();

    DepotRuns(Roster roster) {
        this.roster = roster;
    }

    /**
     * Takes the view of the fleet, at each tick.
     *
     * @param depotsByRun those that a chain of reported links leads to
     * @param whenRetired gives the least long for a name that is not retired
     */
    public void noteReports(Map<Long, String> depotsByRun, ToLongFunction<String> whenRetired, long nowMillis) {
        inReach.keySet().retainAll(depotsByRun.keySet());
        depotsByRun.forEach((run, depot) -> inReach.putIfAbsent(run, new Reached(depot, nowMillis)));
        retiredMillis = whenRetired;
        reportedMillis = nowMillis;
    }

    void noteLinks(List<? extends LinkedPeer> heardDepots) {
        heard = heardDepots;
    }

    /** Nothing ends while a new link has yet to bring its targets, since the later run's may be among them. */
    public boolean hasEnded(AwaitedRun awaited) {
        return !inReach.containsKey(awaited.run())
                && heard.stream().allMatch(depot -> depot.state().isBriefed() && depot.run() != awaited.run())
                && (hearsLaterRun(awaited) || reachesLaterRun(awaited) || wasRetiredSince(awaited));
    }

    /** Whether some run of that depot has brought its targets here, or has been in reach for longer than a dead one seems to be. */
    public boolean isInReach(String name) {
        return heard.stream()
                        .anyMatch(depot ->
                                depot.name().equals(name) && depot.state().isBriefed())
                || inReach.values().stream()
                        .anyMatch(run ->
                                run.depot().equals(name) && run.sinceMillis() + STALE_REPORT_MILLIS <= reportedMillis);
    }

    private boolean hearsLaterRun(AwaitedRun awaited) {
        return heard.stream()
                .anyMatch(depot ->
                        depot.name().equals(awaited.holder()) && depot.heard().wasAliveAfter(awaited.knownMillis()));
    }

    private boolean reachesLaterRun(AwaitedRun awaited) {
        return inReach.values().stream()
                .anyMatch(other -> other.depot().equals(awaited.holder())
                        && Math.max(other.sinceMillis(), awaited.knownMillis()) + STALE_REPORT_MILLIS
                                <= reportedMillis);
    }

    private boolean wasRetiredSince(AwaitedRun awaited) {
        return roster.isRetired(awaited.holder())
                && retiredMillis.applyAsLong(awaited.holder()) > awaited.knownMillis();
    }
}
