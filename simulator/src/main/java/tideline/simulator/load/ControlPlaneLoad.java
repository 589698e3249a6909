package tideline.simulator.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.state.StateMemory;
import tideline.sync.wire.Listing;

/**
 * Runs a mesh of depots with thousands of stand-in writers, and prints what each depot's loop costs. Arguments are
 * {@code name=value}; see {@link #DEFAULTS}. Seconds count from the first write.
 */
@SuppressWarnings({"NullAway", "StringSplitter"})
public final class ControlPlaneLoad {
    /**
     * {@code slowness} is how many times slower than this machine each depot is taken to be, and 0 makes the run deterministic.
     * {@code crowd} real trains use one depot, and {@code trains} more are spread over the others. A fault is {@code
     * kind:depots:from:to:amount}, and commas join several. The kinds are {@code slow} (times slower), {@code step} (ms more for
     * each step), {@code disk} and {@code apply} (ms more for each commit, or each batch for the store), {@code pause}, and {@code flap} (runs for so many seconds between pauses
     * of 11 s). Depots are {@code all}, a number, or {@code /n} for every nth.
     */
    private static final String DEFAULTS =
            "depots=60 writers=2400 upload-ms=1000 trains=6 crowd=0 slowness=1 seconds=30 writes-end=9999 every=5 faults= seed=1";

    private static final int FOUNDING_SECONDS = 3;
    private static final int SAMPLE_MILLIS = 250;

    private record Fault(String kind, String depots, long fromMillis, long toMillis, double amount) {
        boolean strikes(int depot) {
            return depots.equals("all")
                    || (depots.startsWith("/")
                            ? depot % Integer.parseInt(depots.substring(1)) == 2
                            : depot == Integer.parseInt(depots));
        }
    }

    /**
     * Medians for a second of a depot that no fault singles out, and shares of all such depots and of their trains.
     *
     * @param lagSeconds the most by which such a depot or train lacked another such depot's writes
     * @param staleSeconds the same for any depot's writes, but only while it said {@code current}
     */
    public record Period(
            long second,
            double depotsCurrent,
            double trainsCurrent,
            double loopMillis,
            double crowdedLoopMillis,
            double busyShare,
            double commitMillis,
            double saves,
            double savedBytes,
            double messages,
            double controlBytes,
            double targets,
            long linksLost,
            double lagSeconds,
            double staleSeconds,
            double crowdedCommitMillis,
            double crowdedSavedBytes,
            int crowdedTargets) {}

    private final Map<String, String> options = new HashMap<>();
    private final Map<String, MeteredReplica> byName = new HashMap<>();
    private final List<MeteredReplica> depots = new ArrayList<>();
    private final List<MeteredReplica> nodes = new ArrayList<>();
    private final List<MeteredReplica> bystanders = new ArrayList<>();
    private final List<MeteredReplica> theirTrains = new ArrayList<>();
    private final List<StandInWriters> writers = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();
    private final List<Listing> roster = new ArrayList<>();
    private final MeteredReplica crowded;
    private long nowMicros;

    public ControlPlaneLoad(String... arguments) {
        for (String each : (DEFAULTS + " " + String.join(" ", arguments)).trim().split(" ")) {
            options.put(each.split("=", 2)[0], each.split("=", 2)[1]);
        }
        Arrays.stream(options.get("faults").split(","))
                .filter(each -> !each.isEmpty())
                .map(each -> (each + ":0").split(":"))
                .forEach(f -> faults.add(new Fault(
                        f[0],
                        f[1],
                        Long.parseLong(f[2]) * 1_000,
                        Long.parseLong(f[3]) * 1_000,
                        Double.parseDouble(f[4]))));
        int count = number("depots");
        List<String> names =
                IntStream.range(0, count).mapToObj("depot-%03d"::formatted).toList();
        int each = number("writers") / count;
        int[] homes = IntStream.range(0, number("trains") + number("crowd"))
                .map(i -> i < number("trains") ? (1 + i * count / number("trains")) % count : 3)
                .toArray();
        for (int i = 0; i < count; i++) {
            String name = names.get(i);
            roster.add(MeteredReplica.listingOf(name, Role.DEPOT, others(names, name)));
            for (int writer = 0; writer < each; writer++) {
                List<String> contacts = List.of(name, names.get((i + 1) % count));
                roster.add(MeteredReplica.listingOf(StandInWriters.nameOf(name, writer), Role.TRAIN, contacts));
            }
        }
        for (int i = 0; i < homes.length; i++) {
            roster.add(MeteredReplica.listingOf("train-" + i, Role.TRAIN, List.of(names.get(homes[i]))));
        }
        for (int i = 0; i < count; i++) {
            MeteredReplica depot = add(names.get(i), Role.DEPOT, others(names, names.get(i)));
            depots.add(depot);
            writers.add(new StandInWriters(depot, each, number("seed") * 7_919L + i));
            if (!isSingledOut(i)) {
                bystanders.add(depot);
            }
        }
        crowded = depots.get(3);
        for (int i = 0; i < homes.length; i++) {
            MeteredReplica train = add("train-" + i, Role.TRAIN, List.of(names.get(homes[i])));
            if (!isSingledOut(homes[i])) {
                theirTrains.add(train);
            }
        }
    }

