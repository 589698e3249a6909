package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.Wait;

/** A backlog outlives a restart though the disk was full or failing when it was announced, and then ends as any other does. */
class FullDiskBacklogTest extends StateScript {
    private final List<Runnable> cuts = new ArrayList<>();
    private List<Machine> depots;
    private Machine taker;

    @BeforeEach
    void addFleet() {
        depots = addDepots(3);
        taker = depots.getLast();
        fleet.converge();
        fleet.runFor(ofSeconds(10));
    }

    @RepeatedTest(SEEDS)
    void aDepotRemembersTheBacklogOfOneThatItFirstMetWithItsDiskFull() {
        taker.leaveRoomFor(0);

        restartAfterBacklogsOf(addNewcomer("depot-4"));

        assertTrue(taker.status().waitingFor().contains(Wait.forBacklog("depot-4")), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void theBacklogsOfTwoNewcomersEndOnceOtherDepotsHavePassedThemOn() {
        taker.leaveRoomFor(0);
        List<Machine> newcomers = List.of(addNewcomer("depot-4"), addNewcomer("depot-5"));
        restartAfterBacklogsOf(newcomers.toArray(Machine[]::new));

        newcomers.forEach(newcomer -> fleet.network().separate(taker, newcomer));
        cuts.forEach(Runnable::run);

        become(CURRENT, taker);
        assertTrue(taker.shown().containsAll(fleet.clients().saved()), fleet::toString);
    }

    @RepeatedTest(SEEDS)
    void anEarlierRetirementOfADepotsNameDoesNotEndATrainsWaitForItsNewBacklog() {
        Machine returned = depots.getFirst();
        taker = fleet.addTrain("train-1", "depot-1", "depot-2");
        become(CURRENT, taker);
        fleet.runFor(ofSeconds(10));
        returned.kill();
        Runnable exit = fleet.network().isolate(taker);
        fleet.runFor(ofSeconds(12));
        fleet.retire("depot-1", depots.getLast());
        fleet.runFor(ofSeconds(3));
        taker.leaveRoomFor(0);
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

        stay(CATCHING_UP, ofSeconds(30), taker);
        fleet.retire("depot-1", depots.getLast());
        become(CURRENT, taker);
    }

    @RepeatedTest(SEEDS)
    void revokingItsHolderEndsTheWaitForABacklog() {
        Machine stolen = depots.getFirst();
        taker.leaveRoomFor(0);
        restartAfterBacklogsOf(stolen);

        fleet.revokeWithNewDigest(stolen.certificate());

        become(CURRENT, taker, depots.get(1));
    }

    @RepeatedTest(SEEDS)
    void revokingAnEarlierCertificateOfItsHolderDoesNotEndTheWaitForABacklog() {
        Machine source = depots.getFirst();
        String former = source.certificate();
        taker.leaveRoomFor(0);
        wipe(source);
        become(CURRENT, source);
        restartAfterBacklogsOf(source);

        fleet.revokeWithNewDigest(former);

        stay(CATCHING_UP, ofSeconds(30), taker);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aHalfTakenBacklogIsRememberedThoughEveryWriteOfTheMemoFails() {
        announceABacklogWhileTheMemoFails();
        fleet.runUntil(() -> {
            taker.disk().failNextWriteTo("memo");
            return !taker.held().isEmpty();
        });

        restartWithout(depots.getFirst());

        stay(CATCHING_UP, ofSeconds(30), taker);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatCannotRecordABacklogAnywhereTakesNoneOfIt() {
        taker.disk().delete("memo-room");
        announceABacklogWhileTheMemoFails();
        long untilMillis = fleet.nowMillis() + 30_000;
        fleet.runUntil(() -> {
            taker.disk().failNextWriteTo("memo");
            return !taker.held().isEmpty() || fleet.nowMillis() >= untilMillis;
        });

        restartWithout(depots.getFirst());

        assertTrue(taker.held().isEmpty() || taker.state() == CATCHING_UP, fleet::toString);
        finish();
    }

    private void announceABacklogWhileTheMemoFails() {
        Runnable meet = saveBacklogInATunnel(depots.getFirst());
        fleet.network().setRoute(depots.getFirst(), taker, NetworkRoute.slow(1));
        meet.run();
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

    /** The other depots are kept from the taker meanwhile, so that they cannot remind it. */
    private void restartAfterBacklogsOf(Machine... sources) {
        List<Runnable> meetings =
                List.of(sources).stream().map(this::saveBacklogInATunnel).toList();
        List<Runnable> rejoins = depots.stream()
                .filter(other -> other != taker && !List.of(sources).contains(other))
                .map(other -> fleet.network().separate(taker, other))
                .toList();
        meetings.forEach(Runnable::run);
        fleet.runFor(ofSeconds(6));
        taker.kill();
        rejoins.forEach(Runnable::run);
        restartWithout(sources);
        stay(CATCHING_UP, ofSeconds(30), taker);
    }

    private void restartWithout(Machine... sources) {
        List.of(sources).forEach(source -> cuts.add(fleet.network().isolate(source)));
        taker.cutPower();
        taker.freeDisk();
        taker.disk().failNextWriteTo("nothing");
        taker.start();
        fleet.runFor(ofSeconds(15));
    }
}
