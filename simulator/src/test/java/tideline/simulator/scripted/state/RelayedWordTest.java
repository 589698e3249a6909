package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.OFFLINE;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Wait;

/** A train that lists no depot is restored by way of its neighbours, and only by those that lead to a current train. */
class RelayedWordTest extends StateScript {
    private Machine depot;
    private Machine engine;
    private Machine coach;
    private Machine last;

    @RepeatedTest(SEEDS)
    void twoInARowAreRestoredUnderLoad() {
        coupleUp();
        keepWriting(depot, engine, last);
        fleet.runFor(BEYOND_RETENTION);
        WriteSet once = coach.shown();
        keepWriting(depot, engine);
        fleet.runFor(ofSeconds(2));

        wipe(coach);
        wipe(last);

        become(OFFLINE, coach, last);
        assertTrue(last.shown().containsAll(once), fleet::toString);
    }

    @RepeatedTest(SEEDS)
    void butNotWhileTheEngineIsInATunnel() {
        coupleUp();
        Runnable exit = fleet.network().separate(engine, depot);
        fleet.runFor(ofSeconds(12));

        wipe(last);

        stay(RESTORING, ofSeconds(60), last);
        assertEquals(List.of(Wait.forCurrentNeighbour()), last.status().waitingFor());
        exit.run();
        become(OFFLINE, last);
    }

    @RepeatedTest(SEEDS)
    void aFellowThatStaysRestoringAtTheEnginesDepotHoldsNoCoachUp() {
        coupleUp();
        fleet.addDepot("depot-4", "depot-1");
        replaceAFellowWhileAnotherIsDead();
        keepWriting(depot);

        wipe(last);

        become(OFFLINE, last);
        assertEquals(CATCHING_UP, engine.state());
    }

    @RepeatedTest(SEEDS)
    void norDoesABacklogWhoseHolderIsRetiredMeanwhile() {
        coupleUp();
        fleet.addDepot("depot-4", "depot-1");
        Machine holder = fleet.addDepot("depot-5", "depot-1");
        become(CURRENT, holder);
        replaceAFellowWhileAnotherIsDead();
        cutShort(holder, depot);
        fleet.runFor(ofSeconds(20));
        fleet.retire("depot-5", depot);

        wipe(last);

        become(OFFLINE, last);
    }

    @RepeatedTest(SEEDS)
    void unlessThatDepotHasNoOtherAndSoGivesNoWord() {
        coupleUp();
        replaceAFellowWhileAnotherIsDead();

        wipe(last);

        stay(RESTORING, ofSeconds(60), last);
    }

    @RepeatedTest(SEEDS)
    void aCoachWaitsForAnUploadAtItsEnginesDepot() {
        coupleUp();
        beginUploadOfANewTrainAt(depot);

        wipe(last);

        isRestoredWhole(last);
        become(CURRENT, engine);
    }

    @RepeatedTest(SEEDS)
    void evenIfTheHolderListsNoNeighbour() {
        coupleUp();
        beginUploadAt(depot);

        wipe(last);

        isRestoredWhole(last);
        become(CURRENT, engine);
    }

    @RepeatedTest(SEEDS)
    void orAtAnotherDepotThoughItsEngineIsNew() {
        coupleUp();
        Machine far = fleet.addDepot("depot-2", "depot-1");
        become(CURRENT, far);
        beginUploadAt(far);
        fleet.neighbours(List.of("new-engine", "new-coach"));

        fleet.addTrain("new-engine", "depot-1");

        isRestoredWhole(fleet.addTrain("new-coach"));
    }

    @RepeatedTest(SEEDS)
    void orThoughAnotherCoachHadAskedBeforeThatUploadBegan() {
        coupleUp();
        Machine far = fleet.addDepot("depot-2", "depot-1");
        become(CURRENT, far);
        fleet.neighbours(List.of(engine.toString()));
        for (int i = 0; i < 12; i++) {
            saveBacklog(depot);
        }
        Machine stuck = fleet.addTrain("stuck");
        fleet.network().setRoute(stuck, engine, NetworkRoute.slow(1));
        fleet.runFor(ofSeconds(5));
        beginUploadAt(far);
        assertEquals(RESTORING, stuck.state());

        wipe(last);

        isRestoredWhole(last);
    }

    @RepeatedTest(SEEDS)
    void orThoughItsAskingIsQueuedOnItsWayToTheDepot() {
        coupleUp();
        beginUploadAt(depot);
        fleet.network().setRoute(engine, depot, NetworkRoute.slow(1));
        byte[] noise = new byte[20_000];
        fleet.random().nextBytes(noise);
        save(
                engine,
                Op.PUT,
                Merge.KEEP,
                "photo",
                Field.of("jpeg", '"' + Base64.getEncoder().encodeToString(noise) + '"'));
        fleet.runFor(ofSeconds(1));

        wipe(coach);

        isRestoredWhole(coach);
    }

    @RepeatedTest(SEEDS)
    void itsEngineIsNotHeldUpMeanwhile() {
        coupleUp();
        Machine far = fleet.addDepot("depot-2", "depot-1");
        become(CURRENT, far);
        beginUploadAt(far);

        wipe(coach);

        stay(CURRENT, ofSeconds(20), engine);
        assertTrue(coach.status().waitingFor().contains(Wait.forAnswer(engine.toString())), fleet::toString);
        isRestoredWhole(coach);
    }

    private void beginUploadAt(Machine receiver) {
        fleet.neighbours(List.of());
        beginUploadOfANewTrainAt(receiver);
    }