    private static List<String> others(List<String> names, String name) {
        return names.stream().filter(peer -> !peer.equals(name)).toList();
    }

    public static void main(String[] arguments) {
        var load = new ControlPlaneLoad(arguments);
        System.out.println("# " + String.join(" ", arguments));
        System.out.println(
                "second depots% trains% loop-ms crowded-ms busy% commit-ms saves saved-KB messages control-KB targets links-lost lag-s stale-s | crowded: commit-ms saved-KB targets");
        load.run(p -> System.out.printf(
                "%6d %7.0f %7.0f %7.1f %10.1f %5.0f %9.1f %5.1f %8.0f %8.0f %10.1f %7.0f %10d %5.1f %7.1f | %18.1f %8.0f %7d%n",
                p.second(),
                100 * p.depotsCurrent(),
                100 * p.trainsCurrent(),
                p.loopMillis(),
                p.crowdedLoopMillis(),
                100 * p.busyShare(),
                p.commitMillis(),
                p.saves(),
                p.savedBytes() / 1e3,
                p.messages(),
                p.controlBytes() / 1e3,
                p.targets(),
                p.linksLost(),
                p.lagSeconds(),
                p.staleSeconds(),
                p.crowdedCommitMillis(),
                p.crowdedSavedBytes() / 1e3,
                p.crowdedTargets()));
    }

    public void run(java.util.function.Consumer<Period> results) {
        advance(FOUNDING_SECONDS * 1_000L);
        while (nodes.stream().anyMatch(node -> node.replica.state() != ReplicaState.CURRENT)) {
            if (nowMicros > 60_000_000) {
                throw new IllegalStateException("the fleet did not form");
            }
            advance(1_000);
        }
        long startMillis = nowMicros / 1_000;
        for (StandInWriters each : writers) {
            each.untilMillis = startMillis + 1_000L * number("writes-end");
            each.start(number("upload-ms"));
        }
        for (int second = 0; second < number("seconds"); second += number("every")) {
            results.accept(measure(startMillis, number("every")));
        }
    }

    private Period measure(long startMillis, int seconds) {
        for (MeteredReplica node : nodes) {
            node.loop.loopNanos = node.loop.commitNanos = node.loop.busyMicros = 0;
            node.saves = node.savedBytes = node.linksLost = 0;
            node.sent.clear();
        }
        int samples = seconds * 1_000 / SAMPLE_MILLIS;
        double depotsCurrent = 0;
        double trainsCurrent = 0;
        long lagMillis = 0;
        long staleMillis = 0;
        for (int i = 0; i < samples; i++) {
            applyFaults(nowMicros / 1_000 - startMillis);
            advance(SAMPLE_MILLIS);
            depotsCurrent += shareCurrent(bystanders) / samples;
            trainsCurrent += shareCurrent(theirTrains) / samples;
            for (MeteredReplica node : java.util.stream.Stream.concat(bystanders.stream(), theirTrains.stream())
                    .toList()) {
                boolean isCurrent = node.replica.state() == ReplicaState.CURRENT;
                for (int from = 0; from < writers.size(); from++) {
                    long millis = writers.get(from).lagMillis(node.store.applied(), nowMicros / 1_000);
                    lagMillis = Math.max(lagMillis, isSingledOut(from) ? 0 : millis);
                    staleMillis = Math.max(staleMillis, isCurrent ? millis : 0);
                }
            }
        }
        if (options.containsKey("verbose")) {
            describe(seconds);
        }
        return new Period(
                (nowMicros / 1_000 - startMillis) / 1_000,
                depotsCurrent,
                trainsCurrent,
                median(node -> node.loop.loopNanos / 1e6) / seconds,
                crowded.loop.loopNanos / 1e6 / seconds,
                median(node -> node.loop.busyMicros / 1e6) / seconds,
                median(node -> node.loop.commitNanos / 1e6) / seconds,
                median(node -> (double) node.saves) / seconds,
                median(node -> (double) node.savedBytes) / seconds,
                median(node -> sumSent(node, 0)) / seconds,
                median(node -> sumSent(node, 1)) / seconds,
                median(node ->
                        node.part("memory", StateMemory.class).backlogs().all().size()),
                depots.stream().mapToLong(node -> node.linksLost).sum(),
                lagMillis / 1e3,
                staleMillis / 1e3,
                crowded.loop.commitNanos / 1e6 / seconds,
                (double) crowded.savedBytes / seconds,
                crowded.part("memory", StateMemory.class).backlogs().all().size());
    }

