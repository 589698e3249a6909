package tideline.simulator.scripted.state;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;

/**
 * A train and its depot have both lost their disks. The only copies of that train's writes are on a carrier that it never met,
 * which is uploading them slowly to a second depot. The train calls at a third, and must not answer without them.
 */
class DistantUploadTest extends StateScript {
    private Machine lost;
    private Machine receiver;
    private Machine third;
    private Machine writer;
    private Machine carrier;
    private WriteSet past;

    @BeforeEach
    void beginUpload() {
        List<Machine> depots = addDepots(3);
        lost = depots.get(0);
        receiver = depots.get(1);
        third = depots.get(2);
        fleet.addDepot("depot-4", "depot-3");
        writer = fleet.addTrain("writer", "depot-1", "depot-3");
        carrier = fleet.addTrain("carrier", "depot-1", "depot-2");
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        List<Runnable> repair = List.of(
                fleet.network().separate(writer, third),
                fleet.network().separate(carrier, receiver),
                fleet.network().separate(lost, receiver),
                fleet.network().separate(lost, third));
        for (int i = 0; i < 5; i++) {
            saveBacklog(writer);
        }
        runUntilCaughtUp(carrier);
        past = writer.held();
        lost.kill();
        writer.kill();
        fleet.network().separate(carrier, lost);
        fleet.network().separate(writer, lost);
        fleet.network().setRoute(carrier, receiver, NetworkRoute.slow(1));
        repair.forEach(Runnable::run);
        fleet.runUntil(() -> !receiver.held().isEmpty());
        wipe(lost);
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsThoughTheUploadsLinkIsResetAgainAndAgain() {
        fleet.network().flap(carrier, receiver, ofSeconds(3), ofMillis(100));

        wipe(writer);

        isRestoredWhole();
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsThroughItsOwnRestart() {
        wipe(writer);
        stay(RESTORING, ofSeconds(2), writer);

        writer.kill();
        writer.start();

        isRestoredWhole();
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsThroughAShortOutageOfTheDepotThatTakesTheUpload() {
        wipe(writer);
        stay(RESTORING, ofSeconds(12), writer);

        fleet.timeline().after(7_000, fleet.network().separate(receiver, third));
        fleet.timeline().after(8_000, fleet.network().separate(receiver, carrier));

        isRestoredWhole();
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsThoughItCallsWhileTheLinkBetweenTheDepotsIsBeingReset() {
        fleet.runFor(ofSeconds(5));
        Runnable steady = fleet.network().flap(receiver, third, ofMillis(1), ofSeconds(3));
        fleet.runFor(ofMillis(300));
        steady.run();

        wipe(writer);

        isRestoredWhole();
    }

    private void isRestoredWhole() {
        fleet.runUntil(() -> writer.isUp() && writer.state() != RESTORING);
        assertTrue(writer.shown().containsAll(past), fleet::toString);
        finish();
    }
}
