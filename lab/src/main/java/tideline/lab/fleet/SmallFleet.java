package tideline.lab.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tideline.base.disk.FileTrees;
import tideline.client.Endpoint;
import tideline.client.Tideline;
import tideline.sync.model.Role;

/** One depot and a few trains, each with a link that can be cut, in a folder that is removed on closing. */
public final class SmallFleet implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

    public record Train(ReplicaProcess process, Tideline client, LinkProxy link) {}

    private final Path folder = Files.createTempDirectory("tideline-");
    private final ReplicaProcess depot =
            new ReplicaProcess(ReplicaSpec.loopback("depot-1", Role.DEPOT, folder.resolve("depot-1")));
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

    public String depotUrl() {
        return depot.api().url();
    }

    public List<Train> trains() {
        return List.copyOf(trains);
    }

    @Override
    public void close() throws IOException {
        for (Train train : trains) {
            train.client().close();
            train.process().close();
            train.link().close();
        }
        depotClient.close();
        depot.close();
        FileTrees.delete(folder);
    }

    private void addTrain(String name, String... flags) throws IOException, InterruptedException {
        LinkProxy link = LinkProxy.to(depot.spec().link());
        var process = new ReplicaProcess(ReplicaSpec.loopback(name, Role.TRAIN, folder.resolve(name))
                .withPeers(List.of(link.address()))
                .withFlags(flags));
        var train =
                new Train(process, Tideline.connect(Endpoint.at(process.api().url())), link);
        trains.add(train);
        process.start();
        train.client().whenCurrent(START_TIMEOUT).digest();
    }
}