    private void describe(int seconds) {
        Map<String, long[]> kinds = new TreeMap<>();
        bystanders.forEach(node -> node.sent.forEach((kind, counts) -> {
            String name = (char) (kind & 0xff) + (kind > 0xff ? (kind >> 8 & 0xff) + "." + (kind >> 16) : "");
            long[] sums = kinds.computeIfAbsent(name, _ -> new long[2]);
            sums[0] += counts[0];
            sums[1] += counts[1];
        }));
        double per = (double) seconds * bystanders.size();
        kinds.forEach((kind, sums) -> System.out.printf("  %s %.1f/s %.0fB/s;", kind, sums[0] / per, sums[1] / per));
        Map<String, Integer> waits = new TreeMap<>();
        bystanders.forEach(node -> node.replica.waitingFor().stream()
                .limit(1)
                .forEach(wait -> waits.merge(wait.reason() + ":" + wait.peer(), 1, Integer::sum)));
        System.out.println("\n  waits " + waits);
    }

    private void applyFaults(long millis) {
        for (int i = 0; i < depots.size(); i++) {
            MeteredLoop loop = depots.get(i).loop;
            loop.slowness = Double.parseDouble(options.get("slowness"));
            loop.stepMicros = loop.extraSyncMicros = loop.extraApplyMicros = 0;
            for (Fault fault : faults) {
                if (fault.strikes(i) && millis >= fault.fromMillis() && millis < fault.toMillis()) {
                    long untilMicros = nowMicros + SAMPLE_MILLIS * 1_000L;
                    long phaseMillis = (millis - fault.fromMillis()) % (11_000 + (long) (fault.amount() * 1_000));
                    switch (fault.kind()) {
                        case "slow" -> loop.slowness *= fault.amount();
                        case "step" -> loop.stepMicros = (long) (fault.amount() * 1_000);
                        case "disk" -> loop.extraSyncMicros = (long) (fault.amount() * 1_000);
                        case "apply" -> loop.extraApplyMicros = (long) (fault.amount() * 1_000);
                        case "pause" -> loop.pauseUntil(untilMicros);
                        case "flap" -> loop.pauseUntil(phaseMillis < 11_000 ? untilMicros : 0);
                        default -> throw new IllegalArgumentException(fault.kind());
                    }
                }
            }
        }
    }

    private void advance(long millis) {
        for (long endMicros = nowMicros + millis * 1_000; nowMicros < endMicros; ) {
            nowMicros += MeteredReplica.LATENCY_MICROS;
            (options.containsKey("parallel") ? nodes.parallelStream() : nodes.stream())
                    .forEach(node -> node.loop.runUntil(nowMicros));
            for (MeteredReplica node : nodes) {
                node.letters.forEach(letter -> letter.to().loop.beside(letter.atMicros(), letter.arrival()));
                node.letters.clear();
            }
        }
    }

    private boolean isSingledOut(int depot) {
        return faults.stream().anyMatch(fault -> !fault.depots().equals("all") && fault.strikes(depot));
    }

    private MeteredReplica add(String name, Role role, List<String> peers) {
        var node = new MeteredReplica(name, role, peers, roster, byName::get, number("seed") * 104_729L + nodes.size());
        byName.put(name, node);
        nodes.add(node);
        return node;
    }

    private int number(String option) {
        return Integer.parseInt(options.get(option));
    }

    private double median(ToDoubleFunction<MeteredReplica> figure) {
        return bystanders.stream().mapToDouble(figure).sorted().toArray()[bystanders.size() / 2];
    }

    /** All but the messages that carry writes. */
    private static double sumSent(MeteredReplica node, int column) {
        return node.sent.entrySet().stream()
                .filter(kind -> kind.getKey() != 'W')
                .mapToDouble(kind -> kind.getValue()[column])
                .sum();
    }

    private static double shareCurrent(List<MeteredReplica> some) {
        return some.stream()
                        .filter(node -> node.replica.state() == ReplicaState.CURRENT)
                        .count()
                / (double) Math.max(1, some.size());
    }
}
