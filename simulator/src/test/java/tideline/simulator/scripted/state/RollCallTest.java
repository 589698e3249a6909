package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.OFFLINE;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Wait;

/** A known name on an empty or old disk answers nobody until each of its contacts has said what it holds. */
class RollCallTest extends StateScript {
    @RepeatedTest(SEEDS)
    void aWipedDepotWaitsForAnAbsentTrainThatHoldsItsLastWrites() {
        List<Machine> depots = addDepots(3);
        Machine lost = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        settle();
        handWritesOnlyTo(train, lost);
        Runnable back = fleet.network().isolate(train);

        wipe(lost);

        waitsFor(lost, "train-1");
        stay(CURRENT, ofSeconds(10), depots.get(1), depots.get(2));
        back.run();
        isRestoredWhole(lost);
        assertEquals(1, fleet.milestones().of(Milestone.ROLL_CALL_CHECKED));
    }

    @RepeatedTest(SEEDS)
    void evenIfThatTrainRunsThePreviousRelease() {
        Machine lost = addDepots(2).getFirst();
        fleet.speak(ProtocolVersions.OLDEST);
        Machine train = fleet.addTrain("train-1", "depot-1");
        settle();
        handWritesOnlyTo(train, lost);
        Runnable back = fleet.network().isolate(train);

        wipe(lost);

        waitsFor(lost, "train-1");
        back.run();
        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void aWipedDepotWaitsForATrainThatFirstUsedItWhileItWasCutOff() {
        List<Machine> depots = addDepots(3);
        Machine lost = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-2", "depot-1");
        settle();
        assertEquals("depot-2", sourceOf(train));
        fleet.network().separate(train, depots.get(1));
        handWritesOnlyTo(train, lost);
        Runnable back = fleet.network().isolate(train);

        wipe(lost);

        waitsFor(lost, "train-1");
        back.run();
        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void aWipedDepotWaitsForATrainWhoseOnlyAddressFailedOverToIt() {
        wipeADepotThatATrainsAddressFailedOverTo();
    }

    private void wipeADepotThatATrainsAddressFailedOverTo() {
        List<Machine> depots = addDepots(2);
        Machine lost = depots.getLast();
        fleet.forward("proxy:7400", depots.getFirst());
        Machine train = fleet.addTrain("train-1", "proxy:7400");
        settle();
        depots.getFirst().kill();
        fleet.forward("proxy:7400", lost);
        handWritesOnlyTo(train, lost);
        Runnable back = fleet.network().isolate(train);

        wipe(lost);
        depots.getFirst().start();

        waitsFor(lost, "train-1");
        fleet.forward("proxy:7400", depots.getFirst());
        back.run();
        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void aContactAnswersThroughAnyDepotAndTheAnswerOutlastsARestart() {
        List<Machine> depots = addChain(3);
        Machine lost = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-3");
        Machine other = fleet.addTrain("train-2", "depot-1");
        settle();
        Runnable arrive = fleet.network().separate(train, depots.getLast());
        fleet.runUntil(() -> sourceOf(train).equals("depot-1"));
        Runnable back = fleet.network().isolate(other);
        handWritesOnlyTo(train, lost);
        fleet.network().separate(train, lost);
        wipe(lost);

        arrive.run();
        runUntilCaughtUp(lost);
        fleet.runFor(ofSeconds(10));
        fleet.network().isolate(train);
        depots.forEach(Machine::cutPower);
        depots.forEach(Machine::start);

        waitsFor(lost, "train-2");
        back.run();
        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsForADepotOutOfReachThatHoldsItsWrites() {
        List<Machine> depots = addDepots(3);
        Machine keeper = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        settle();
        fleet.network().separate(train, depots.get(1));
        depots.subList(1, 3).forEach(other -> fleet.network().separate(keeper, other));
        save(train, 5);
        runUntilCaughtUp(keeper);
        fleet.network().heal();
        Runnable back = fleet.network().isolate(keeper);

        wipe(train);

        waitsFor(train, "depot-1");
        back.run();
        isRestoredWhole(train);
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsForADepotThatItsOnlyAddressFailedOverTo() {
        List<Machine> depots = addDepots(3);
        Machine keeper = depots.getLast();
        fleet.forward("proxy:7400", depots.getFirst());
        Machine train = fleet.addTrain("train-1", "proxy:7400");
        settle();
        depots.subList(0, 2).forEach(other -> fleet.network().separate(keeper, other));
        fleet.forward("proxy:7400", keeper);
        keepInTunnel(ofSeconds(12), train);
        save(train, 5);
        runUntilCaughtUp(keeper);
        fleet.forward("proxy:7400", depots.getFirst());

        wipe(train);

        waitsFor(train, "depot-3");
        fleet.network().heal();
        isRestoredWhole(train);
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsAtACutOffDepotThatNeverHeardOfItsOtherDepot() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-2", "depot-1");
        Runnable meet = fleet.network().separate(train, depots.getFirst());
        become(CURRENT, train);
        fleet.runFor(ofSeconds(2));
        Runnable back = fleet.network().isolate(depots.getLast());
        meet.run();
        save(train, 5);
        runUntilCaughtUp(depots.getFirst());
        train.kill();
        back.run();
        Runnable rejoin = fleet.network().isolate(depots.getFirst());

        wipe(train);

        stay(RESTORING, ofSeconds(40), train);
        assertTrue(train.status().waitingFor().contains(Wait.forConnectedDepot()), fleet::toString);
        fleet.network().separate(train, depots.getFirst());
        rejoin.run();
        isRestoredWhole(train);
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsForANeighbourThatHasLeft() {
        fleet.addDepot("depot-1");
        List<Machine> yard = addYard(2, "depot-1");
        settle();
        Runnable exit = fleet.cutOffFromDepots(yard);
        save(yard.getFirst(), 5);
        runUntilCaughtUp(yard.getLast());
        Runnable back = fleet.network().isolate(yard.getLast());

        wipe(yard.getFirst());
        exit.run();

        waitsFor(yard.getFirst(), "train-2");
        back.run();
        isRestoredWhole(yard.getFirst());
    }

    @RepeatedTest(SEEDS)
    void aNeighbourThatIsNotListedIsNoLongerAskedOnceADepotHoldsAllThatTheTwoShared() {
        fleet.addDepot("depot-1");
        fleet.neighbours(List.of(ReplicaSettings.AUTO));
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.neighbours(List.of("train-1"));
        Machine passing = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        save(train, 5);
        settle();
        passing.restartWith(passing.settings().withNeighbours(List.of()));
        fleet.runFor(ofSeconds(20));
        fleet.network().isolate(passing);
        fleet.runFor(ofSeconds(5));

        wipe(train);

        become(CURRENT, train);
    }

    @RepeatedTest(SEEDS)
    void butOneThatListsTheWipedTrainIsAskedSinceTheyMayHaveMetAgainInATunnel() {
        fleet.addDepot("depot-1");
        fleet.neighbours(List.of(ReplicaSettings.AUTO));
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.neighbours(List.of("train-1"));
        Machine passing = fleet.addTrain("train-2", "depot-1");
        settle();
        Runnable meet = fleet.network().isolate(passing);
        fleet.runFor(ofSeconds(25));
        Runnable exit = fleet.cutOffFromDepots(List.of(train, passing));
        meet.run();
        save(train, 5);
        runUntilCaughtUp(passing);
        Runnable back = fleet.network().isolate(passing);

        wipe(train);
        exit.run();

        waitsFor(train, "train-2");
        back.run();
        isRestoredWhole(train);
    }

    @RepeatedTest(SEEDS)
    void aListedNeighbourIsAskedThoughTheTwoMetAgainOnlyInATunnel() {
        fleet.addDepot("depot-1");
        List<Machine> yard = addYard(2, "depot-1");
        Machine writer = yard.getFirst();
        settle();
        Runnable couple = fleet.network().separate(writer, yard.getLast());
        writer.kill();
        writer.start();
        fleet.runFor(ofSeconds(30));
        Runnable exit = fleet.cutOffFromDepots(yard);
        couple.run();
        save(writer, 5);
        runUntilCaughtUp(yard.getLast());
        Runnable back = fleet.network().isolate(yard.getLast());

        wipe(writer);
        exit.run();

        waitsFor(writer, "train-2");
        back.run();
        isRestoredWhole(writer);
    }

    /** The train's writes went to depot-1, and from there only to a train that the first has never met. */
    @RepeatedTest(SEEDS)
    void aCallerWhoseContactWasWipedTooWaitsForThatContactsAnswers() {
        List<Machine> depots = addDepots(3);
        Machine writer = fleet.addTrain("train-1", "depot-1");
        Machine carrier = fleet.addTrain("train-2", "depot-1");
        settle();
        depots.subList(1, 3).forEach(other -> fleet.network().separate(depots.getFirst(), other));
        save(writer, 5);
        runUntilCaughtUp(carrier);
        depots.getFirst().kill();
        fleet.network().heal();
        Runnable back = fleet.network().isolate(carrier);

        wipe(depots.getFirst());
        wipe(writer);

        waitsFor(writer, "train-2");
        back.run();
        endsUpShowingAll(writer);
        isRestoredWhole(depots.getFirst());
    }

    @RepeatedTest(SEEDS)
    void aDepotThatOnlyWaitsForAnswersServesItsTrainsAndRestoresNewOnes() {
        List<Machine> depots = addDepots(2);
        Machine parked = fleet.addTrain("parked", "depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        settle();
        fleet.network().isolate(parked);
        keepWriting(depots.getLast(), train);

        wipe(depots.getFirst());

        waitsFor(depots.getFirst(), "parked");
        Machine added = fleet.addTrain("train-2", "depot-1");
        become(CATCHING_UP, added);
        for (int second = 0; second < 20; second += 5) {
            WriteSet saved = fleet.clients().saved();
            stay(CURRENT, ofSeconds(5), depots.getLast());
            for (Machine served : List.of(train, added)) {
                assertTrue(served.shown().containsAll(saved), fleet::toString);
                assertEquals(
                        List.of(Wait.behindRestoring("depot-1")),
                        served.status().waitingFor());
            }
        }
        finish();
    }

    @RepeatedTest(SEEDS)
    void retiringTheContactOrAcceptingTheLossEndsTheWait() {
        List<Machine> depots = addDepots(2);
        List<Machine> parked = List.of(fleet.addTrain("train-1", "depot-1"), fleet.addTrain("train-2", "depot-2"));
        settle();
        parked.forEach(fleet::scrap);
        wipe(depots.getFirst());
        waitsFor(depots.getFirst(), "train-1", "train-2");

        fleet.retire("train-1", depots.getLast());
        fleet.runFor(ofSeconds(2));
        waitsFor(depots.getFirst(), "train-2");
        depots.getFirst().acceptLossWithout("train-2");
        become(CURRENT, depots.getFirst());

        wipe(depots.getLast());
        waitsFor(depots.getLast(), "train-2");
        fleet.retire("train-2", depots.getFirst());
        become(CURRENT, depots.getLast());
    }

    @RepeatedTest(SEEDS)
    void aTrainIsNotCurrentWhileItsDepotsRollCallIsOpen() {
        keepATrainAtACallingDepot(ProtocolVersions.NEWEST);
    }

    /** Such a train is not told of the roll call, and goes by a lag, as the trains of all earlier builds do. */
    @RepeatedTest(SEEDS)
    void norIsOneThatSpeaksVersion6() {
        keepATrainAtACallingDepot(ProtocolVersions.OLDEST);
    }

    private void keepATrainAtACallingDepot(int trainsVersion) {
        Machine depot = fleet.addDepot("depot-1");
        Machine carrier = fleet.addTrain("train-2", "depot-1");
        fleet.addTrain("train-3", "depot-1");
        fleet.speak(trainsVersion);
        Machine staying = fleet.addTrain("train-1", "depot-1");
        settle();
        Runnable exit = fleet.network().isolate(staying);
        Runnable witnessBack = fleet.network().isolate(fleet.at("train-3"));
        saveBacklog(depot);
        runUntilCaughtUp(carrier);
        Runnable back = fleet.network().isolate(carrier);
        wipe(depot);
        witnessBack.run();
        fleet.runUntil(() -> depot.status().waitingFor().contains(Wait.forAnswer("train-2")));
        exit.run();
        become(CATCHING_UP, staying);

        stay(CATCHING_UP, ofSeconds(30), staying);

        fleet.network().setRoute(depot, staying, NetworkRoute.slow(1));
        back.run();
        become(CURRENT, staying);
        assertTrue(staying.shown().containsAll(fleet.clients().saved()));
    }

    @RepeatedTest(SEEDS)
    void soATrainMovesToAnotherDepotIfItCan() {
        Machine depot = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        Machine absent = fleet.addTrain("train-2", "depot-1");
        settle();
        fleet.network().isolate(absent);
        Runnable reach = fleet.network().separate(train, fleet.at("depot-2"));
        wipe(depot);
        fleet.runFor(ofSeconds(30));
        stay(CATCHING_UP, ofSeconds(5), train);

        reach.run();

        become(CURRENT, train);
        stay(CURRENT, ofSeconds(90), train);
        assertEquals(RESTORING, depot.state());
    }

    @RepeatedTest(SEEDS)
    void andMovesAgainAtOnceIfATunnelSendsItBack() {
        Machine depot = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        Machine absent = fleet.addTrain("train-2", "depot-1");
        settle();
        fleet.network().isolate(absent);
        Runnable reach = fleet.network().separate(train, fleet.at("depot-2"));
        wipe(depot);
        fleet.runFor(ofSeconds(30));
        reach.run();
        become(CURRENT, train);

        Runnable reachAgain = fleet.network().separate(train, fleet.at("depot-2"));
        fleet.runFor(ofSeconds(12));
        become(CATCHING_UP, train);
        reachAgain.run();

        assertTrue(fleet.timeline().runUntil(() -> train.state() == CURRENT, 20_000), fleet::toString);
    }

    @RepeatedTest(SEEDS)
    void aRollCallThatAPassingTrainStartedEndsWithTheNewsOfTheRetirement() {
        letAPassingTrainStartARollCallBefore(_ -> {});
    }

    @RepeatedTest(SEEDS)
    void evenIfTheDepotHasRestartedSinceThatTrainPassed() {
        letAPassingTrainStartARollCallBefore(depot -> depot.restartWith(depot.settings()));
    }

    private void letAPassingTrainStartARollCallBefore(Consumer<Machine> meanwhile) {
        List<Machine> depots = addDepots(2);
        Machine replaced = depots.getFirst();
        Machine passing = fleet.addTrain("train-1", "depot-1");
        Machine absent = fleet.addTrain("train-2", "depot-1", "depot-2");
        settle();
        save(replaced, 5);
        settle();
        fleet.network().isolate(absent);
        Runnable rejoin = fleet.network().separate(replaced, depots.getLast());
        replaced.kill();
        fleet.runFor(ofSeconds(15));
        fleet.retire("depot-1", depots.getLast());
        wipe(replaced);
        fleet.runFor(ofSeconds(15));
        fleet.network().isolate(passing);
        meanwhile.accept(replaced);

        rejoin.run();
        fleet.runFor(ofSeconds(30));

        assertEquals(List.of(), replaced.status().waitingFor());
    }

    @RepeatedTest(SEEDS)
    void aRetiredNameHoldsNoRollCallEvenWhenItsLastWritesTurnUpLate() {
        List<Machine> depots = addDepots(3);
        Machine replaced = depots.getFirst();
        Machine carrier = fleet.addTrain("train-1", "depot-1");
        Machine parked = fleet.addTrain("parked", "depot-1");
        settle();
        fleet.network().isolate(parked);
        handWritesOnlyTo(carrier, replaced);
        Runnable back = fleet.network().isolate(carrier);
        fleet.runFor(ofSeconds(12));
        fleet.retire("depot-1", depots.getLast());
        fleet.runFor(ofSeconds(1));

        wipe(replaced);
        become(CURRENT, replaced);

        back.run();
        runUntilCaughtUp(replaced);
        become(CURRENT, replaced);
    }

    @RepeatedTest(SEEDS)
    void aRolledBackDiskHoldsARollCallOnceItProvesOld() {
        List<Machine> depots = addDepots(3);
        Machine reverted = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        settle();
        DiskImage image = reverted.backUp();
        save(reverted, 5);
        fleet.converge();
        handWritesOnlyTo(train, reverted);
        Runnable back = fleet.network().isolate(train);

        reverted.restore(image);
        reverted.start();

        waitsFor(reverted, "train-1");
        back.run();
        fleet.runUntil(() -> reverted.state() != RESTORING);
        assertTrue(reverted.shown().containsAll(fleet.clients().saved()), fleet::toString);
    }

    @RepeatedTest(SEEDS)
    void aLoneDepotLearnsFromItsFirstTrainThatItMustWaitForAnother() {
        Machine depot = fleet.addDepot("depot-1");
        Machine near = fleet.addTrain("train-1", "depot-1");
        Machine far = fleet.addTrain("train-2", "depot-1");
        settle();
        Runnable arrive = fleet.network().isolate(near);
        save(depot, 5);
        runUntilCaughtUp(far);
        Runnable back = fleet.network().isolate(far);

        wipe(depot);
        arrive.run();

        waitsFor(depot, "train-2");
        assertEquals(List.of(Wait.behindRestoring("depot-1")), near.status().waitingFor());
        back.run();
        isRestoredWhole(depot);
        become(CURRENT, near);
    }

    @RepeatedTest(SEEDS)
    void anAddressThatHasNeverAnsweredHoldsUpAWipedHubButNotItsFleet() {
        Machine nobody = fleet.addDepot("mistyped");
        fleet.runFor(ofSeconds(1));
        fleet.scrap(nobody);
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        fleet.foundAt(hub);
        fleet.converge();
        save(hub, 5);
        settle();
        ReplicaSettings was = hub.settings();
        hub.restore(DiskImage.blank());

        hub.restartWith(new ReplicaSettings(was.name(), was.role(), was.address(), List.of("mistyped"), was.fleet())
                .withTuning(was.tuning()));

        waitsOnlyForAddress(hub, "mistyped");
        stay(CURRENT, ofSeconds(5), spoke);
        hub.restartWith(was);
        isRestoredWhole(hub);
        become(CURRENT, hub, spoke);
    }

    @RepeatedTest(SEEDS)
    void aTrainWhoseNameIsSaidToBeNewIsServedAtADepotThatIsCutOff() {
        List<Machine> depots = addDepots(2);
        fleet.converge();
        save(depots.getLast(), 5);
        settle();
        fleet.network().isolate(depots.getFirst());
        fleet.runFor(ofSeconds(12));

        Machine train = sayNameIsNew(fleet.addTrain("train-1", "depot-2"));

        become(OFFLINE, train);
        assertEquals(5, train.shown().size());
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainAtADepotThatIsBehindHasItsPastAndIsNotCurrent() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-2");
        fleet.converge();
        save(train, 5);
        settle();
        depots.getLast().leaveRoomFor(0);
        saveBacklog(depots.getFirst());
        fleet.runFor(ofSeconds(8));

        wipe(train);

        long untilMillis = fleet.nowMillis() + 40_000;
        fleet.runUntil(() -> {
            assertTrue(train.state() != CURRENT, fleet::toString);
            assertTrue(train.state() == RESTORING || train.shown().size() == 5, fleet::toString);
            return fleet.nowMillis() >= untilMillis;
        });
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainThatCallsAtARefillingDepotAndLeavesHoldsUpNoOtherReplica() {
        List<Machine> depots = addDepots(3);
        Machine replaced = depots.getFirst();
        Machine passing = fleet.addTrain("train-1", "depot-1");
        Machine other = fleet.addTrain("train-2", "depot-2", "depot-3");
        fleet.converge();
        saveBacklog(depots.getLast());
        settle();
        fleet.runFor(BEYOND_RETENTION);
        Runnable call = fleet.network().isolate(passing);
        replaced.kill();
        save(passing, 1);
        depots.subList(1, 3).forEach(depot -> fleet.network().setRoute(replaced, depot, NetworkRoute.slow(1)));
        wipe(replaced);
        fleet.runFor(ofSeconds(2));

        call.run();
        fleet.runUntil(() -> passing.status().links().getFirst().up());
        fleet.runFor(ofSeconds(2));
        fleet.network().isolate(passing);

        stay(CURRENT, ofSeconds(60), depots.get(1), depots.get(2), other);
        finish();
    }

    /** Every roster is the same, and every train has greeted all its depots. */
    private void settle() {
        fleet.converge();
        fleet.runFor(ofSeconds(10));
    }

    /** The depot is then stopped, and the network healed. */
    private void handWritesOnlyTo(Machine train, Machine depot) {
        List<Runnable> repair = fleet.machines().stream()
                .filter(other -> other != train && other != depot)
                .map(other -> fleet.network().separate(depot, other))
                .toList();
        save(depot, 5);
        runUntilCaughtUp(train);
        depot.kill();
        repair.forEach(Runnable::run);
    }

    private void waitsFor(Machine caller, String... contacts) {
        become(RESTORING, caller);
        stay(RESTORING, ofSeconds(40), caller);
        assertEquals(
                Stream.of(contacts).map(Wait::forAnswer).toList(),
                rollCallWaitsOf(caller).toList(),
                fleet::toString);
    }

    private static Stream<Wait> rollCallWaitsOf(Machine caller) {
        return caller.status().waitingFor().stream().filter(wait -> wait.reason() == Wait.Reason.ROLL_CALL);
    }

    private void isRestoredWhole(Machine caller) {
        endsUpShowingAll(caller);
    }

    private void endsUpShowingAll(Machine caller) {
        WriteSet all = fleet.clients().saved();
        assertTrue(fleet.timeline().runUntil(() -> caller.state() != RESTORING, 60_000), fleet::toString);
        assertTrue(caller.shown().containsAll(all), fleet::toString);
    }
}
