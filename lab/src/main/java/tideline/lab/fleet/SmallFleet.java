package tideline.lab.fleet;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tideline.client.Endpoint;
import tideline.client.Tideline;
import tideline.sync.model.Role;
import tideline.testkit.link.LinkProxy;

/** One depot and a few trains, each with a link that can be cut, in a folder that is removed on closing. */
public final class SmallFleet implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

    public record Train(ReplicaProcess process, Tideline client, LinkProxy link) {}

    private final LocalFleet processes = new LocalFleet();
    private final ReplicaProcess depot = processes.add(processes.spec("depot-1", Role.DEPOT));
    private final Tideline depotClient =
            Tideline.connect(Endpoint.at(depot.api().url()));
    private final List<Train> trains = new ArrayList<>();

    private SmallFleet() throws IOException {}

    /** Returns once every train is current. */
    public static SmallFleet start(int trainCount, String... trainFlags) throws IOException, InterruptedException {
        var fleet = new SmallFleet();
        try {
            fleet.depot.start();
            for (int number = 1; number <= trainCount; number++) {
                fleet.addTrain("train-" + number, trainFlags);
            }
            return fleet;
        } catch (IOException | InterruptedException | RuntimeException e) {
            fleet.close();
            throw e;
        }
    }

    public Tideline depot() {
        return depotClient;
    }

    public Api depotApi() {
        return depot.api();
    }

    public String depotUrl() {
        return depot.api().url();
    }

    public List<Train> trains() {
        return List.copyOf(trains);
    }

    @Override
    public void close() throws IOException {
        trains.forEach(train -> train.client().close());
        depotClient.close();
        processes.close();
    }

    private void addTrain(String name, String... flags) throws IOException, InterruptedException {
        LinkProxy link = processes.linkTo(depot.spec());
        var process = processes.add(processes
                .spec(name, Role.TRAIN)
                .withPeers(List.of(link.address()))
                .withFlags(flags));
        var train =
                new Train(process, Tideline.connect(Endpoint.at(process.api().url())), link);
        trains.add(train);
        process.start();
        train.client().whenCurrent(START_TIMEOUT).withinScope().digest();
    }
}
