package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message;

/**
 * Both depots lose their stores, and with them writes that have left their logs. Only a train of the second depot still has those,
 * and an operator runs {@code accept-loss} on the first.
 */
class LossBeyondTheLinksTest extends Script {
    private Machine depot;
    private Machine other;
    private Machine train;

    @BeforeEach
    void loseBothStores() {
        List<Machine> depots = addDepots(2);
        depot = depots.getFirst();
        other = depots.getLast();
        train = fleet.addTrain("train-1", "depot-2");
        fleet.converge();
        save(depot, 200);
        save(depot, Op.PUT, Merge.KEEP, "limit", Field.of("speed", "40"));
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        finish();
        fleet.network().isolate(train);
        depots.forEach(Machine::loseStore);
        depots.forEach(Machine::start);
        fleet.runFor(ofSeconds(20));
    }

    @RepeatedTest(SEEDS)
    void itWaitsForWhatATrainIsAboutToGiveAnotherDepot() {
        linkTheTrain();
        depot.acceptLoss();

        assertNothingIsGivenUp();
    }

    @RepeatedTest(SEEDS)
    void andForASlowSnapshotThoughTheCommandIsRepeated() {
        fleet.network().setRoute(other, train, NetworkRoute.slow(1));
        linkTheTrain();
        depot.acceptLoss();
        fleet.runFor(ofSeconds(2));
        depot.acceptLoss();
        other.acceptLoss();

        assertNothingIsGivenUp();
    }

    @RepeatedTest(SEEDS)
    void andThoughTheLinkBetweenTheDepotsIsResetMeanwhile() {
        fleet.network().setRoute(other, train, NetworkRoute.slow(1));
        linkTheTrain();
        depot.acceptLoss();
        fleet.network().flap(depot, other, ofSeconds(2), ofMillis(500));
        assertNothingIsGivenUp();
    }

    @RepeatedTest(SEEDS)
    void aCommandThatIsRepeatedAllTheTimeStillNamesATrainThatCannotDeliver() {
        other.leaveRoomFor(0);
        linkTheTrain();

        for (int tries = 0; tries < 6 && depot.replica().unheardMembers().isEmpty(); tries++) {
            depot.acceptLoss();
            fleet.runFor(ofSeconds(10));
        }

        assertEquals(List.of("train-1"), depot.replica().unheardMembers());
    }

    @RepeatedTest(SEEDS)
    void soDoesOneWhoseLinkKeepsBeingReset() {
        other.leaveRoomFor(0);
        linkTheTrain();
        fleet.network().flap(depot, other, ofSeconds(15), ofMillis(500));

        depot.acceptLoss();
        fleet.runFor(ofSeconds(60));

        assertEquals(List.of("train-1"), depot.replica().unheardMembers());
    }

    @RepeatedTest(SEEDS)
    void andThoughTheOtherDepotRestartsAndItsTrainLinksSecondsLater() {
        fleet.network().setRoute(other, train, NetworkRoute.slow(1));
        linkTheTrain();
        depot.acceptLoss();
        other.kill();
        Runnable relink = fleet.network().isolate(train);
        other.start();
        fleet.runFor(ofSeconds(5));
        relink.run();
        assertNothingIsGivenUp();
    }

    @RepeatedTest(SEEDS)
    void aTrainThatLeavesTheOtherDepotIsAwaitedUntilItIsRetired() {
        linkTheTrain();
        depot.acceptLoss();
        fleet.network().isolate(train);
        fleet.runFor(ofSeconds(90));
        assertEquals(ReplicaState.RESTORING, depot.state());
        assertEquals(List.of("train-1"), depot.replica().unheardMembers());

        fleet.retire("train-1", depot);
        fleet.runFor(ofSeconds(10));
        assertEquals(ReplicaState.CURRENT, depot.state());
        assertNull(read(depot, "limit"));

        finish();
        assertNotNull(read(depot, "limit"));
    }

    @RepeatedTest(SEEDS)
    void itGoesOnByItselfOnceATrainThatWasAwayHasLinked() {
        depot.acceptLoss();
        fleet.runFor(ofSeconds(120));
        assertEquals(List.of("train-1"), depot.replica().unheardMembers());

        linkTheTrain();

        assertNothingIsGivenUp();
    }

    private void linkTheTrain() {
        fleet.network().heal();
        runUntilReceived(
                other,
                1,
                message -> message instanceof Message.VerdictReply reply
                        && reply.verdict().missingWrites() > 200);
    }

    private void assertNothingIsGivenUp() {
        fleet.runUntil(() -> depot.state() != ReplicaState.RESTORING);
        assertNotNull(read(depot, "limit"), "it denies a write that is on its way");
        finish();
        assertEquals(fleet.clients().saved().size(), depot.held().size());
    }
}
