package tideline.lab.rig.scenario;

import static java.util.function.Predicate.not;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import tideline.lab.workload.RecordShape;
import tideline.lab.workload.Workload;
import tideline.record.range.RangeSet;

/**
 * A fleet, its load and a timeline. Times count from the moment the load begins.
 *
 * @param gapMinutes how much of a recorded history each of some trains has missed; empty if the fleet starts with no data
 * @param standIns the replicas whose clients make the writes of the rest of the fleet, after a history
 * @param scoped the trains that hold only a {@linkplain #scopeOf scope}
 * @param serveFlags further flags for every replica
 * @param trainJavaOptions follow the {@code javaOptions} of a train
 * @param steps in order of time
 */
public record Scenario(
        Layout layout,
        Load load,
        Watch watch,
        Map<String, Integer> gapMinutes,
        List<String> standIns,
        List<String> scoped,
        List<String> serveFlags,
        List<String> javaOptions,
        List<String> trainJavaOptions,
        List<Step> steps) {

    /**
     * @param assets the workload's N
     * @param hasLines whether ids begin with their line, and writers keep to regions
     * @param preloadMillis the time over which every asset is put once, on top of the rate; 0 to start empty
     * @param confirmedShare the share of probes that wait until a peer has them
     */
    public record Load(
            int writesPerSecond,
            int assets,
            boolean hasLines,
            long durationMillis,
            long batchEveryMillis,
            long preloadMillis,
            double confirmedShare) {
        public Workload workload(long seed) {
            return new Workload(seed, assets, hasLines ? RecordShape.LINES : RecordShape.RAILWAY);
        }
    }

    /**
     * How closely each replica is watched. Large fleets are watched less closely, to keep the record small.
     *
     * @param exportedShare how much of a full replica's final data is compared
     */
    public record Watch(
            long probeEveryMillis,
            long scanEveryMillis,
            long glanceEveryMillis,
            long sampleEveryMillis,
            boolean followsFeed,
            double exportedShare) {}

    /** One scan must show all of a writer's probes at one instant, and this is the largest page. */
    public static final int MAX_PROBES = 10_000;

    private static final int MAX_BEACONS = 4;
    private static final RangeSet MARKERS = RangeSet.parse(List.of("probes", "beacons", "ends"));

    public Scenario {
        if (load.durationMillis() / watch.probeEveryMillis() >= MAX_PROBES) {
            throw new IllegalArgumentException("a writer may send " + MAX_PROBES + " probes: raise probe-every");
        }
        if (!(watch.exportedShare() > 0 && watch.exportedShare() <= 1)) {
            throw new IllegalArgumentException("exported-share must be above 0, and at most 1");
        }
        if (steps.stream().anyMatch(step -> step.atMillis() > load.durationMillis())) {
            throw new IllegalArgumentException("the timeline must end before the writes do");
        }
    }

    /** A scoped train holds the rig's own records, and its writer's lines. */
    public Workload.Scope scopeOf(String replica, Workload workload) {
        if (!scoped.contains(replica)) {
            return Workload.Scope.FULL;
        }
        if (workload.shape() != RecordShape.LINES) {
            throw new IllegalArgumentException("scoped trains need `lines yes`, or a history of the shape LINES");
        }
        Workload.Scope own = workload.scopeOf(writerOf(replica));
        return new Workload.Scope(own.ranges().union(MARKERS), own.shareOfWrites());
    }

    /** The records of a replica whose final values are compared. */
    public RangeSet exportOf(String replica, Workload workload) {
        return scoped.contains(replica) || watch.exportedShare() == 1
                ? scopeOf(replica, workload).ranges()
                : workload.stretches(watch.exportedShare()).union(MARKERS);
    }

    /** The scoped trains whose final data is compared with this replica's. They are dealt out to the full survivors. */
    public List<String> comparedWith(String replica) {
        List<String> full =
                survivors().stream().filter(not(Set.copyOf(scoped)::contains)).toList();
        return IntStream.range(0, scoped.size())
                .filter(i -> !full.isEmpty() && full.get(i % full.size()).equals(replica))
                .mapToObj(scoped::get)
                .toList();
    }

    /**
     * The workload's number for a replica's writer, or for the first of a stand-in's. A history's writers have used the
     * first numbers, and the same number would make the same edits again.
     */
    public int writerOf(String replica) {
        int index = layout.indexOf(replica);
        return startsFromHistory() ? (index + 1) * Workload.WRITERS : index;
    }

    /** The step that last shaped a replica's links by some time. */
    public Optional<Step> shapeOf(String replica, long atMillis) {
        return steps.reversed().stream()
                .filter(step ->
                        step.action() == Action.SHAPE && step.replica().equals(replica) && step.atMillis() <= atMillis)
                .findFirst();
    }

    public boolean startsFromHistory() {
        return !gapMinutes.isEmpty();
    }

    /**
     * How much of the rate a replica's client makes. After a history, a train with a gap is one writer among the real
     * fleet's, and the stand-ins share what is left.
     */
    public double shareOfRate(String replica) {
        if (!startsFromHistory()) {
            return Workload.shareOf(layout.indexOf(replica), layout.replicas().size());
        }
        if (gapMinutes.containsKey(replica)) {
            return Workload.shareOf(layout.indexOf(replica), Workload.WRITERS);
        }
        double rest =
                1 - gapMinutes.keySet().stream().mapToDouble(this::shareOfRate).sum();
        return standIns.contains(replica) ? rest / standIns.size() : 0;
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
