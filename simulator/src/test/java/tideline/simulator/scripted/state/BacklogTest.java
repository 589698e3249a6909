package tideline.simulator.scripted.state;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.wire.Message;

/** A replica that has been told of a backlog is not current until it holds it, whatever becomes of the link. */
class BacklogTest extends StateScript {
    @RepeatedTest(SEEDS)
    void halfABacklogKeepsAnIslandAndItsTrainsCatchingUpAcrossARestart() {
        List<Machine> depots = addChain(3);
        Machine train = fleet.addTrain("train-1", "depot-3");
        fleet.converge();
        cutShort(depots.get(0), depots.get(1));
        fleet.runFor(ofSeconds(1));

        stay(CATCHING_UP, BEYOND_RETENTION, depots.get(1), depots.get(2), train);
        depots.get(1).cutPower();
        depots.get(1).start();
        fleet.runFor(ofSeconds(15));
        stay(CATCHING_UP, ofSeconds(10), depots.get(1), depots.get(2), train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void halfABacklogFromADepotThatIsNotLevelKeepsItsReceiverCatchingUp() {
        List<Machine> depots = addDepots(3);
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        wipe(depots.getFirst());

        cutShort(depots.getFirst(), depots.get(1));

        fleet.runFor(ofSeconds(6));
        stay(CATCHING_UP, ofSeconds(30), depots.get(1));
        finish();
    }

    @RepeatedTest(SEEDS)
    void norDoesATrainForgetOneThatItHeardOfWithItsDiskFull() {
        List<Machine> depots = addDepots(3);
        Machine source = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        Runnable exit = fleet.network().isolate(train);
        depots.subList(1, 3).forEach(peerDepot -> fleet.network().separate(source, peerDepot));
        fleet.runFor(ofSeconds(20));
        // As an earlier release leaves its folder.
        train.kill();
        train.disk().delete("memo-room");
        train.start();
        fleet.runFor(ofSeconds(12));
        saveBacklog(source);
        train.leaveRoomFor(0);
        exit.run();
        fleet.runFor(ofSeconds(5));

        fleet.network().isolate(source);
        train.cutPower();
        train.freeDisk();
        train.start();

        fleet.runFor(ofSeconds(15));
        stay(CATCHING_UP, ofSeconds(30), train);
        finish();
    }

    /** A snapshot of the file system may share the old one. */
    @RepeatedTest(SEEDS)
    void theRoomForThatIsMadeAnewEvenByAStartInATunnel() {
        fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        for (int start = 0; start < 3; start++) {
            fleet.runFor(ofSeconds(30));
            train.kill();
            long sizeBytes = train.disk().sizeOf("memo-room");
            train.disk().open("memo-room").write(sizeBytes, new byte[1]);
            train.start();
            fleet.runFor(ofSeconds(2));
            assertEquals(sizeBytes, train.disk().sizeOf("memo-room"));
        }
        finish();
    }

    @RepeatedTest(SEEDS)
    void norDoesTheDepotBeyondForgetItWhenTheOneThatToldItHasGone() {
        List<Machine> depots = addChain(4);
        Machine train = fleet.addTrain("train-1", "depot-3");
        fleet.converge();
        cutShort(depots.get(0), depots.get(1));
        fleet.runFor(ofSeconds(5));

        depots.get(1).kill();
        stay(CATCHING_UP, ofSeconds(30), depots.get(2), train);
        depots.get(2).kill();
        depots.get(2).start();
        fleet.runFor(ofSeconds(10));
        stay(CATCHING_UP, ofSeconds(10), depots.get(2), train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void norWhenThatOneIsBackForAMoment() {
        fleet.network().setUsualRoute(new NetworkRoute(20, 10_000, 64 * 1024));
        List<Machine> depots = addChain(4);
        Machine train = fleet.addTrain("train-1", "depot-3");
        fleet.converge();
        cutShort(depots.get(0), depots.get(1));
        fleet.runFor(ofSeconds(5));
        Runnable meet = fleet.network().separate(depots.get(1), depots.get(2));
        fleet.runFor(ofSeconds(15));

        meet.run();
        fleet.network().eavesdrop((from, to, message) -> {
            if (from == depots.get(1) && to == depots.get(2) && message instanceof Message.Heartbeat) {
                fleet.timeline().after(500, () -> fleet.network().separate(from, to));
            }
        });

        stay(CATCHING_UP, ofSeconds(40), depots.get(2), depots.get(3), train);
    }

    @RepeatedTest(SEEDS)
    void norDoesATrainThatMovesOn() {
        List<Machine> depots = addChain(4);
        Machine train = fleet.addTrain("train-1", "depot-2", "depot-4");
        fleet.converge();
        Runnable arrive = fleet.network().separate(train, depots.get(3));
        fleet.network().separate(depots.get(1), depots.get(2));
        fleet.runFor(ofSeconds(15));
        depots.get(1).leaveRoomFor(0);
        saveBacklog(depots.get(0));
        fleet.runFor(ofSeconds(10));

        fleet.network().separate(train, depots.get(1));
        arrive.run();
        fleet.runUntil(() -> sourceOf(train).equals("depot-4"));
        fleet.runFor(ofSeconds(1));

        stay(CATCHING_UP, ofSeconds(30), train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void norOnceItsDepotAlsoTellsOfAPeerDepotThatIsRestoring() {
        List<Machine> depots = addChain(4);
        Machine island = fleet.addDepot("depot-5", "depot-2");
        fleet.addDepot("depot-6", "depot-5");
        Machine train = fleet.addTrain("train-1", "depot-3", "depot-5");
        fleet.converge();
        Runnable arrive = fleet.network().separate(train, island);
        fleet.network().separate(depots.get(1), island);
        cutShort(depots.get(0), depots.get(1));
        fleet.runFor(ofSeconds(20));
        wipe(depots.get(3));
        fleet.runFor(ofSeconds(15));

        fleet.network().separate(train, depots.get(2));
        arrive.run();
        fleet.runUntil(() -> sourceOf(train).equals("depot-5"));
        fleet.runFor(ofSeconds(1));

        stay(CATCHING_UP, ofSeconds(30), train);
        finish();
    }

    @RepeatedTest(20)
    void aBacklogIsOnDiskBeforeItsFirstWriteIs() {
        List<Machine> depots = addDepots(3);
        Machine source = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        Runnable arrive = fleet.network().separate(train, depots.get(1));
        depots.subList(1, 3).forEach(other -> fleet.network().separate(source, other));
        Runnable exit = fleet.network().separate(train, source);
        fleet.runFor(ofSeconds(12));
        saveBacklog(source);
        train.slowDown(Lane.COMMIT, 300);
        fleet.network().setRoute(train, source, NetworkRoute.slow(20));
        exit.run();
        fleet.runUntil(() -> !train.held().isEmpty());

        fleet.network().separate(train, source);
        train.cutPower();
        train.start();
        arrive.run();
        fleet.runFor(ofSeconds(10));

        assertEquals(CATCHING_UP, train.state(), fleet::toString);
    }

    /** A parent that falls silent is bypassed, which puts its link on standby well before it is down. */
    @RepeatedTest(SEEDS)
    void aDepotGoesOnSayingThatHeartbeatsAreQueuedWhenThatLinkGoesOnStandby() {
        List<Machine> depots = addChain(3);
        Machine source = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-2");
        fleet.converge();
        fleet.network().setRoute(source, depots.get(1), NetworkRoute.slow(1));
        byte[] noise = new byte[40_000];
        fleet.random().nextBytes(noise);
        save(
                source,
                Op.PUT,
                Merge.KEEP,
                "photo",
                Field.of("jpeg", '"' + Base64.getEncoder().encodeToString(noise) + '"'));
        fleet.runFor(ofSeconds(15));

        fleet.network().isolate(source);

        stay(CATCHING_UP, ofSeconds(8), train);
        finish();
    }

    /** Its peer depot stops wanting a stream from a depot that has fallen silent, some seconds before their link ends. */
    @RepeatedTest(SEEDS)
    void aLagThatNamesNoWriteStandsWhileItsTellerIsSilent() {
        List<Machine> depots = addChain(4);
        Machine source = depots.getFirst();
        Machine beyond = depots.get(2);
        fleet.converge();
        byte[] noise = new byte[60_000];
        fleet.random().nextBytes(noise);
        fleet.network().setRoute(source, depots.get(1), NetworkRoute.slow(1));
        save(
                source,
                Op.PUT,
                Merge.KEEP,
                "photo",
                Field.of("jpeg", '"' + Base64.getEncoder().encodeToString(noise) + '"'));
        fleet.runFor(ofSeconds(15));
        assertEquals(CATCHING_UP, beyond.state());

        fleet.network().separate(depots.get(1), beyond);
        for (int step = 0; step < 80; step++) {
            fleet.runFor(ofMillis(100));
            assertEquals(CATCHING_UP, beyond.state());
        }
        finish();
    }

    /** The maps that would name the later writes are stuck behind a large one, so the lag names only the first backlog. */
    @RepeatedTest(SEEDS)
    void holdingAllThatALagNamesIsNotEnoughWhileHeartbeatsAreQueued() {
        queueABacklogBehindANamedOne(3);
    }

    @RepeatedTest(10)
    void norIsItFurtherDownTheChain() {
        queueABacklogBehindANamedOne(5);
    }

    private void queueABacklogBehindANamedOne(int links) {
        List<Machine> depots = addChain(links);
        Machine source = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-" + links);
        fleet.converge();
        Runnable exit = fleet.network().isolate(source);
        fleet.runFor(ofSeconds(12));
        byte[] noise = new byte[30_000];
        fleet.random().nextBytes(noise);
        save(
                source,
                Op.PUT,
                Merge.KEEP,
                "photo",
                Field.of("jpeg", '"' + Base64.getEncoder().encodeToString(noise) + '"'));
        fleet.network().setRoute(source, depots.get(1), NetworkRoute.slow(1));
        exit.run();
        fleet.runFor(ofSeconds(5));
        saveBacklog(source);
        WriteSet all = fleet.clients().saved();

        fleet.runUntil(() -> {
            assertTrue(train.state() != CURRENT || train.shown().containsAll(all), fleet::toString);
            return train.state() == CURRENT;
        });
        finish();
    }

    /** Every heartbeat and map that would name the write is queued behind it. */
    @RepeatedTest(SEEDS)
    void aBacklogOfOneLargeWriteOutlivesItsLinkToo() {
        List<Machine> depots = addChain(3);
        Machine source = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-3");
        Runnable arrive = fleet.network().separate(train, depots.getLast());
        become(CURRENT, train, depots.get(1));
        Stream.of(train, depots.get(1)).forEach(each -> fleet.network().setRoute(source, each, NetworkRoute.slow(2)));
        byte[] noise = new byte[100_000];
        fleet.random().nextBytes(noise);
        save(
                source,
                Op.PUT,
                Merge.KEEP,
                "photo",
                Field.of("jpeg", '"' + Base64.getEncoder().encodeToString(noise) + '"'));
        fleet.runFor(ofSeconds(15));

        fleet.network().isolate(source);
        arrive.run();
        fleet.runFor(ofSeconds(15));

        stay(CATCHING_UP, ofSeconds(30), train, depots.get(1));
        finish();
    }

    /** The lag goes round the mesh until it has too many hops. */
    @RepeatedTest(SEEDS)
    void noTrainOfAMeshIsCurrentForAMomentOnceItsSourceHasGone() {
        fleet.network().setUsualRoute(new NetworkRoute(10, 10_000, 64 * 1024));
        List<Machine> depots = addDepots(5);
        Machine[] trains = Stream.of(2, 3, 4, 5)
                .map(number -> fleet.addTrain("train-" + number, "depot-" + number))
                .toArray(Machine[]::new);
        fleet.converge();
        cutShort(depots.get(0), depots.get(1));
        fleet.runFor(ofSeconds(2));

        stay(CATCHING_UP, ofSeconds(30), trains);
    }

    @RepeatedTest(SEEDS)
    void aTrainTakesItsDebtToTheNextDepot() {
        List<Machine> depots = addDepots(3);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        Runnable arrive = fleet.network().separate(train, depots.get(1));
        cutShort(depots.get(0), train);
        arrive.run();
        fleet.runUntil(() -> sourceOf(train).equals("depot-2"));
        fleet.runFor(ofSeconds(1));

        stay(CATCHING_UP, BEYOND_RETENTION, train);
        finish();
    }

    /** Heartbeats name positions in the depot's log, which mean nothing at another depot. */
    @RepeatedTest(SEEDS)
    void soDoesOneThatFellBehindOnALinkWhichWasUpAllAlong() {
        List<Machine> depots = addDepots(3);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        Runnable arrive = fleet.network().separate(train, depots.get(1));
        become(CURRENT, train);
        depots.subList(1, 3).forEach(other -> fleet.network().separate(depots.get(0), other));
        train.leaveRoomFor(0);
        saveBacklog(depots.get(0));
        fleet.runFor(ofSeconds(8));
        fleet.network().separate(train, depots.get(0));
        arrive.run();
        fleet.runUntil(() -> sourceOf(train).equals("depot-2"));
        fleet.runFor(ofSeconds(1));

        stay(CATCHING_UP, ofSeconds(30), train);
        finish();
    }

    /** The next depot has all that the train was late for, but for the very last that fell due. */
    @RepeatedTest(4)
    void evenWhatFellDueInTheLastSecondOfThatLink(RepetitionInfo repetition) {
        List<Machine> depots = addDepots(3);
        Machine source = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        Runnable arrive = fleet.network().separate(train, depots.get(1));
        become(CURRENT, train);
        train.leaveRoomFor(0);
        save(source, 5);
        fleet.runFor(ofSeconds(8 + repetition.getCurrentRepetition() % 2));
        depots.subList(1, 3).forEach(other -> fleet.network().separate(source, other));
        save(source, 5);
        long logEnd = source.process().log().extent().end();
        runUntilReceived(train, 1, message -> message instanceof Message.Heartbeat beat && beat.logEnd() == logEnd);
        fleet.runFor(Duration.ofMillis(5_400));

        fleet.network().separate(train, source);
        arrive.run();
        fleet.runUntil(() -> sourceOf(train).equals("depot-2"));
        train.freeDisk();
        fleet.runFor(ofSeconds(15));

        assertEquals(CATCHING_UP, train.state(), fleet::toString);
        finish();
    }

    /** The far depot is the root of a tree of its own, and has only a graft or a standby link to hear by. */
    @RepeatedTest(SEEDS)
    void aDepotInAnotherTreeStaysCatchingUpWhileNothingArrives() {
        Machine source = fleet.addDepot("depot-1", "depot-3");
        Machine far = fleet.addDepot("depot-2", "depot-3");
        Machine middle = fleet.addDepot("depot-3", "depot-1", "depot-2");
        Machine train = fleet.addTrain("train-1", "depot-2");
        fleet.converge();
        middle.leaveRoomFor(0);
        saveBacklog(source);
        fleet.runFor(ofSeconds(15));

        stay(CATCHING_UP, ofSeconds(100), far, train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void holdingTheOneWriteThatAStalledDepotNamesIsNotHoldingItsBacklog() {
        List<Machine> depots = addChain(3);
        Machine traveller = fleet.addTrain("traveller", "depot-1", "depot-3");
        Machine train = fleet.addTrain("train-1", "depot-3");
        Runnable travel = fleet.network().separate(traveller, depots.get(2));
        become(CURRENT, traveller, train);
        depots.get(1).leaveRoomFor(0);
        saveBacklog(depots.get(0));
        fleet.runFor(ofSeconds(20));
        fleet.network().separate(traveller, depots.get(0));
        travel.run();
        runUntilCaughtUp(train);
        save(depots.get(0), 1);
        Runnable rejoin = fleet.network().separate(depots.get(1), depots.get(2));
        fleet.runFor(ofSeconds(12));
        rejoin.run();
        fleet.runFor(ofSeconds(15));

        stay(CATCHING_UP, ofSeconds(30), train);
        finish();
    }

    /** Its stream has yet to pass the position that it announced, though all that comes before has come another way. */
    @RepeatedTest(10)
    void aDepotThatHoldsAllOfAPeerDepotsWritesDoesNotWaitForThatPeerDepotsStream() {
        List<Machine> depots = addDepots(3);
        Machine train = fleet.addTrain("train-1", "depot-2");
        fleet.converge();
        fleet.runFor(ofSeconds(5));
        Stream.of(Lane.LIVE, Lane.BULK).forEach(lane -> depots.getFirst().slowDown(lane, 200_000, 200_001));
        keepWriting(depots.get(1));
        fleet.runFor(Duration.ofMillis(10_000 + fleet.random().nextInt(1_000)));
        keepWriting();

        fleet.runFor(ofSeconds(20));

        stay(CURRENT, ofSeconds(5), depots.get(1), train);
    }

    @RepeatedTest(SEEDS)
    void oneStalledDepotDoesNotMarkTheTrainsOfAWholeMesh() {
        List<Machine> depots = addDepots(4);
        Machine train = fleet.addTrain("train-1", "depot-2");
        fleet.converge();
        depots.get(3).leaveRoomFor(0);
        keepWriting(depots.get(0), depots.get(2));
        fleet.runFor(ofSeconds(20));

        assertEquals(CATCHING_UP, depots.get(3).state());
        stay(CURRENT, ofSeconds(30), depots.get(0), depots.get(2), train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatDiesUnderLoadIsOwedNothingEvenByATrainThatWasLate() {
        List<Machine> depots = addDepots(4);
        Machine dying = depots.getFirst();
        Machine late = fleet.addTrain("train-1", "depot-1", "depot-2");
        Machine other = fleet.addTrain("train-2", "depot-3");
        Runnable arrive = fleet.network().separate(late, depots.get(1));
        become(CURRENT, late, other);
        late.leaveRoomFor(0);
        keepWriting(dying, depots.get(2));
        writeEvery(Duration.ofMillis(100));
        fleet.runFor(ofSeconds(12));
        assertEquals(CATCHING_UP, late.state());
        depots.subList(1, 4).forEach(peerDepot -> fleet.network().separate(dying, peerDepot));
        fleet.runFor(ofSeconds(2));
        keepWriting(depots.get(2));
        fleet.scrap(dying);
        late.freeDisk();
        arrive.run();
        fleet.runFor(ofSeconds(15));

        become(CURRENT, depots.get(1), depots.get(2), depots.get(3), late, other);
    }
}
