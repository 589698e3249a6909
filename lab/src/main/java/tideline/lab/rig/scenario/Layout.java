package tideline.lab.rig.scenario;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.sync.model.Role;

/**
 * Who is in the fleet, and who dials whom. Trains are dealt to their home depots in runs, so {@code train-1..78} are
 * the trains of the first depots. A depot lists all other depots, and a train three.
 *
 * @param regionDepots trains fail over only among this many neighbouring depots
 * @param yards groups of trains, in each of which all are neighbours
 */
public record Layout(List<Integer> trainsOfDepots, int regionDepots, List<List<String>> yards) {
    private static final String DEPOT = "depot-";
    private static final String TRAIN = "train-";

    static final int REGION_DEPOTS = 6;

    /** How many trains a depot counts for when replicas are shared out among hosts. */
    private static final int DEPOT_WEIGHT = 3;

    public Layout {
        if (trainsOfDepots.isEmpty() || Collections.min(trainsOfDepots) < 0) {
            throw new IllegalArgumentException("a fleet needs a depot");
        }
        if (regionDepots < 1) {
            throw new IllegalArgumentException("a region needs a depot");
        }
    }

    public Layout(List<Integer> trainsOfDepots) {
        this(trainsOfDepots, REGION_DEPOTS, List.of());
    }

    /** With the trains dealt evenly. */
    public Layout(int depots, int trains) {
        this(IntStream.range(0, depots)
                .mapToObj(depot -> Math.ceilDiv((depot + 1) * trains, depots) - Math.ceilDiv(depot * trains, depots))
                .toList());
    }

    public int depots() {
        return trainsOfDepots.size();
    }

    public int trains() {
        return trainsOfDepots.stream().mapToInt(Integer::intValue).sum();
    }

    public static Role role(String replica) {
        return replica.startsWith(DEPOT) ? Role.DEPOT : Role.TRAIN;
    }

    /** Depots first, then trains. */
    public List<String> replicas() {
        return Stream.concat(names(DEPOT, depots()), names(TRAIN, trains())).toList();
    }

    /** The replica's place in {@link #replicas()}. */
    public int indexOf(String replica) {
        boolean depot = role(replica) == Role.DEPOT;
        int number = replica.matches("(depot|train)-\\d{1,6}") ? number(replica) : 0;
        if (number < 1 || number > (depot ? depots() : trains())) {
            throw new IllegalArgumentException("there is no " + replica + " in this fleet");
        }
        return number - 1 + (depot ? 0 : depots());
    }

    /** The depots that a replica dials, in order of preference. */
    public List<String> peersOf(String replica) {
        int self = number(replica) - 1;
        Stream<Integer> peers = switch (role(replica)) {
            case DEPOT -> IntStream.range(0, depots()).boxed().filter(peer -> peer != self);
            case TRAIN -> depotsOfTrain(self);
        };
        return peers.distinct().map(depot -> DEPOT + (depot + 1)).toList();
    }

    public List<String> neighboursOf(String replica) {
        return yards.stream()
                .filter(yard -> yard.contains(replica))
                .flatMap(List::stream)
                .filter(other -> !other.equals(replica))
                .distinct()
                .toList();
    }

    /**
     * Which replicas each host runs: the depots evenly spaced, then each train on the least loaded host.
     *
     * @param depotsAlone whether the first hosts get a depot each and no train, as when their links are capped
     */
    public List<List<String>> shareOut(int hosts, boolean depotsAlone) {
        List<List<String>> shares =
                Stream.<List<String>>generate(ArrayList::new).limit(hosts).toList();
        int[] load = new int[hosts];
        for (int depot = 0; depot < depots(); depot++) {
            int host = depotsAlone ? depot % hosts : depot * hosts / depots();
            shares.get(host).add(DEPOT + (depot + 1));
            load[host] += depotsAlone ? trains() : DEPOT_WEIGHT;
        }
        PriorityQueue<Integer> lightestFirst = new PriorityQueue<>(
                Comparator.<Integer>comparingInt(host -> load[host]).thenComparing(host -> host));
        IntStream.range(0, hosts).forEach(lightestFirst::add);
        for (String train : names(TRAIN, trains()).toList()) {
            int host = lightestFirst.remove();
            shares.get(host).add(train);
            load[host]++;
            lightestFirst.add(host);
        }
        return shares;
    }

    /** Neighbouring trains have different second choices, so a dead depot's trains spread over its region. */
    private Stream<Integer> depotsOfTrain(int train) {
        int home = homeOf(train);
        int regionStart = home - home % regionDepots;
        int regionSize = Math.min(regionDepots, depots() - regionStart);
        int others = Math.max(1, regionSize - 1);
        return Stream.of(0, 1 + train % others, 1 + (train + 1) % others)
                .map(offset -> regionStart + (home - regionStart + offset) % regionSize);
    }

    private int homeOf(int train) {
        int home = 0;
        for (int before = trainsOfDepots.getFirst(); before <= train; before += trainsOfDepots.get(home)) {
            home++;
        }
        return home;
    }

    private static int number(String replica) {
        return Integer.parseInt(replica.substring(replica.indexOf('-') + 1));
    }

    private static Stream<String> names(String prefix, int count) {
        return IntStream.rangeClosed(1, count).mapToObj(number -> prefix + number);
    }
}
