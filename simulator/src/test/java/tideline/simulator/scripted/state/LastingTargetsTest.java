package tideline.simulator.scripted.state;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Revert;
import tideline.simulator.world.Socket;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.wire.Message;
import tideline.sync.wire.StateMessage;
import tideline.sync.wire.Target;

/** Neither news of a backlog's holder nor a crash ends the wait for it, while the holder still has the writes. */
class LastingTargetsTest extends StateScript {
    private List<Machine> depots;
    private Machine holder;
    private Machine train;
    private Runnable arrive;

    @RepeatedTest(SEEDS)
    void aTrainThatWasLinkedWhileItsDepotFinishedRestoringKeepsThatDepotsBacklog() {
        depots = addDepots(2);
        holder = fleet.addDepot("depot-3", "depot-1");
        Runnable join = fleet.network().separate(holder, depots.getFirst());
        train = fleet.addTrain("train-1", "depot-3", "depot-2");
        become(CURRENT, train);
        arrive = fleet.network().separate(train, depots.getLast());
        fleet.runFor(ofSeconds(20));
        join.run();
        become(CURRENT, holder, train);
        fleet.runFor(ofSeconds(3));

        fleet.network().separate(holder, depots.getFirst());
        train.leaveRoomFor(0);
        saveBacklog(holder);
        fleet.runFor(ofSeconds(8));

        moveOnAndStayCatchingUp();
    }

    @RepeatedTest(SEEDS)
    void aTrainThatCrashesKeepsABacklogThatHasJustGrown() {
        addFleet(3);

        growBacklogAndCrash(train);

        moveOnAndStayCatchingUp();
    }

