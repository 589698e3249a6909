package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static tideline.sync.model.ProtocolVersions.NEWEST;
import static tideline.sync.model.ProtocolVersions.OLDEST;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.Wait;

/** Members of the previous release know nothing of roll calls, so the upgraded depots answer for them. */
class RollCallInAnUpgradeTest extends RollCallScript {
    @RepeatedTest(SEEDS)
    void aWipedDepotWaitsForAnAbsentTrainOfThePreviousRelease() {
        waitsForAnOldTrainBesideADepotOf(NEWEST);
    }

    @RepeatedTest(SEEDS)
    void aWipedDepotLearnsOfThatTrainFromADepotOfThePreviousRelease() {
        waitsForAnOldTrainBesideADepotOf(OLDEST);
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsForAnAbsentNeighbourOfThePreviousRelease() {
        fleet.addDepot("depot-1");
        fleet.speak(OLDEST);
        List<Machine> yard = addYard(2, "depot-1");
        yard.getFirst().restartSpeaking(NEWEST);
        settle();
        Runnable exit = fleet.cutOffFromDepots(yard);
        handOverAndWipe(yard.getFirst(), yard.getLast());
        exit.run();

        waitsUntilHealed(yard.getFirst(), Wait.forAnswer("train-2"));
    }

    @RepeatedTest(SEEDS)
    void revokingAnOldTrainThatOnlyANeighbourHasMetEndsTheWaitForIt() {
        fleet.issueCertificates();
        fleet.addDepot("depot-1").stateRole(false);
        Machine train = addYard(2, "depot-1").getFirst();
        fleet.speak(OLDEST);
        fleet.neighbours(List.of("train-2"));
        Machine coach = fleet.addTrain("coach");
        fleet.runFor(ofSeconds(10));
        fleet.scrap(coach);
        wipe(train);
        stay(RESTORING, ofSeconds(20), train);

        fleet.revokeWithNewDigest(coach.certificate());

        become(CURRENT, train);
    }

    @RepeatedTest(SEEDS)
    void trainsOfThePreviousReleaseThatStayAtAnotherDepotAreAnsweredForEvenIfTheyFollowANeighbour() {
        Machine lost = addDepots(2).getFirst();
        fleet.speak(OLDEST);
        List<Machine> yard = addYard(3, "depot-2");
        assertEquals(1, fetchersAmong(yard).size());
        keepWriting(yard.toArray(Machine[]::new));

        wipe(lost);

        become(CURRENT, lost);
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainIsRestoredThoughADepotOfThePreviousReleaseLiesBetweenItsTwoDepots() {
        Machine train = addTrainThatHasUsedBothEndsOfAMixedChain();
        save(train, 5);
        runUntilCaughtUp(fleet.at("depot-3"));
        fleet.network().heal();
        fleet.network().separate(train, fleet.at("depot-3"));

        wipe(train);

        isRestoredWhole(train);
    }

    @RepeatedTest(SEEDS)
    void aWipedDepotBeyondOneOfThePreviousReleaseIsNotAnsweredForWhileItsOwnContactIsAway() {
        Machine train = addTrainThatHasUsedBothEndsOfAMixedChain();
        Machine far = fleet.at("depot-3");
        Machine holder = fleet.addTrain("holder", "depot-3");
        fleet.runFor(ofSeconds(10));
        fleet.network().separate(far, fleet.at("depot-2"));
        save(train, 5);
        runUntilCaughtUp(holder);
        wipe(far);
        wipe(train);
        fleet.network().heal();
        fleet.network().isolate(holder);
        fleet.network().separate(train, far);

        waitsUntilHealed(train, Wait.forAnswer("depot-3"));
    }

    /** Only its own writes, which it has back before it is level, show that its name has had another disk. */
    @RepeatedTest(SEEDS)
    void aWipedDepotThatGetsItsWritesBackFromAnOldTrainHoldsARollCall() {
        Machine depot = fleet.addDepot("depot-1");
        fleet.speak(OLDEST);
        Machine early = fleet.addTrain("train-1", "depot-1");
        Machine holder = fleet.addTrain("train-2", "depot-1");
        settle();
        save(depot, 5);
        fleet.converge();
        Runnable exit = fleet.network().isolate(early);
        saveBacklog(holder);
        runUntilCaughtUp(depot);
        fleet.network().setRoute(depot, holder, NetworkRoute.slow(1));
        wipe(depot);
        runUntilMidDelta(depot);
        fleet.network().isolate(holder);
        fleet.runFor(ofSeconds(12));
        exit.run();

        waitsUntilHealed(depot, Wait.forAnswer("train-2"));
    }

    private void waitsForAnOldTrainBesideADepotOf(int version) {
        Machine lost = fleet.addDepot("depot-1", "depot-2");
        fleet.speak(version);
        Machine other = fleet.addDepot("depot-2", "depot-1");
        fleet.speak(OLDEST);
        Machine train = fleet.addTrain("train-1", "depot-1");
        settle();
        Runnable rejoin = fleet.network().isolate(other);
        handOverAndWipe(lost, train);
        rejoin.run();

        waitsUntilHealed(lost, Wait.forAnswer("train-1"));
    }

    /** It is left at depot-3. */
    private Machine addTrainThatHasUsedBothEndsOfAMixedChain() {
        Machine near = fleet.addDepot("depot-1", "depot-2");
        fleet.addDepot("depot-3", "depot-2");
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-3");
        fleet.speak(OLDEST);
        fleet.addDepot("depot-2");
        fleet.speak(NEWEST);
        fleet.foundAt(near);
        settle();
        fleet.network().separate(train, near);
        fleet.runUntil(() -> sourceOf(train).equals("depot-3"));
        fleet.runFor(ofSeconds(5));
        return train;
    }
}
