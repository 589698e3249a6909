package tideline.lab.demo;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tideline.base.disk.FileTrees;
import tideline.lab.fleet.LinkProxy;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.fleet.Shape;
import tideline.sync.model.Role;

/** The demo's fleet: two linked depots, and four trains that each reach one of them over a slow radio. The last two are neighbours. */
final class Railway implements AutoCloseable {
    static final int RETENTION_SECONDS = 20;

    /** Slow enough to watch a train catch up. */
    private static final Shape RADIO = new Shape(2, 40);

    private final Path folder;
    private final String webOrigin;
    private final Map<String, ReplicaProcess> replicas = new LinkedHashMap<>();
    private final Map<String, LinkProxy> radios = new LinkedHashMap<>();

    /** @param webOrigin the site whose pages may call the replicas */
    Railway(Path folder, String webOrigin) throws IOException {
        this.folder = folder;
        this.webOrigin = webOrigin;
        ReplicaSpec first = spec("depot-1", Role.DEPOT);
        ReplicaSpec second = spec("depot-2", Role.DEPOT);
        add(first, second.link());
        add(second, first.link());
        addTrain("train-1", first);
        addTrain("train-2", second);
        addTrain("train-3", second);
        addTrain("train-4", second);
        introduce(replica("train-3"), replica("train-4"));
        introduce(replica("train-4"), replica("train-3"));
    }

    void start() throws IOException, InterruptedException {
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        for (ReplicaProcess replica : replicas.values()) {
            replica.start();
        }
    }

    List<ReplicaProcess> replicas() {
        return new ArrayList<>(replicas.values());
    }

    ReplicaProcess replica(String name) {
        return Objects.requireNonNull(replicas.get(name));
    }

    LinkProxy radio(String train) {
        return Objects.requireNonNull(radios.get(train));
    }

    /** Also runs on Ctrl-C. */
    @Override
    public synchronized void close() {
        replicas.values().forEach(ReplicaProcess::kill);
        try {
            for (LinkProxy radio : radios.values()) {
                radio.close();
            }
            FileTrees.delete(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void addTrain(String name, ReplicaSpec depot) throws IOException {
        LinkProxy radio = LinkProxy.to(depot.link());
        radio.shape(RADIO);
        radios.put(name, radio);
        add(spec(name, Role.TRAIN), radio.address());
    }

    private static void introduce(ReplicaProcess train, ReplicaProcess neighbour) {
        train.respecify(spec -> spec.withNeighbours(List.of(neighbour.spec().link())));
    }

    private void add(ReplicaSpec spec, InetSocketAddress peer) {
        replicas.put(spec.name(), new ReplicaProcess(spec.withPeers(List.of(peer))));
    }

    private ReplicaSpec spec(String name, Role role) {
        return ReplicaSpec.loopback(name, role, folder.resolve(name))
                .withFlags("--log-retention", RETENTION_SECONDS + "s", "--allow-origin", webOrigin);
    }
}
