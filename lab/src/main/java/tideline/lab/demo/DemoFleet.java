package tideline.lab.demo;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tideline.lab.fleet.LocalFleet;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.record.range.RangeSet;
import tideline.sync.model.Role;
import tideline.testkit.link.LinkProxy;
import tideline.testkit.link.LinkShape;

/**
 * The demo's fleet: two linked depots, and five trains that each reach one of them over a slow radio. The third and fourth are
 * neighbours, and the fifth has a scope.
 */
final class DemoFleet {
    static final int RETENTION_SECONDS = 20;
    static final String SCOPED = "train-5";
    static final double SHARE_IN_SCOPE = 0.05;

    /** Slow enough to watch a train catch up. */
    private static final LinkShape RADIO = new LinkShape(2, 40);

    private final LocalFleet fleet;
    private final Map<String, ReplicaProcess> replicas = new LinkedHashMap<>();
    private final Map<String, LinkProxy> radios = new LinkedHashMap<>();

    DemoFleet(LocalFleet fleet, RangeSet scope) throws IOException {
        this.fleet = fleet;
        ReplicaSpec first = spec("depot-1", Role.DEPOT);
        ReplicaSpec second = spec("depot-2", Role.DEPOT);
        add(first, second.link());
        add(second, first.link());
        addTrain("train-1", first);
        addTrain("train-2", second);
        addTrain("train-3", second);
        addTrain("train-4", second);
        addTrain(SCOPED, first);
        replica(SCOPED).respecify(spec -> spec.withScope(scope));
        introduce(replica("train-3"), replica("train-4"));
        introduce(replica("train-4"), replica("train-3"));
    }

    List<ReplicaProcess> replicas() {
        return fleet.replicas();
    }

    List<ReplicaProcess> fullReplicas() {
        return replicas().stream()
                .filter(replica -> !replica.spec().name().equals(SCOPED))
                .toList();
    }

    ReplicaProcess replica(String name) {
        return Objects.requireNonNull(replicas.get(name));
    }

    LinkProxy radio(String train) {
        return Objects.requireNonNull(radios.get(train));
    }

    private void addTrain(String name, ReplicaSpec depot) throws IOException {
        LinkProxy radio = fleet.linkTo(depot);
        radio.shape(RADIO);
        radios.put(name, radio);
        add(spec(name, Role.TRAIN), radio.address());
    }

    private static void introduce(ReplicaProcess train, ReplicaProcess neighbour) {
        train.respecify(spec -> spec.withNeighbours(List.of(neighbour.spec().link())));
    }

    private void add(ReplicaSpec spec, InetSocketAddress peer) {
        replicas.put(spec.name(), fleet.add(spec.withPeers(List.of(peer))));
    }

    private ReplicaSpec spec(String name, Role role) {
        return fleet.spec(name, role).withFlags("--log-retention", RETENTION_SECONDS + "s");
    }
}
