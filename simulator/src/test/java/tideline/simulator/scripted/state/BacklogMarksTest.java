package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.metadata.Memo;
import tideline.sync.model.Wait;

/** A backlog outlives a restart even on a disk that does nothing but delete, and then ends as any other does. */
class BacklogMarksTest extends StateScript {
    private final List<Runnable> cuts = new ArrayList<>();
    private List<Machine> depots;
    private Machine taker;

    @RepeatedTest(SEEDS)
    void aDepotRemembersOneThatItFirstMetWithItsDiskFull() {
        addFleet();
        fillTheDisk();
        Machine newcomer = addNewcomer("depot-4");

        restartAfterBacklogsOf(newcomer);

        assertTrue(taker.status().waitingFor().contains(Wait.forBacklog("depot-4")), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void andIsLetOffByAFellowThatHasMetIt() {
        addFleet();
        fillTheDisk();
        Machine newcomer = addNewcomer("depot-4");
        restartAfterBacklogsOf(newcomer);

        fleet.network().separate(taker, newcomer);
        cuts.forEach(Runnable::run);

        become(CURRENT, taker);
        assertTrue(taker.shown().containsAll(fleet.clients().saved()), fleet::toString);
    }

    @RepeatedTest(SEEDS)
    void twoOfThoseAreMistakenForNeitherAndTakeAnOperator() {
        addFleet();
        fillTheDisk();
        restartAfterBacklogsOf(addNewcomer("depot-4"), addNewcomer("depot-5"));
        cuts.forEach(Runnable::run);
        runUntilCaughtUp(taker);
        stay(CATCHING_UP, ofSeconds(30), taker);

        assertEquals(1, taker.status().waitingFor().size(), fleet::toString);
        taker.acceptLoss();

        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainRemembersADepotWhoseNameItHasNeverSaved() {
        addFleet();
        taker = fleet.addTrain("train-1", "depot-1", "depot-4");
        become(CURRENT, taker);
        fleet.runFor(ofSeconds(10));
        Runnable exit = fleet.network().separate(taker, depots.getFirst());
        fillTheDisk();
        Machine newcomer = fleet.addDepot("depot-4", "depot-1");
        Runnable arrive = fleet.network().separate(taker, newcomer);
        become(CURRENT, newcomer);
        cuts.add(fleet.network().separate(newcomer, depots.getFirst()));
        saveBacklog(newcomer);
        arrive.run();
        fleet.runUntil(() -> taker.status().diskFull());
        fleet.runFor(ofSeconds(2));
        exit.run();

        restartWithout(newcomer);

        finish();
    }

    @RepeatedTest(SEEDS)
    void anEarlierRetirementOfThatNameDoesNotLetATrainOff() {
        addFleet();
        Machine returned = depots.getFirst();
        taker = fleet.addTrain("train-1", "depot-1", "depot-2");
        become(CURRENT, taker);
        fleet.runFor(ofSeconds(10));
        returned.kill();
        Runnable exit = fleet.network().isolate(taker);
        fleet.runFor(ofSeconds(12));
        fleet.retire("depot-1", depots.getLast());
        fleet.runFor(ofSeconds(3));
        fillTheDisk();
        Runnable arrive = fleet.network().separate(taker, depots.get(1));
        depots.subList(1, 3).forEach(other -> fleet.network().separate(returned, other));
        returned.start();
        saveBacklog(returned);
        exit.run();
        fleet.runUntil(() -> taker.status().diskFull());
        fleet.runFor(ofSeconds(2));
        taker.kill();
        arrive.run();

        restartWithout(returned);

        fleet.retire("depot-1", depots.getLast());
        become(CURRENT, taker);
    }

    @RepeatedTest(SEEDS)
    void aMemoThatFailsForAnotherReasonIsKeptInItsRoom() {
        addFleet();
        restartAfterTheMemoFails();
        assertTrue(Memo.load(taker.disk()).gaps().backlogs().size() > 0);
        finish();
    }

    @RepeatedTest(SEEDS)
    void orElseLeavesAMark() {
        addFleet();
        taker.disk().delete("memo-room");
        restartAfterTheMemoFails();
        finish();
    }

    private void restartAfterTheMemoFails() {
        Machine source = depots.getFirst();
        Runnable meet = saveBacklogInATunnel(source);
        fleet.network().setRoute(source, taker, NetworkRoute.slow(1));
        meet.run();
        fleet.runUntil(() -> {
            taker.disk().failNextWriteTo("memo");
            return !taker.held().isEmpty();
        });

        restartWithout(source);
    }

    @RepeatedTest(SEEDS)
    void aRevocationEndsTheWait() {
        addFleet();
        Machine stolen = depots.getFirst();
        fillTheDisk();
        restartAfterBacklogsOf(stolen);

        fleet.revokeWithNewDigest(stolen.certificate());

        become(CURRENT, taker, depots.get(1));
    }

    @RepeatedTest(SEEDS)
    void butNotThatOfACertificateWhichTheDepotHadLeftBehind() {
        addFleet();
        Machine source = depots.getFirst();
        String former = source.certificate();
        fillTheDisk();
        wipe(source);
        become(CURRENT, source);
        restartAfterBacklogsOf(source);

        fleet.revokeWithNewDigest(former);

        stay(CATCHING_UP, ofSeconds(30), taker);
        finish();
    }

    private void addFleet() {
        depots = addDepots(3);
        taker = depots.getLast();
        fleet.converge();
        fleet.runFor(ofSeconds(10));
    }

    private void fillTheDisk() {
        taker.disk().delete("memo-room");
        taker.leaveRoomFor(0);
    }

    private Machine addNewcomer(String name) {
        Machine newcomer = fleet.addDepot(name, "depot-1", "depot-3");
        become(CURRENT, newcomer);
        return newcomer;
    }

    /** Returns what lets it reach the taker, and nobody else. */
    private Runnable saveBacklogInATunnel(Machine source) {
        fleet.machines().stream()
                .filter(other -> other != source && other != taker)
                .forEach(other -> cuts.add(fleet.network().separate(source, other)));
        Runnable meet = fleet.network().separate(source, taker);
        fleet.runFor(ofSeconds(12));
        saveBacklog(source);
        return meet;
    }

    /** The taker's other fellows are kept from it meanwhile, so that they cannot remind it. */
    private void restartAfterBacklogsOf(Machine... sources) {
        List<Runnable> meetings =
                List.of(sources).stream().map(this::saveBacklogInATunnel).toList();
        List<Runnable> rejoins = depots.stream()
                .filter(fellow -> fellow != taker && !List.of(sources).contains(fellow))
                .map(fellow -> fleet.network().separate(taker, fellow))
                .toList();
        meetings.forEach(Runnable::run);
        fleet.runFor(ofSeconds(6));
        taker.kill();
        rejoins.forEach(Runnable::run);
        restartWithout(sources);
    }

    private void restartWithout(Machine... sources) {
        List.of(sources).forEach(source -> cuts.add(fleet.network().isolate(source)));
        taker.cutPower();
        taker.freeDisk();
        taker.disk().failNextWriteTo("nothing");
        taker.start();
        fleet.runFor(ofSeconds(15));
        stay(CATCHING_UP, ofSeconds(30), taker);
    }
}