    private void beginUploadOfANewTrainAt(Machine receiver) {
        Machine holder = fleet.addTrain("holder", receiver.toString());
        become(CURRENT, holder);
        fleet.network().setRoute(holder, receiver, NetworkRoute.slow(1));
        Runnable exit = fleet.network().isolate(holder);
        fleet.runFor(ofSeconds(12));
        for (int i = 0; i < 6; i++) {
            saveBacklog(holder);
        }
        exit.run();
        runUntilMidDelta(receiver);
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsForAFollowerWhoseUploadIsHeldUpBehindACoach() {
        coupleUp();
        Machine wiped = fleet.addTrain("wiped", "depot-1");
        become(CURRENT, wiped);
        save(wiped, 1);
        ReplicaSettings was = last.settings();
        Runnable link = fleet.network().separate(last, depot);
        last.restartWith(new ReplicaSettings(was.name(), was.role(), was.address(), List.of("depot-1"), was.fleet())
                .withNeighbours(was.neighbours())
                .withTuning(was.tuning()));
        fleet.runFor(ofSeconds(10));
        link.run();
        become(CURRENT, last);
        fleet.network().setRoute(engine, coach, NetworkRoute.slow(1));
        // Its own would send it to its depot, so they come from a train below it.
        fleet.neighbours(List.of(last.toString()));
        Machine writer = fleet.addTrain("writer");
        fleet.runUntil(() -> writer.isUp() && writer.state() != RESTORING);
        saveBacklog(writer);
        saveBacklog(writer);
        runUntilCaughtUp(last);
        writer.kill();
        fleet.runFor(ofSeconds(4));
        assertEquals(coach.toString(), sourceOf(last));

        wipe(wiped);

        isRestoredWhole(wiped);
    }

    private void replaceAFellowWhileAnotherIsDead() {
        Machine replaced = fleet.addDepot("depot-2", "depot-1");
        Machine dead = fleet.addDepot("depot-3", "depot-1");
        become(CURRENT, replaced, dead);
        fleet.runFor(ofSeconds(5));
        dead.kill();
        wipe(replaced);
        stay(RESTORING, ofSeconds(15), replaced);
    }

    @RepeatedTest(SEEDS)
    void norWhileATrainOnTheWayIsBehind() {
        coupleUp();
        Runnable couple = fleet.network().separate(engine, coach);
        saveBacklog(depot);
        saveBacklog(depot);
        fleet.network().setRoute(engine, coach, NetworkRoute.slow(1));
        wipe(last);

        couple.run();

        isRestoredWhole(last);
    }

    @RepeatedTest(SEEDS)
    void norWhileItsChildIsBringingWritesThatItHeld() {
        coupleUp();
        Runnable couple = fleet.network().separate(engine, coach);
        saveBacklog(last);
        saveBacklog(last);
        runUntilCaughtUp(coach);
        fleet.network().setRoute(coach, last, NetworkRoute.slow(1));
        wipe(coach);

        couple.run();

        isRestoredWhole(coach);
    }

    @RepeatedTest(SEEDS)
    void anEngineOnANewDiskWaitsForItsCoachesWrites() {
        wipeTheEngineOnceOnlyItsCoachHasWritesOf(() -> coach, ofSeconds(0));

        isRestoredWhole(engine);
    }

    @RepeatedTest(SEEDS)
    void thoughTheirLinkIsResetAgainAndAgain() {
        wipeTheEngineOnceOnlyItsCoachHasWritesOf(() -> coach, ofSeconds(0));
        fleet.network().flap(engine, coach, ofSeconds(4), Duration.ofMillis(100));

        isRestoredWhole(engine);
    }

    @RepeatedTest(SEEDS)
    void andServesThemMeanwhileSinceTheyMayHaveItsOwn() {
        wipeTheEngineOnceOnlyItsCoachHasWritesOf(() -> engine, ofSeconds(1));

        become(RESTORING, engine);
        become(CURRENT, engine);
        assertTrue(engine.shown().containsAll(fleet.clients().saved()), fleet::toString);
    }

    private void wipeTheEngineOnceOnlyItsCoachHasWritesOf(Supplier<Machine> writer, Duration uncoupled) {
        coupleUp();
        Runnable exit = fleet.network().separate(engine, depot);
        saveBacklog(writer.get());
        runUntilCaughtUp(engine);
        runUntilCaughtUp(coach);
        fleet.network().setRoute(engine, coach, NetworkRoute.slow(1));
        Runnable couple = fleet.network().separate(engine, coach);
        wipe(engine);
        exit.run();
        fleet.runFor(uncoupled);
        couple.run();
    }

    /** Only the engine lists a depot, and the last coach reaches only the first. */
    private void coupleUp() {
        fleet.name("railway");
        depot = addDepotWithWitness();
        List<Machine> trains = addYard(3, "depot-1");
        engine = trains.get(0);
        coach = trains.get(1);
        last = trains.get(2);
        fleet.network().separate(engine, last);
        for (Machine each : List.of(coach, last)) {
            ReplicaSettings was = each.settings();
            each.restartWith(new ReplicaSettings(was.name(), was.role(), was.address(), List.of(), was.fleet())
                    .withNeighbours(was.neighbours())
                    .withTuning(was.tuning()));
        }
        save(depot, 5);
        runUntilCaughtUp(last);
    }

    private void isRestoredWhole(Machine train) {
        WriteSet all = fleet.clients().saved();
        fleet.runUntil(() -> train.isUp() && train.state() != RESTORING);
        assertTrue(train.shown().containsAll(all), fleet::toString);
    }
}
