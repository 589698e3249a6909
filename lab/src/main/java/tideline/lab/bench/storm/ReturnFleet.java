package tideline.lab.bench.storm;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.BenchClients;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.lab.prepare.OutageFolders;
import tideline.lab.workload.Workload;
import tideline.testkit.link.Bottleneck;
import tideline.testkit.link.Direction;
import tideline.testkit.link.LinkProxy;
import tideline.testkit.link.LinkShape;

/**
 * Three depots and their trains, running, just before the first train returns. Every train lists the home depot first and the
 * second depot next. The far depot has no trains. It stands for the rest of the fleet and takes its writes, so that the second
 * depot is not cut off from all others when the home depot fails.
 *
 * <p>The replicas are reached only by their command line and their HTTP API, so they may be of another build. Whatever a build
 * does to its folder as it starts is over before anything is timed.
 */
final class ReturnFleet {
    /** The fleet writes for this long before the first train returns. */
    static final int WARM_UP_SECONDS = 10;

    static final int ROUND_TRIP_BETWEEN_DEPOTS_MILLIS = 30;

    private static final List<String> DEPOTS = List.of("depot-0", "depot-1", "depot-2");
    private static final int SECONDS_TO_SETTLE = 60;
    private static final int DEPOT_CORES = 16;
    private static final String PREPARE_EAGERLY = "tideline.prepareEagerly";

    /** A train that is cut off, and its own applications. */
    record Away(Trip trip, Train train, BenchClients crew, Workload.Scope scope) {
        /** Its part of all the fleet's writes. Every tenth train is one of the busy writers. */
        double share() {
            return Workload.shareOf(trip.train(), Workload.WRITERS);
        }
    }

    private final Testbed testbed;
    private final ReturnOptions options;
    private final List<ReplicaProcess> depots = new ArrayList<>();
    private final List<Bottleneck> depotLinks = new ArrayList<>();
    private final List<Away> away = new ArrayList<>();
    private final Map<LinkClass, Train> connected = new LinkedHashMap<>();

    private ReturnFleet(Testbed testbed, ReturnOptions options) {
        this.testbed = testbed;
        this.options = options;
    }

    /** @param forcesPreparing has the depots prepare snapshots, however small their stores are */
    static ReturnFleet start(Testbed testbed, ReturnOptions options, List<Trip> trips, boolean forcesPreparing)
            throws IOException, InterruptedException {
        ReturnFleet fleet = new ReturnFleet(testbed, options);
        List<LinkClass> classes = trips.stream().map(Trip::link).distinct().toList();
        Duration retention = fleet.prepareFolders(trips, classes.size(), forcesPreparing);
        fleet.startDepots(retention, forcesPreparing);
        fleet.startTrains(trips, classes);
        return fleet;
    }

    ReplicaProcess home() {
        return depots.getFirst();
    }

    ReplicaProcess second() {
        return depots.get(1);
    }

    ReplicaProcess far() {
        return depots.get(2);
    }

    List<Away> away() {
        return away;
    }

    /** One train of each class of link that never left. */
    Map<LinkClass, Train> connected() {
        return connected;
    }

    private Duration prepareFolders(List<Trip> trips, int connectedTrains, boolean forcesPreparing)
            throws IOException, InterruptedException {
        Map<Path, Integer> secondsMissed = new LinkedHashMap<>();
        for (Trip trip : trips) {
            // The last part of its outage passes during the run itself.
            int missed = trip.outageSeconds() - WARM_UP_SECONDS - (int) trip.returnSeconds();
            if (missed < 0) {
                throw new IllegalArgumentException(
                        "an outage must be at least " + WARM_UP_SECONDS + " s longer than --within");
            }
            secondsMissed.put(testbed.folderOf(Train.nameOf(trip.train())), missed);
        }
        for (int i = 0; i < connectedTrains; i++) {
            secondsMissed.put(testbed.folderOf(Train.nameOf(trips.size() + i)), 0);
        }
        OutageFolders folders = new OutageFolders(testbed.workload(), testbed.oracle(), testbed.rate(), secondsMissed);
        System.setProperty(PREPARE_EAGERLY, Boolean.toString(forcesPreparing));
        try {
            folders.make(DEPOTS.stream().map(testbed::folderOf).toList(), options.preload, options.scoped);
        } finally {
            System.clearProperty(PREPARE_EAGERLY);
        }
        return folders.logRetention();
    }

