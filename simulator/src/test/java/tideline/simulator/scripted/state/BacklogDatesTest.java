package tideline.simulator.scripted.state;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.wire.Message;
import tideline.sync.wire.StateMessage;

/** News of a depot ends no wait for its backlog. Only holding a later map of that depot does. */
class BacklogDatesTest extends StateScript {
    private List<Machine> depots;
    private Machine source;
    private Machine train;
    private Runnable arrive;

    @RepeatedTest(SEEDS)
    void aBacklogOutlivesALinkThatBreaksJustAfterItsHandshake() {
        depots = addDepots(3);
        fleet.converge();
        partSourceFromOtherDepots();
        saveBacklog(source);
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        arrive = fleet.network().separate(train, depots.get(1));

        breakLinkAfterHandshake();

        moveOnAndStayCatchingUp();
    }

    @RepeatedTest(SEEDS)
    void aLaterEditionOfTheHoldersEntryThatComesAheadOfItsWritesEndsNoBacklog() {
        depots = addDepots(3);
        addTrainAtSource();
        source = depots.getFirst();
        fleet.network().separate(source, depots.getLast());
        Runnable rejoin = fleet.network().separate(source, depots.get(1));
        Runnable meet = fleet.network().separate(source, train);
        fleet.runFor(ofSeconds(12));
        wipe(source);
        save(source, 3);
        meet.run();
        breakLinkAfterHandshake();
        arrive.run();
        fleet.runFor(ofSeconds(20));
        depots.get(1).leaveRoomFor(0);

        rejoin.run();

        stay(CATCHING_UP, ofSeconds(30), train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotOnAnOldDiskWithItsClockBehindGivesABacklogThatItsEarlierRunDoesNotEnd() {
        depots = addDepots(3);
        addTrainAtSource();
        DiskImage image = depots.getFirst().backUp();
        fleet.runFor(ofSeconds(5));
        depots.getFirst().kill();
        fleet.converge();
        fleet.runFor(ofSeconds(5));
        arrive = fleet.network().separate(train, depots.get(1));
        partSourceFromOtherDepots();
        Runnable meet = fleet.network().separate(train, source);
        fleet.runFor(ofSeconds(12));
        source.restore(image);
        source.jumpWallClock(-ofHours(1).toMillis());
        source.start();
        saveBacklog(source);
        meet.run();

        breakLinkAfterHandshake();

        moveOnAndStayCatchingUp();
    }

    @RepeatedTest(SEEDS)
    void anEarlierRunsLaterDateEndsNoBacklogThoughTheTrainNeverHeardOfIt() {
        depots = addDepots(3);
        addTrainAtSource();
        DiskImage image = depots.getFirst().backUp();
        Runnable meet = fleet.network().separate(train, depots.getFirst());
        fleet.runFor(ofSeconds(5));
        depots.getFirst().kill();
        depots.getFirst().start();
        fleet.runFor(ofSeconds(10));
        partSourceFromOtherDepots();
        fleet.runFor(ofSeconds(12));
        source.restore(image);
        source.jumpWallClock(-ofHours(1).toMillis());
        source.start();
        saveBacklog(source);
        meet.run();
        breakLinkAfterHandshake();
        moveOnAndStayCatchingUp();
    }

    @RepeatedTest(SEEDS)
    void aDeadRunThatStillSeemsToBeInReachEndsNoBacklogOfItsSuccessor() {
        depots = addDepots(3);
        addTrainAtSource();
        DiskImage image = depots.getFirst().backUp();
        Runnable meet = fleet.network().separate(train, depots.getFirst());
        fleet.runFor(ofSeconds(5));
        depots.getFirst().kill();
        depots.getFirst().start();
        fleet.runFor(ofSeconds(10));
        partSourceFromOtherDepots();
        long diedMillis = fleet.nowMillis();
        source.restore(image);
        source.jumpWallClock(-ofHours(1).toMillis());
        source.start();
        saveBacklog(source);

        meet.run();
        breakLinkAfterHandshake();
        List.copyOf(train.sockets()).forEach(Socket::reset);
        arrive.run();
        runUntilReceived(train, 1, StateMessage.Met.class::isInstance);

        assertTrue(fleet.nowMillis() - diedMillis < 8_000, "the death has been noticed");
        stay(CATCHING_UP, ofSeconds(30), train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainWhoseClockIsBehindKeepsTheBacklogOfADepotOfThePreviousRelease() {
        fleet.speak(ProtocolVersions.OLDEST);
        source = fleet.addDepot("depot-1", "depot-2", "depot-3");
        fleet.speak(ProtocolVersions.NEWEST);
        depots = List.of(source, fleet.addDepot("depot-2", "depot-1"), fleet.addDepot("depot-3", "depot-2"));
        fleet.converge();
        partSourceFromOtherDepots();
        saveBacklog(source);
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        train.jumpWallClock(-ofHours(1).toMillis());
        arrive = fleet.network().separate(train, depots.get(1));

        breakLinkAfterHandshake();

        moveOnAndStayCatchingUp();
    }

    @RepeatedTest(SEEDS)
    void theYoungWritesOfAnEmptyDepotAreABacklogFromTheHandshakeOn() {
        stay(CATCHING_UP, ofSeconds(30), hearOfAnEmptyDepotsWriteAfter(Duration.ZERO));
        finish();
    }

    @RepeatedTest(SEEDS)
    void theOlderWritesOfAnEmptyDepotAreABacklogThatOutlivesItsLink() {
        stay(CATCHING_UP, ofSeconds(30), hearOfAnEmptyDepotsWriteAfter(ofSeconds(11)));
        finish();
    }

    private Machine hearOfAnEmptyDepotsWriteAfter(Duration age) {
        depots = addChain(3);
        fleet.converge();
        source = depots.getFirst();
        Machine receiver = depots.get(1);
        Runnable exit = fleet.network().isolate(source);
        fleet.runFor(ofSeconds(12));
        wipe(source);
        save(source, 1);
        fleet.runFor(age);
        fleet.network().setRoute(source, receiver, NetworkRoute.slow(1));
        exit.run();
        runUntilReceived(receiver, 1, message -> message instanceof Message.MapAnnouncement map && map.restoring());
        Runnable resume = fleet.network().block(source, receiver);
        fleet.runFor(ofSeconds(2));
        resume.run();
        runUntilReceived(receiver, 1, Message.CommonHeads.class::isInstance);
        fleet.network().isolate(source);
        return receiver;
    }

    @RepeatedTest(SEEDS)
    void aBacklogThatGrowsOnANewLinkIsKnownAtOnceAllDownAChain() {
        depots = addChain(4);
        source = depots.getFirst();
        fleet.converge();
        depots.get(1).leaveRoomFor(0);
        ClockMap[] known = {ClockMap.EMPTY};
        fleet.network().eavesdrop((_, to, message) -> {
            if (to == depots.getLast() && message instanceof StateMessage.Unmet unmet) {
                known[0] = unmet.target().writes();
            }
        });

        for (int link = 0; link < 3; link++) {
            save(source, 20);
            List.copyOf(source.sockets()).forEach(Socket::reset);
            runUntilReceived(depots.get(1), 1, Message.CommonHeads.class::isInstance);
            fleet.runFor(ofMillis(50));

            assertEquals(source.process().log().extent().newest(), known[0]);
        }
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotOfThePreviousReleaseEndsNoBacklogOfAHolderThatItReachesOnlyThroughTheWaitingDepot() {
        depots = addChain(4);
        fleet.speak(ProtocolVersions.OLDEST);
        fleet.addDepot("depot-5", "depot-3");
        fleet.addDepot("depot-6", "depot-4");
        fleet.converge();
        source = depots.getFirst();
        Runnable rejoin = fleet.network().separate(source, depots.get(1));
        for (int i = 0; i < 5; i++) {
            saveBacklog(source);
        }
        fleet.runFor(ofSeconds(12));
        fleet.network().setRoute(source, depots.get(1), NetworkRoute.slow(1));
        rejoin.run();
        runUntilReceived(depots.getLast(), 1, StateMessage.Unmet.class::isInstance);
        fleet.runFor(ofSeconds(1));

        stay(CATCHING_UP, ofSeconds(30), depots.getLast());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainIsNotCurrentWhileItsDepotIsOverdueWithWritesThatNoMapHasNamed() {
        Machine depot = addDepots(2).getFirst();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        var peer = new FalseDepot(depot);
        var status = new Message.PeerStatus(CURRENT, false, true, List.of(), 0, 0);
        for (int second = 0; second < 7; second++) {
            peer.say(new Message.Heartbeat(fleet.nowMillis(), Long.MAX_VALUE, depot.wallMillis(), 100, 0, status));
            fleet.runFor(ofSeconds(1));
        }

        assertEquals(CATCHING_UP, depot.state());
        assertEquals(CATCHING_UP, train.state());
    }

    @RepeatedTest(SEEDS)
    void aBacklogThatItsHolderHasLostEndsThreeDepotsAway() {
        depots = addChain(5);
        fleet.converge();
        cutShort(depots.getFirst(), depots.get(1));
        fleet.runFor(ofSeconds(15));
        assertEquals(CATCHING_UP, depots.getLast().state());

        wipe(depots.getFirst());
        fleet.network().heal();

        become(CURRENT, depots.toArray(Machine[]::new));
        assertFalse(depots.getLast().shown().containsAll(fleet.clients().saved()));
    }

    @RepeatedTest(SEEDS)
    void aLostBacklogEndsThoughOnlyTheTrainKnowsItsDateAndTheHoldersClockIsBehind() {
        depots = addDepots(3);
        addTrainAtSource();
        source = depots.getFirst();
        fleet.runFor(ofSeconds(20));
        DiskImage image = source.backUp();
        partSourceFromOtherDepots();
        source.kill();
        source.start();
        cutShort(source, train);
        source.restore(image);
        source.jumpWallClock(-ofHours(1).toMillis());
        source.start();

        fleet.network().heal();
        fleet.network().separate(train, source);

        become(CURRENT, train);
        assertFalse(train.shown().containsAll(fleet.clients().saved()));
    }

    @RepeatedTest(SEEDS)
    void aTrainThatWasRolledBackWhileJoiningWaitsForTheNeighbourThatHoldsItsWrites() {
        fleet.name("railway");
        Machine depot = fleet.addDepot("depot-1");
        fleet.converge();
        fleet.neighbours(List.of("train-1", "train-2"));
        train = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        arrive = fleet.network().separate(train, depot);
        Runnable neighbourArrives = fleet.network().separate(neighbour, depot);
        fleet.runFor(ofSeconds(10));
        DiskImage image = train.backUp();
        saveBacklog(train);
        runUntilCaughtUp(neighbour);
        train.restore(image);
        List.of(train, depot).forEach(each -> each.leaveRoomFor(0));
        train.start();
        neighbourArrives.run();
        arrive.run();
        fleet.runFor(ofSeconds(15));

        fleet.network().isolate(neighbour);

        stay(RESTORING, ofSeconds(30), train);
        finish();
    }

    private void addTrainAtSource() {
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        arrive = fleet.network().separate(train, depots.get(1));
        become(CURRENT, fleet.machines().toArray(Machine[]::new));
    }

    private void partSourceFromOtherDepots() {
        source = depots.getFirst();
        depots.subList(1, depots.size()).forEach(other -> fleet.network().separate(source, other));
    }

    private void breakLinkAfterHandshake() {
        fleet.network().setRoute(source, train, NetworkRoute.slow(1));
        runUntilReceived(train, 1, Message.CommonHeads.class::isInstance);
        fleet.network().separate(train, source);
    }

    private void moveOnAndStayCatchingUp() {
        arrive.run();
        fleet.runUntil(() -> sourceOf(train).equals("depot-2"));
        fleet.runFor(ofSeconds(3));
        stay(CATCHING_UP, ofSeconds(30), train);
        finish();
    }
}
