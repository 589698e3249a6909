package tideline.simulator.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.wire.Listing;

/** A full mesh of depots, their stand-in writers and a few real trains, on one virtual clock. */
final class LoadedFleet {
    private static final long LEAST_FORMING_MILLIS = 3_000;
    private static final long MOST_FORMING_MILLIS = 60_000;

    /** @param home the number of its depot */
    record Train(MeteredReplica replica, int home) {}

    final List<MeteredReplica> depots = new ArrayList<>();
    final List<Train> trains = new ArrayList<>();
    final List<MeteredReplica> all = new ArrayList<>();

    /** For each depot. */
    final List<StandInWriters> writers = new ArrayList<>();

    private final LoadSettings settings;
    private final Map<String, MeteredReplica> byName = new HashMap<>();
    private final List<Listing> roster = new ArrayList<>();
    private long nowMicros;

    LoadedFleet(LoadSettings settings) {
        this.settings = settings;
        int count = settings.depots;
        int writersEach = settings.writers / count;
        List<String> names =
                IntStream.range(0, count).mapToObj("depot-%03d"::formatted).toList();
        int[] homes = IntStream.range(0, settings.trains + settings.crowd)
                .map(i -> i < settings.trains ? (1 + i * count / settings.trains) % count : LoadSettings.CROWDED_DEPOT)
                .toArray();
        for (int i = 0; i < count; i++) {
            String name = names.get(i);
            roster.add(MeteredReplica.listingOf(name, Role.DEPOT, others(names, name)));
            List<String> contacts = List.of(name, names.get((i + 1) % count));
            for (int writer = 0; writer < writersEach; writer++) {
                roster.add(MeteredReplica.listingOf(StandInWriters.nameOf(name, writer), Role.TRAIN, contacts));
            }
        }
        for (int i = 0; i < homes.length; i++) {
            roster.add(MeteredReplica.listingOf("train-" + i, Role.TRAIN, List.of(names.get(homes[i]))));
        }
        for (int i = 0; i < count; i++) {
            depots.add(add(names.get(i), Role.DEPOT, others(names, names.get(i))));
            writers.add(new StandInWriters(depots.getLast(), writersEach, settings.seed * 7_919 + i));
        }
        for (int i = 0; i < homes.length; i++) {
            trains.add(new Train(add("train-" + i, Role.TRAIN, List.of(names.get(homes[i]))), homes[i]));
        }
    }

    long nowMillis() {
        return nowMicros / 1_000;
    }

    /** Runs until every replica is current. */
    void form() {
        advance(LEAST_FORMING_MILLIS);
        while (all.stream().anyMatch(each -> each.replica.state() != ReplicaState.CURRENT)) {
            if (nowMillis() > MOST_FORMING_MILLIS) {
                throw new IllegalStateException("the fleet did not form");
            }
            advance(1_000);
        }
    }

    void advance(long millis) {
        for (long endMicros = nowMicros + millis * 1_000; nowMicros < endMicros; ) {
            nowMicros += MeteredReplica.LATENCY_MICROS;
            (settings.isParallel ? all.parallelStream() : all.stream()).forEach(each -> each.loop.runUntil(nowMicros));
            all.forEach(MeteredReplica::deliverLetters);
        }
    }

    private MeteredReplica add(String name, Role role, List<String> peers) {
        var replica = new MeteredReplica(
                name,
                role,
                peers,
                roster,
                address -> Objects.requireNonNull(byName.get(address)),
                settings.seed * 104_729 + all.size());
        byName.put(name, replica);
        all.add(replica);
        return replica;
    }

    private static List<String> others(List<String> names, String name) {
        return names.stream().filter(peer -> !peer.equals(name)).toList();
    }
}
