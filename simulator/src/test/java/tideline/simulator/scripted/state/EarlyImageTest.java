package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;

/** A train is rolled back to an image from before it joined the fleet, so the roster shows no other disk of its name. */
class EarlyImageTest extends StateScript {
    private Machine train;

    @RepeatedTest(SEEDS)
    void itWaitsForItsOwnWritesAfterTheNeighbourThatNamedThemHasLeft() {
        Runnable reachDepot = rollBackAndMeetTheNeighbourBriefly();

        reachDepot.run();

        stay(ReplicaState.RESTORING, ofSeconds(40), train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void andAlsoAfterARestart() {
        Runnable reachDepot = rollBackAndMeetTheNeighbourBriefly();
        fleet.runFor(ofSeconds(15));
        train.restartWith(train.settings());

        reachDepot.run();

        stay(ReplicaState.RESTORING, ofSeconds(40), train);
        finish();
    }

    private Runnable rollBackAndMeetTheNeighbourBriefly() {
        fleet.issueCertificates();
        fleet.addDepot("depot-1");
        fleet.neighbours(List.of("train-1", "train-2"));
        train = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        Runnable join = fleet.network().isolate(train);
        fleet.runFor(ofSeconds(2));
        DiskImage early = train.backUp();
        join.run();
        fleet.converge();
        fleet.cutOffFromDepots(List.of(neighbour));
        Runnable reachDepot = fleet.cutOffFromDepots(List.of(train));
        save(train, 5);
        runUntilCaughtUp(neighbour);

        train.restore(early);
        train.start();
        fleet.runUntil(() -> wasReported(ReplicaEvent.OldDisk.class));
        fleet.network().isolate(neighbour);
        return reachDepot;
    }
}
