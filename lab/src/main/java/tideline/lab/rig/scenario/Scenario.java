package tideline.lab.rig.scenario;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import tideline.lab.workload.Workload;
import tideline.sync.model.Role;

/**
 * A fleet, its load and a timeline. Times count from the moment the load begins.
 *
 * @param gapMinutes how much of a recorded history each of some trains has missed; empty if the fleet starts with no data
 * @param serveFlags further flags for every replica
 * @param steps in order of time
 */
public record Scenario(
        Layout layout,
        Load load,
        Watch watch,
        Map<String, Integer> gapMinutes,
        List<String> serveFlags,
        List<String> javaOptions,
        List<Step> steps) {

    /**
     * @param assets the workload's N
     * @param preloadMillis the time over which every asset is put once, on top of the rate; 0 to start empty
     * @param confirmedShare the share of probes that wait until a peer has them
     */
    public record Load(
            int writesPerSecond,
            int assets,
            long durationMillis,
            long batchEveryMillis,
            long preloadMillis,
            double confirmedShare) {}

    /** How closely each replica is watched. Large fleets are watched less closely, to keep the record small. */
    public record Watch(
            long probeEveryMillis,
            long scanEveryMillis,
            long glanceEveryMillis,
            long sampleEveryMillis,
            boolean followsFeed) {}

    /** One scan must show all of a writer's probes at one instant, and this is the largest page. */
    public static final int MAX_PROBES = 10_000;

    private static final int MAX_BEACONS = 4;

    public Scenario {
        if (load.durationMillis() / watch.probeEveryMillis() >= MAX_PROBES) {
            throw new IllegalArgumentException("a writer may send " + MAX_PROBES + " probes: raise probe-every");
        }
        if (steps.stream().anyMatch(step -> step.atMillis() > load.durationMillis())) {
            throw new IllegalArgumentException("the timeline must end before the writes do");
        }
    }

    public boolean startsFromHistory() {
        return !gapMinutes.isEmpty();
    }

    /**
     * How much of the rate a replica's client makes. After a history, a train with a gap is one writer among the real
     * fleet's, and the trains that never left stand in for all the others.
     */
    public double shareOfRate(String replica) {
        if (!startsFromHistory()) {
            return Workload.shareOf(layout.indexOf(replica), layout.replicas().size());
        }
        if (gapMinutes.containsKey(replica)) {
            return Workload.shareOf(layout.indexOf(replica), Workload.WRITERS);
        }
        return Layout.role(replica) == Role.TRAIN ? 1.0 / (layout.trains() - gapMinutes.size()) : 0;
    }

    /** The replicas that the timeline leaves running. */
    public List<String> survivors() {
        Set<String> down = new HashSet<>();
        for (Step step : steps) {
            if (step.action() == Action.KILL) {
                down.add(step.replica());
            } else if (step.action() == Action.START) {
                down.remove(step.replica());
            }
        }
        return layout.replicas().stream().filter(name -> !down.contains(name)).toList();
    }

    /** The replicas that stay connected: no fault is aimed at them, nor at the depot that a train prefers. */
    public List<String> undisturbed() {
        Set<String> aimedAt = new HashSet<>();
        for (Step step : steps) {
            if (step.action() != Action.SHAPE && step.action() != Action.SHARE) {
                aimedAt.add(step.replica());
                aimedAt.add(step.peer() == null ? step.replica() : step.peer());
            }
        }
        return layout.replicas().stream()
                .filter(name -> !aimedAt.contains(name) && !aimedAt.contains(anchor(name)))
                .toList();
    }

    /** The few writers whose every batch all replicas watch for, spread over the fleet and left in peace if possible. */
    public List<String> beacons() {
        List<String> undisturbed = undisturbed();
        List<String> candidates = undisturbed.isEmpty() ? layout.replicas() : undisturbed;
        int count = Math.min(MAX_BEACONS, candidates.size());
        return IntStream.range(0, count)
                .mapToObj(i -> candidates.get((2 * i + 1) * candidates.size() / (2 * count)))
                .toList();
    }

    private String anchor(String replica) {
        return switch (Layout.role(replica)) {
            case DEPOT -> replica;
            case TRAIN -> layout.peersOf(replica).getFirst();
        };
    }
}