    @RepeatedTest(SEEDS)
    void soDoesADepot() {
        depots = addChain(4);
        holder = depots.get(1);
        fleet.converge();

        growBacklogAndCrash(depots.get(2));

        fleet.runFor(ofSeconds(15));
        stay(CATCHING_UP, ofSeconds(30), depots.get(2), depots.getLast());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainKeepsItsBacklogIfItIsCutOffJustAsItsDepotMeetsTheHolderAgain() {
        leaveAsTheHoldersEntryArrives(() -> {});
    }

    @RepeatedTest(SEEDS)
    void evenIfTheHolderHasRestarted() {
        leaveAsTheHoldersEntryArrives(() -> restart(holder));
    }

    @RepeatedTest(SEEDS)
    void aBacklogOutlivesALinkThatBreaksBeforeItsHolderHasDatedIt() {
        depots = addDepots(3);
        fleet.converge();
        partHolderFromOtherDepots();
        saveBacklog(holder);
        train = sayNameIsNew(fleet.addTrain("train-1", "depot-1", "depot-2"));
        arrive = fleet.network().separate(train, depots.get(1));

        runUntilHandshakeEnds();

        moveOnAndStayCatchingUp();
    }

    @RepeatedTest(SEEDS)
    void anEarlierRunDoesNotEndTheBacklogOfADepotOnAnOldDiskWhoseClockIsBehind() {
        depots = addDepots(3);
        addTrain();
        DiskImage image = depots.getFirst().backUp();
        fleet.runFor(ofSeconds(5));
        restart(depots.getFirst());
        fleet.runFor(ofSeconds(15));
        partHolderFromOtherDepots();
        Runnable meet = fleet.network().separate(train, holder);
        fleet.runFor(ofSeconds(12));
        holder.restore(image);
        holder.jumpWallClock(-ofHours(1).toMillis());
        holder.start();
        saveBacklog(holder);
        fleet.network().setRoute(holder, train, NetworkRoute.slow(1));

        meet.run();
        runUntilMidDelta(train);

        moveOnAndStayCatchingUp();
    }

    @RepeatedTest(SEEDS)
    void norDoesItAtADepotThatHearsOfTheBacklogFromOneThatNeverKnewThatRun() {
        depots = addChain(3);
        holder = depots.getFirst();
        Machine between = depots.get(1);
        fleet.converge();
        Runnable meet = fleet.network().separate(between, depots.getLast());
        wipe(between);
        holder.jumpWallClock(-ofHours(1).toMillis());
        Runnable exit = fleet.network().isolate(holder);
        wipe(holder);
        saveBacklog(holder);
        sayNameIsNew(fleet.addDepot("depot-4", "depot-3"));
        fleet.runFor(ofSeconds(12));
        fleet.network().setRoute(holder, between, new NetworkRoute(200, 1, 64 * 1024));
        exit.run();
        runUntilReceived(between, 1, StateMessage.Listings.class::isInstance);

        meet.run();
        runUntilReceived(depots.getLast(), 1, StateMessage.Unmet.class::isInstance);

        stay(CATCHING_UP, ofSeconds(1), depots.getLast());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aBacklogThatGrowsOnANewLinkIsKnownAtOnceAllDownAChain() {
        depots = addChain(4);
        holder = depots.getFirst();
        fleet.converge();
        depots.get(1).leaveRoomFor(0);
        ClockMap[] known = {ClockMap.EMPTY};
        fleet.network().eavesdrop((_, to, message) -> {
            if (to == depots.getLast() && message instanceof StateMessage.Unmet unmet) {
                known[0] = unmet.target().writes();
            }
        });

        for (int link = 0; link < 3; link++) {
            save(holder, 20);
            List.copyOf(holder.sockets()).forEach(Socket::reset);
            runUntilReceived(depots.get(1), 1, Message.CommonHeads.class::isInstance);
            fleet.runFor(ofMillis(50));

            assertEquals(holder.process().log().extent().newest(), known[0]);
        }
        finish();
    }

    @RepeatedTest(SEEDS)
    void acceptingTheLossOnOneDepotEndsTheWaitOfAllThatAreBehindIt() {
        depots = addChain(4);
        train = fleet.addTrain("train-1", "depot-4");
        fleet.converge();
        cutShort(depots.getFirst(), depots.get(1));
        fleet.runFor(ofSeconds(15));
        assertEquals(CATCHING_UP, train.state());

        depots.get(1).acceptLossWithout("depot-1");

        become(CURRENT, depots.get(1), depots.get(2), depots.get(3), train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void anEarlierRunThatTheTrainNeverHeardOfDoesNotEndTheBacklogOfADepotWhoseClockIsBehind() {
        hearOfAnEarlierRunWithALaterDate();
    }

    private void hearOfAnEarlierRunWithALaterDate() {
        depots = addDepots(3);
        addTrain();
        DiskImage image = depots.getFirst().backUp();
        Runnable meet = fleet.network().separate(train, depots.getFirst());
        fleet.runFor(ofSeconds(5));
        restart(depots.getFirst());
        fleet.runFor(ofSeconds(10));
        partHolderFromOtherDepots();
        fleet.runFor(ofSeconds(12));
        holder.restore(image);
        holder.jumpWallClock(-ofHours(1).toMillis());
        holder.start();
        saveBacklog(holder);
        meet.run();
        runUntilHandshakeEnds();

        moveOnAndStayCatchingUp();
    }

    @RepeatedTest(SEEDS)
    void norDoesOneThatStillSeemsAliveEndABacklogThatItsHolderHadNoTimeToDate() {
        depots = addDepots(3);
        addTrain();
        Runnable meet = fleet.network().separate(train, depots.getFirst());
        fleet.runFor(ofSeconds(5));
        restart(depots.getFirst());
        fleet.runFor(ofSeconds(10));
        partHolderFromOtherDepots();
        restart(holder);
        saveBacklog(holder);
        meet.run();
        runUntilHandshakeEnds();
        List.copyOf(train.sockets()).forEach(Socket::reset);

        moveOnAndStayCatchingUp();
    }

    @RepeatedTest(SEEDS)
    void norDoesTheBacklogOfAnEarlierRunTakeItsPlace() {
        hearOfAnEarlierRunsBacklog();
    }

    private void hearOfAnEarlierRunsBacklog() {
        depots = addDepots(3);
        addTrain();
        holder = depots.getFirst();
        DiskImage image = holder.backUp();
        Runnable meet = fleet.network().separate(train, holder);
        fleet.runFor(ofSeconds(5));
        restart(holder);
        fleet.runFor(ofSeconds(5));
        depots.get(1).leaveRoomFor(0);
        save(holder, 20);
        fleet.runFor(ofSeconds(10));
        partHolderFromOtherDepots();
        fleet.runFor(ofSeconds(12));
        holder.restore(image);
        holder.jumpWallClock(-ofHours(1).toMillis());
        holder.start();
        saveBacklog(holder);
        meet.run();
        runUntilHandshakeEnds();
        fleet.network().separate(train, holder);
        arrive.run();
        runUntilReceived(train, 1, StateMessage.Unmet.class::isInstance);

        depots.get(1).freeDisk();

        become(CURRENT, depots.get(1));
        stay(CATCHING_UP, ofSeconds(30), train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void theLostBacklogsOfManyRunsAreNotAwaitedFromTheRunThatLives() {
        depots = addChain(3);
        holder = depots.getFirst();
        Machine between = depots.get(1);
        fleet.converge();
        between.leaveRoomFor(0);
        for (int run = 0; run < 5; run++) {
            holder.restore(DiskImage.blank());
            holder.start();
            save(holder, 20);
            fleet.runFor(ofSeconds(6));
        }

        between.freeDisk();
        become(CURRENT, between, depots.getLast());
    }

    @RepeatedTest(SEEDS)
    void evenIfNewsOfThoseRunsComesLate() {
        passOnDeadRunsAfterTheOneThatLives(3, 4, 0);
        startAfresh();
        passOnDeadRunsAfterTheOneThatLives(3, 100, 0);
    }

    @RepeatedTest(SEEDS)
    void evenIfNoPeerHearsTheRunThatLives() {
        passOnDeadRunsAfterTheOneThatLives(4, 4, 0);
    }

    @RepeatedTest(SEEDS)
    void evenIfThoseRunsAreTooManyToKeepApart() {
        passOnDeadRunsAfterTheOneThatLives(4, 100, 1_000);
    }

    @RepeatedTest(SEEDS)
    void aSlowHandshakeDoesNotEndABacklogThatWasPassedOnMeanwhile() {
        depots = addDepots(3);
        holder = depots.getFirst();
        Machine far = depots.getLast();
        fleet.converge();
        Runnable meet = fleet.network().separate(holder, far);
        fleet.runFor(ofSeconds(15));
        depots.get(1).leaveRoomFor(0);
        fleet.network().setRoute(holder, far, NetworkRoute.slow(1));
        meet.run();
        boolean[] hasMap = {false};
        fleet.network()
                .eavesdrop((from, to, message) ->
                        hasMap[0] |= from == holder && to == far && message instanceof Message.MapAnnouncement);
        fleet.runUntil(() -> hasMap[0]);
        Runnable resume = fleet.network().block(holder, far);
        save(holder, 20);
        runUntilReceived(far, 1, StateMessage.Unmet.class::isInstance);

        resume.run();
        runUntilReceived(far, 1, Message.CommonHeads.class::isInstance);
        fleet.network().separate(holder, far);

        stay(CATCHING_UP, ofSeconds(15), far);
        finish();
    }

    @RepeatedTest(SEEDS)
    void underVersion6ABacklogLastsThoughTheDepotInBetweenHasTakenItAsASnapshot() {
        fleet.speak(ProtocolVersions.OLDEST);
        depots = addChain(3);
        holder = depots.getFirst();
        Machine between = depots.get(1);
        addSettlingDepot("depot-1");
        fleet.converge();
        Runnable meet = fleet.network().separate(holder, between);
        Runnable meetLast = fleet.network().separate(between, depots.getLast());
        saveBacklog(holder);
        fleet.runFor(BEYOND_RETENTION);
        between.leaveRoomFor(0);
        meet.run();
        runUntilReceived(between, 1, Message.CommonHeads.class::isInstance);
        meetLast.run();
        fleet.runFor(ofSeconds(40));
        become(CATCHING_UP, depots.getLast());
        depots.getLast().leaveRoomFor(0);

        between.freeDisk();

        stay(CATCHING_UP, ofSeconds(40), depots.getLast());
    }

    @RepeatedTest(SEEDS)
    void retiringADepotEndsABacklogThatItDatedInTheFuture() {
        addFleet(3);
        holder.jumpWallClock(ofHours(1).toMillis());
        restart(holder);
        cutShort(holder, train);
        arrive.run();
        fleet.runUntil(() -> sourceOf(train).equals("depot-2"));
        fleet.runFor(ofSeconds(3));
        stay(CATCHING_UP, ofSeconds(20), train);

        fleet.retire("depot-1", depots.getLast());

        become(CURRENT, train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aLostBacklogEndsThoughOnlyTheTrainKnowsItsDateAndTheHoldersClockIsBehind() {
        addFleet(3);
        DiskImage image = holder.backUp();
        fleet.runFor(ofSeconds(20));
        restart(holder);
        cutShort(holder, train);
        holder.restore(image);
        holder.jumpWallClock(-ofHours(1).toMillis());
        holder.start();
        fleet.network().heal();
        fleet.network().separate(train, holder);
        become(CURRENT, depots.get(1));

        become(CURRENT, train);
    }

    @RepeatedTest(SEEDS)
    void aDepotThatStillHearsTheDeadRunIsToldOfTheNewRunsBacklogAtOnce() {
        depots = addDepots(3);
        fleet.converge();
        fleet.runFor(ofSeconds(5));
        holder = depots.getFirst();
        fleet.network().separate(holder, depots.getLast());
        Runnable meet = fleet.network().separate(holder, depots.get(1));
        depots.get(1).leaveRoomFor(0);
        restart(holder);
        save(holder, 20);

        meet.run();
        runUntilReceived(depots.get(1), 1, Message.CommonHeads.class::isInstance);
        fleet.runFor(ofMillis(50));

        stay(CATCHING_UP, ofSeconds(15), depots.getLast());
        finish();
    }

    /** A depot of an earlier release may refuse such a target for its date, and then has only the lag to go by. */
    @RepeatedTest(SEEDS)
    void aNewLinkBringsALagThatItsHolderHasYetToDateBeforeTheFirstRoster() {
        depots = addChain(3);
        Machine between = depots.get(1);
        Machine far = depots.getLast();
        fleet.converge();
        far.kill();
        new FalseDepot(between)
                .say(new Message.MapAnnouncement(ClockMap.of(List.of(new Tag(5, 1))), false, true, false));
        List<Message> heard = new ArrayList<>();
        fleet.network().eavesdrop((_, to, message) -> {
            if (to == far) {
                heard.add(message);
            }
        });

        far.start();
        runUntilReceived(far, 1, StateMessage.Listings.class::isInstance);

        assertTrue(
                heard.stream()
                        .anyMatch(each -> each instanceof Message.Heartbeat beat
                                && !beat.status().lags().isEmpty()),
                heard::toString);
    }

    @RepeatedTest(SEEDS)
    void aDepotThatIsRevertedWithItsMemoryEndsTheBacklogThatItsRunHasLost() {
        revertTheHolderAfter(() -> cutShort(holder, train));
    }

    @RepeatedTest(SEEDS)
    void evenIfNoneOfThatBacklogHadLeftIt() {
        revertTheHolderAfter(() -> {
            train.leaveRoomFor(0);
            saveBacklog(holder);
            fleet.runFor(ofSeconds(8));
            fleet.network().separate(train, holder);
            train.kill();
            train.freeDisk();
            train.start();
        });
    }

    private void passOnDeadRunsAfterTheOneThatLives(int chainLength, int deadRuns, long datedLaterByMillis) {
        depots = addChain(chainLength);
        holder = depots.getFirst();
        Machine far = depots.getLast();
        long[] livingRun = {0};
        fleet.network().eavesdrop((from, _, message) -> {
            if (from == holder && message instanceof Message.Hello hello) {
                livingRun[0] = hello.instance();
            }
        });
        fleet.converge();
        var relay = new FalseDepot(far);
        depots.get(1).leaveRoomFor(0);
        save(holder, 20);

        long[] runs = LongStream.concat(LongStream.of(1, livingRun[0]), LongStream.rangeClosed(2, deadRuns))
                .toArray();
        for (long run : runs) {
            long date = holder.loop().wallMillis() + (run == livingRun[0] ? datedLaterByMillis : 0);
            ClockMap writes = run == livingRun[0]
                    ? holder.process().log().extent().newest()
                    : ClockMap.of(List.of(new Tag(run, 1)));
            relay.say(new StateMessage.Unmet(new Target("depot-1", date, run, "depot-1", writes), 0));
        }
        relay.hangUp();
        fleet.runFor(ofSeconds(1));
        assertEquals(CATCHING_UP, far.state());
        depots.get(1).freeDisk();

        become(CURRENT, far);
    }

    private void revertTheHolderAfter(Runnable announceBacklog) {
        addFleet(3);
        var revert = new Revert(fleet, holder, 1);
        announceBacklog.run();
        arrive.run();
        fleet.runUntil(() -> sourceOf(train).equals("depot-2"));
        fleet.runFor(ofSeconds(3));
        stay(CATCHING_UP, ofSeconds(20), train);

        revert.revert();
        fleet.runUntil(revert::areAllAnswered);
        fleet.network().heal();
        fleet.network().separate(train, holder);

        become(CURRENT, train);
    }

    private void growBacklogAndCrash(Machine receiver) {
        Runnable meet = fleet.network().separate(holder, receiver);
        fleet.runFor(ofSeconds(12));
        save(holder, 5);
        WriteSet first = fleet.clients().saved();
        meet.run();
        runUntilReceived(receiver, 1, StateMessage.RosterDigest.class::isInstance);
        meet = fleet.network().separate(holder, receiver);
        fleet.runFor(ofSeconds(12));
        assertFalse(receiver.shown().containsAll(first));
        receiver.kill();
        for (int i = 0; i < 4; i++) {
            saveBacklog(holder);
        }
        fleet.network().setRoute(holder, receiver, NetworkRoute.slow(20));
        receiver.start();
        // Each run saves its metadata once as it begins.
        fleet.runFor(ofSeconds(1));
        meet.run();
        fleet.runUntil(() -> receiver.shown().containsAll(first));
        fleet.network().isolate(holder);
        receiver.cutPower();
        receiver.start();
    }

    private void leaveAsTheHoldersEntryArrives(Runnable meanwhile) {
        depots = addDepots(4);
        Machine between = depots.getLast();
        train = fleet.addTrain("train-1", "depot-1", "depot-4", "depot-2");
        arrive = fleet.network().separate(train, depots.get(1));
        Runnable visit = fleet.network().separate(train, between);
        become(CURRENT, fleet.machines().toArray(Machine[]::new));
        holder = depots.getFirst();
        for (Machine other : depots.subList(1, 3)) {
            List.of(holder, between).forEach(parted -> fleet.network().separate(parted, other));
        }
        Runnable meet = fleet.network().separate(holder, between);
        train.leaveRoomFor(0);
        saveBacklog(holder);
        fleet.runFor(ofSeconds(12));
        fleet.network().separate(train, holder);
        visit.run();
        fleet.runUntil(() -> sourceOf(train).equals("depot-4"));
        train.freeDisk();
        meanwhile.run();
        fleet.runFor(ofSeconds(5));

        fleet.network().setRoute(holder, between, NetworkRoute.slow(5));
        meet.run();
        runUntilReceived(
                train,
                1,
                message -> message instanceof StateMessage.Listings(var listings)
                        && listings.stream().anyMatch(each -> each.name().equals("depot-1")));
        fleet.network().separate(train, between);

        moveOnAndStayCatchingUp();
    }

    private void addFleet(int depotCount) {
        depots = addDepots(depotCount);
        addTrain();
        partHolderFromOtherDepots();
    }

    private void addTrain() {
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        arrive = fleet.network().separate(train, depots.get(1));
        become(CURRENT, fleet.machines().toArray(Machine[]::new));
    }

    private void partHolderFromOtherDepots() {
        holder = depots.getFirst();
        depots.subList(1, depots.size()).forEach(other -> fleet.network().separate(holder, other));
    }

    private static void restart(Machine machine) {
        machine.kill();
        machine.start();
    }

    private void runUntilHandshakeEnds() {
        fleet.network().setRoute(holder, train, NetworkRoute.slow(1));
        runUntilReceived(train, 1, Message.CommonHeads.class::isInstance);
    }

    private void moveOnAndStayCatchingUp() {
        fleet.network().separate(train, holder);
        arrive.run();
        fleet.runUntil(() -> sourceOf(train).equals("depot-2"));
        fleet.runFor(ofSeconds(3));
        assertFalse(train.shown().containsAll(fleet.clients().saved()));
        stay(CATCHING_UP, ofSeconds(30), train);
        finish();
    }
}