    private void startDepots(Duration retention, boolean forcesPreparing) throws IOException, InterruptedException {
        for (String name : DEPOTS) {
            ReplicaProcess depot = testbed.depot(name, "--log-retention", retention.toSeconds() + "s");
            depot.respecify(spec -> spec.withJavaOptions(
                    "-XX:ActiveProcessorCount=" + DEPOT_CORES, "-D" + PREPARE_EAGERLY + "=" + forcesPreparing));
            depots.add(depot);
            Bottleneck link = new Bottleneck();
            link.setRate(options.depotMegabits * options.scale);
            depotLinks.add(link);
        }
        for (int from = 0; from < depots.size(); from++) {
            for (int to = 0; to < depots.size(); to++) {
                if (from != to) {
                    linkDepots(from, to);
                }
            }
        }
        Progress.say("starting the depots");
        testbed.startAll();
        awaitSettledHistory();
    }

    private void linkDepots(int from, int to) throws IOException {
        LinkProxy link = testbed.linkTo(depots.get(to));
        link.shape(new LinkShape(options.depotMegabits * options.scale, ROUND_TRIP_BETWEEN_DEPOTS_MILLIS));
        link.share(depotLinks.get(from), true);
        link.share(depotLinks.get(to), false);
        depots.get(from).respecify(spec -> spec.withPeers(List.of(link.address())));
    }

    /**
     * The trains must miss ordinary history, which two depots have long held. So each depot must have shown the other that it
     * holds the history: a write that the other can read says so, since it follows all that its writer had.
     */
    private void awaitSettledHistory() throws IOException, InterruptedException {
        for (ReplicaProcess depot : depots) {
            AgreementCheck.awaitReadable(depot.api(), "current");
            String tag = LagWatch.writeProbe(depot.api());
            Parallel.forEach(depots, other -> AgreementCheck.awaitReadable(other.api(), tag));
        }
        for (ReplicaProcess depot : depots) {
            Stopwatch watch = new Stopwatch();
            while (holdsUnsettledWrites(depot.api().status())) {
                WrongResult.unless(watch.seconds() < SECONDS_TO_SETTLE, "the prepared history did not settle");
                Thread.sleep(100);
            }
            JsonNode received = depot.api().status().path("received");
            WrongResult.unless(
                    received.path("writes").asLong() < depots.size()
                            && received.path("snapshots").asLong() == 0,
                    "the depots sent each other history that they all held: %s",
                    received);
        }
    }

    /** A build without an outbox reports neither count. */
    private static boolean holdsUnsettledWrites(JsonNode status) {
        return status.path("unsettled_writes").asLong() > 0
                || status.path("parked_writes").asLong() > 0;
    }

    private void startTrains(List<Trip> trips, List<LinkClass> classes) throws IOException, InterruptedException {
        for (Trip trip : trips) {
            Train train = trainWith(trip.link());
            away.add(new Away(
                    trip, train, new BenchClients(testbed, train.api(), 1 + train.number(), 1), scopeOf(train)));
        }
        for (LinkClass link : classes) {
            Train train = trainWith(link);
            train.links().forEach(LinkProxy::heal);
            connected.put(link, train);
        }
        Progress.say("starting %d trains", trips.size() + classes.size());
        testbed.startAll();
        Progress.say("making the trains' own writes");
        Parallel.forEach(
                away,
                each -> each.crew()
                        .sendBacklog(Math.round(
                                each.share() * testbed.rate() * each.trip().outageSeconds())));
        for (Train train : connected.values()) {
            AgreementCheck.awaitReadable(train.api(), "current");
        }
        testbed.awaitPrepared();
    }

    private Workload.Scope scopeOf(Train train) {
        return options.scoped
                ? testbed.workload().scopeOf(BenchClients.firstWriterOf(1 + train.number()))
                : Workload.Scope.FULL;
    }

    /** Its connections to both depots cross its one radio, and then that depot's link. */
    private Train trainWith(LinkClass link) throws IOException {
        Train train = testbed.trainOnSharedCores(List.of(home(), second()));
        if (options.scoped) {
            train.narrowTo(scopeOf(train).ranges());
        }
        double down = link.downMegabits() * options.scale;
        double up = link.upMegabits() * options.scale;
        Bottleneck radio = new Bottleneck();
        radio.setRates(down, up);
        for (int depot = 0; depot < train.links().size(); depot++) {
            LinkProxy proxy = train.links().get(depot);
            proxy.shape(Direction.BACK, new LinkShape(down, LinkClass.ROUND_TRIP_MILLIS));
            proxy.shape(Direction.OUT, new LinkShape(up, LinkClass.ROUND_TRIP_MILLIS));
            proxy.share(radio, true);
            proxy.share(depotLinks.get(depot), false);
        }
        return train;
    }
}
