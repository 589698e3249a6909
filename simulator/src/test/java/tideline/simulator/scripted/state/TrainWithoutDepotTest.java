package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.OFFLINE;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Wait;

/** A train that lists no depot is restored by way of its neighbours, which also answer its roll call. */
class TrainWithoutDepotTest extends StateScript {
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
    void aCoachIsRestoredInATunnelOnceItsNeighbourHasAnswered() {
        coupleUp();
        fleet.runFor(ofSeconds(10));
        fleet.network().separate(engine, depot);
        saveBacklog(last);
        runUntilCaughtUp(coach);
        fleet.network().setRoute(coach, last, NetworkRoute.slow(1));

        wipe(last);

        isRestoredWhole(last);
    }

    @RepeatedTest(SEEDS)
    void aCoachWaitsForTheUncoupledCoachThatHoldsItsWrites() {
        coupleUp();
        Runnable couple = fleet.network().separate(engine, coach);
        save(coach, 5);
        runUntilCaughtUp(last);
        Runnable back = fleet.network().isolate(last);

        wipe(coach);
        couple.run();

        stay(RESTORING, ofSeconds(60), coach);
        assertTrue(coach.status().waitingFor().contains(Wait.forAnswer(last.toString())), fleet::toString);
        stay(CURRENT, ofSeconds(5), engine);
        back.run();
        isRestoredWhole(coach);
    }

    @RepeatedTest(SEEDS)
    void aPeerDepotThatStaysRestoringAtTheEnginesDepotHoldsNoCoachUp() {
        coupleUp();
        fleet.addDepot("depot-4", "depot-1");
        replaceAPeerDepotWhileAnotherIsDead();
        keepWriting(depot);

        wipe(last);

        become(OFFLINE, last);
        assertEquals(CURRENT, engine.state());
    }

    @RepeatedTest(SEEDS)
    void norDoesABacklogWhoseHolderIsRetiredMeanwhile() {
        coupleUp();
        fleet.addDepot("depot-4", "depot-1");
        Machine holder = fleet.addDepot("depot-5", "depot-1");
        become(CURRENT, holder);
        replaceAPeerDepotWhileAnotherIsDead();
        cutShort(holder, depot);
        fleet.runFor(ofSeconds(20));
        fleet.retire("depot-5", depot);

        wipe(last);

        become(OFFLINE, last);
    }

    private void replaceAPeerDepotWhileAnotherIsDead() {
        Machine replaced = fleet.addDepot("depot-2", "depot-1");
        Machine dead = fleet.addDepot("depot-3", "depot-1");
        become(CURRENT, replaced, dead);
        fleet.runFor(ofSeconds(5));
        dead.kill();
        wipe(replaced);
        stay(RESTORING, ofSeconds(15), replaced);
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
