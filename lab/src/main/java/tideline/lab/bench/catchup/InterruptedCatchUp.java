package tideline.lab.bench.catchup;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import tideline.lab.bench.harness.BenchClients;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.Workload;
import tideline.testkit.link.LinkProxy;
import tideline.testkit.link.LinkShape;

/** A train's return that meets a fault whenever so many more bytes have crossed, while the fleet's writes go on. */
final class InterruptedCatchUp {
    private static final Duration POLL = Duration.ofMillis(20);
    private static final Duration GIVE_UP = Duration.ofHours(1);
    private static final int KILLS = 10;

    /** A transfer that starts over each time is left alone after so many, or it would never end. */
    private static final int MOST_CHANGES_OF_DEPOT = 30;

    /**
     * Spreads ten faults evenly over what is left of an undisturbed transfer.
     *
     * @param early from the first byte, and not from when the gap begins to come compacted or by snapshot
     */
    record Spacing(long undisturbedBytes, boolean early) {
        boolean begins(JsonNode status) {
            return early
                    || status.findValuesAsText("method").stream().anyMatch(List.of("compacted", "snapshot")::contains);
        }

        long bytesAt(int fault, long beganAtBytes) {
            return beganAtBytes + (fault + 1) * (undisturbedBytes - beganAtBytes) / (KILLS + 1);
        }
    }

    /** @param received the counters of the train's last process */
    record Outcome(int faults, double seconds, long linkBytes, JsonNode received) {}

    private interface Fault {
        void strike(int number) throws IOException, InterruptedException;
    }

    private final Testbed testbed;
    private final ReplicaProcess depot;
    private final Train train;
    private final Spacing spacing;
    private final BenchClients fleet;
    private FixedRateCalls load;

    /** @param depots the train returns to the first, which takes the fleet's writes */
    InterruptedCatchUp(Testbed testbed, List<ReplicaProcess> depots, LinkShape link, Spacing spacing)
            throws IOException, InterruptedException {
        this.testbed = testbed;
        this.spacing = spacing;
        this.depot = depots.getFirst();
        this.train = testbed.train(depots);
        this.fleet = new BenchClients(testbed, depot.api(), 1_000, Workload.WRITERS);
        train.links().forEach(each -> each.shape(link));
        testbed.startAll();
        testbed.awaitPrepared();
        this.load = fleet.writeAt(testbed.rate());
    }

    Outcome killTrain() throws IOException, InterruptedException {
        return run(KILLS, _ -> restart(train.replica()));
    }

    /** The fleet's writes stop for as long, since a write that got no answer could not be checked. */
    Outcome killDepot() throws IOException, InterruptedException {
        return run(KILLS, _ -> {
            load.close();
            restart(depot);
            load = fleet.writeAt(testbed.rate());
        });
    }

    /** The train loses one depot just as it comes within reach of the other. */
    Outcome changeDepot() throws IOException, InterruptedException {
        return run(MOST_CHANGES_OF_DEPOT, number -> {
            List<LinkProxy> links = train.links();
            LinkProxy lost = links.get(number % links.size());
            lost.cut();
            lost.reset();
            links.get((number + 1) % links.size()).heal();
        });
    }

    private Outcome run(int mostFaults, Fault fault) throws IOException, InterruptedException {
        Stopwatch watch = new Stopwatch();
        train.link().heal();
        OptionalLong beganAtBytes = OptionalLong.empty();
        for (int faults = 0; ; Thread.sleep(POLL)) {
            JsonNode status = train.api().status();
            long bytes = train.linkBytes();
            if (status.path("state").asText().equals("current")) {
                Outcome outcome = new Outcome(faults, watch.seconds(), bytes, status.path("received"));
                testbed.oracle().checkEndOfHistory(train.api());
                load.close();
                return outcome;
            }
            WrongResult.unless(watch.seconds() < GIVE_UP.toSeconds(), "%s never became current", status);
            Progress.update("%,d bytes have crossed, with %d faults", bytes, faults);
            if (beganAtBytes.isEmpty()) {
                beganAtBytes = spacing.begins(status) ? OptionalLong.of(bytes) : beganAtBytes;
            } else if (faults < mostFaults && bytes >= spacing.bytesAt(faults, beganAtBytes.getAsLong())) {
                fault.strike(faults++);
            }
        }
    }

    private static void restart(ReplicaProcess replica) throws IOException, InterruptedException {
        replica.kill();
        replica.start();
    }
}
