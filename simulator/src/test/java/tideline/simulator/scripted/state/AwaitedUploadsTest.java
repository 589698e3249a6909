package tideline.simulator.scripted.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.SyncTuning;
import tideline.sync.model.Wait;
import tideline.sync.wire.Message.Writes;

/** A replica that has lost its disk waits for the trains in reach, which may have the only copies of what it held. */
class AwaitedUploadsTest extends StateScript {
    private Machine lost;
    private Machine peerDepot;
    private Machine third;
    private Machine train;
    private Runnable arrive;
    private List<Runnable> repair;
    private List<Machine> arriving;
    private WriteSet once;

    @RepeatedTest(SEEDS)
    void aDepotWaitsForAnUploadToThePeerDepotWhoseWordItTakes() {
        leaveATrainWithTheOnlyCopies();
        beginUpload();
        wipe(lost);

        repair.getFirst().run();

        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void aDepotWaitsForAnUploadToAnyOtherDepotAndNamesTheTrain() {
        leaveATrainWithTheOnlyCopies();
        beginUpload();
        wipe(lost);

        repair.forEach(Runnable::run);

        stay(RESTORING, ofSeconds(4), lost);
        assertTrue(lost.status().waitingFor().contains(Wait.forAnswer("train-1")), fleet::toString);
        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void evenIfTheUploadsLinkIsResetAgainAndAgain() {
        leaveATrainWithTheOnlyCopies();
        beginUpload();
        fleet.network().flap(train, peerDepot, ofSeconds(3), ofMillis(100));

        wipe(lost);
        repair.forEach(Runnable::run);

        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void aDepotGivesItsOwnTrainsTimeToDialAgain() {
        leaveATrainWithTheOnlyCopies();
        wipe(lost);

        fleet.network().heal();
        Runnable dial = fleet.network().isolate(train);
        fleet.timeline().after(1_000, dial);

        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void andWaitsForThemThroughResets() {
        leaveATrainWithTheOnlyCopies();
        wipe(lost);

        fleet.network().heal();
        fleet.network().separate(train, peerDepot);
        fleet.network().setRoute(train, lost, NetworkRoute.slow(1));
        fleet.network().flap(train, lost, ofSeconds(3), ofMillis(100));

        isRestoredWhole(lost);
    }

    /** The snapshot leaves that neighbour below its cutoff, so the two cannot stream. */
    @RepeatedTest(SEEDS)
    void aWipedTrainGetsItsPastFromANeighbourThatItCannotStreamWith() {
        Machine depot = addDepotWithWitness();
        List<Machine> trains = addYard(2, "depot-1");
        Machine wiped = trains.getFirst();
        fleet.network().separate(trains.getLast(), depot);
        Runnable exit = fleet.network().separate(wiped, depot);
        fleet.runFor(ofSeconds(12));
        save(trains.getLast(), 5);
        runUntilCaughtUp(wiped);
        once = fleet.clients().saved();
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        Runnable couple = fleet.network().separate(wiped, trains.getLast());

        wipe(wiped);
        exit.run();
        fleet.timeline().after(1_500, couple);

        isRestoredWhole(wiped);
    }

    @RepeatedTest(SEEDS)
    void aDepotWaitsForAnUploadToADepotThatItHasNoLinkTo() {
        leaveATrainWithTheOnlyCopies();
        beginUpload();
        wipe(lost);

        repair.getLast().run();

        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void evenIfThatComesIntoReachOnlyLater() {
        leaveATrainWithTheOnlyCopies();
        Runnable rejoin = fleet.network().separate(peerDepot, third);
        fleet.runFor(ofSeconds(12));
        wipe(lost);
        repair.getLast().run();
        beginUpload();
        stay(RESTORING, ofSeconds(6), lost);

        rejoin.run();

        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void aTrainWaitsForWhatANeighbourTookOverALinkThatWasUpAlready() {
        // With so wide a window its heartbeats queue behind the writes.
        fleet.tune(new SyncTuning(10, 1 << 20, 1 << 20, 0, 8, 2, 45_000, 0));

        isRestoredWhole(wipeATrainWhoseNeighbourIsUploading("depot-2"));
    }

    @RepeatedTest(SEEDS)
    void evenIfThatLinkIsToAnotherDepot() {
        isRestoredWhole(wipeATrainWhoseNeighbourIsUploading("depot-1"));
    }

    @RepeatedTest(SEEDS)
    void butNotForEverIfThatLinkNeverKeepsUp() {
        Machine wiped = wipeATrainWhoseNeighbourIsUploading("depot-1");
        keepWriting(train);
        writeEvery(ofMillis(100));

        assertTrue(fleet.timeline().runUntil(() -> wiped.state() != RESTORING, 300_000), fleet::toString);

        assertFalse(peerDepot.shown().containsAll(train.held()));
    }

    @RepeatedTest(SEEDS)
    void anUploadThatBeginsWhileADepotIsAwaitedCountsOnceThatIsBack() {
        leaveATrainWithTheOnlyCopies();

        anUploadCountsOnceADepotIsBack();
    }

    @RepeatedTest(SEEDS)
    void evenIfTheLostDiskRanTheOldestVersion() {
        fleet.speak(ProtocolVersions.OLDEST);
        Machine old = fleet.addDepot("depot-1", "depot-2", "depot-3");
        fleet.speak(ProtocolVersions.NEWEST);
        leaveATrainWithTheOnlyCopies(List.of(
                old, fleet.addDepot("depot-2", "depot-1", "depot-3"), fleet.addDepot("depot-3", "depot-1", "depot-2")));

        anUploadCountsOnceADepotIsBack();
    }

    private void anUploadCountsOnceADepotIsBack() {
        Machine away = fleet.addDepot("depot-4", "depot-3");
        become(CURRENT, away);
        fleet.runFor(ofSeconds(2));
        Runnable back = fleet.network().isolate(away);
        lost.restore(DiskImage.blank());
        lost.restartSpeaking(ProtocolVersions.NEWEST);
        repair.getLast().run();
        stay(RESTORING, ofSeconds(15), lost);
        beginUpload();

        back.run();

        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void soDoesOneWhoseNewsIsQueuedBehindABacklog() {
        leaveATrainWithTheOnlyCopies();
        become(CURRENT, fleet.addDepot("depot-4", "depot-3"));
        fleet.runFor(ofSeconds(2));
        for (int i = 0; i < 6; i++) {
            saveBacklog(train);
        }
        once = fleet.clients().saved();
        fleet.network().setRoute(peerDepot, third, NetworkRoute.slow(10));
        byte[] noise = new byte[120_000];
        fleet.random().nextBytes(noise);
        save(
                peerDepot,
                Op.PUT,
                Merge.KEEP,
                "photo",
                Field.of("jpeg", '"' + Base64.getEncoder().encodeToString(noise) + '"'));
        fleet.runFor(ofSeconds(1));
        beginUpload();

        wipe(lost);
        repair.getLast().run();

        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void aFollowersUploadToItsParentIsWaitedForToo() {
        followersUploadIsWaitedFor("depot-1");
    }

    @RepeatedTest(SEEDS)
    void alsoAtAnotherDepot() {
        followersUploadIsWaitedFor("depot-2");
    }

    private void followersUploadIsWaitedFor(String wipedTrainsDepot) {
        addDepots(2);
        List<Machine> yard = addYard(2, "depot-1");
        Machine fetcher = fetchersAmong(yard).getFirst();
        Machine follower = yard.get(1 - yard.indexOf(fetcher));
        fleet.neighbours(List.of(follower.toString()));
        Machine wiped = fleet.addTrain("train-3", wipedTrainsDepot);
        fleet.converge();
        save(wiped, 5);
        fleet.converge();
        Runnable exit = fleet.cutOffFromDepots(List.of(wiped));
        fleet.runFor(ofSeconds(20));
        fleet.network().setRoute(follower, fetcher, NetworkRoute.slow(1));
        saveBacklog(wiped);
        saveBacklog(wiped);
        runUntilCaughtUp(follower);
        once = fleet.clients().saved();
        fleet.network().separate(wiped, follower);
        wipe(wiped);
        fleet.runFor(ofSeconds(4));
        assertEquals(fetcher.toString(), sourceOf(follower));

        exit.run();

        isRestoredWhole(wiped);
    }

    @RepeatedTest(SEEDS)
    void aDepotRemembersWhatItsOwnTrainAnnouncedBeforeItLeft() {
        leaveATrainWithTheOnlyCopies();
        wipe(lost);
        fleet.network().heal();
        fleet.network().separate(train, peerDepot);
        fleet.network().setRoute(train, lost, NetworkRoute.slow(1));
        runUntilMidUpload(lost);

        fleet.network().isolate(train);

        stay(RESTORING, ofSeconds(20), lost);
        lost.cutPower();
        lost.start();
        stay(RESTORING, ofSeconds(30), lost);
        assertTrue(lost.status().waitingFor().contains(Wait.forAnswer("train-1")), fleet::toString);
        fleet.network().heal();
        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void evenIfThatCameLateWhileADepotWasStillAwaited() {
        leaveATrainWithTheOnlyCopies();
        Machine away = fleet.addDepot("depot-4", "depot-2");
        become(CURRENT, away);
        fleet.runFor(ofSeconds(2));
        wipe(lost);
        fleet.network().heal();
        Runnable back = fleet.network().isolate(away);
        fleet.network().separate(train, peerDepot);
        Runnable call = fleet.network().separate(train, lost);
        stay(RESTORING, ofSeconds(15), lost);
        fleet.network().setRoute(train, lost, NetworkRoute.slow(1));
        call.run();
        runUntilMidUpload(lost);
        fleet.network().isolate(train);

        back.run();

        stay(RESTORING, ofSeconds(30), lost);
        finish();
    }

    @RepeatedTest(SEEDS)
    void andATrainWhatItsNeighbourDidUntilThatIsRetired() {
        Machine depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        Machine wiped = trains.getFirst();
        train = trains.getLast();
        save(depot, 5);
        fleet.converge();
        fleet.network().separate(train, depot);
        Runnable exit = fleet.network().separate(wiped, depot);
        saveBacklog(train);
        runUntilCaughtUp(wiped);
        fleet.network().setRoute(train, wiped, NetworkRoute.slow(1));
        wipe(wiped);
        exit.run();
        runUntilMidUpload(wiped);

        fleet.scrap(train);

        stay(RESTORING, ofSeconds(40), wiped);
        fleet.retire("train-2", depot);
        become(CURRENT, wiped);
    }

    @RepeatedTest(SEEDS)
    void aDamagedTrainAnswersOnlyOnceItHasItsAbsentNeighboursWritesBack() {
        fleet.limitLogs(new LogLimits(Duration.ofHours(6).toMillis(), 1 << 30, 1 << 20));
        fleet.addDepot("depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        Machine damaged = trains.getFirst();
        Runnable exit = fleet.cutOffFromDepots(trains);
        fleet.runFor(ofSeconds(12));
        saveBacklog(trains.getLast());
        runUntilCaughtUp(damaged);
        once = fleet.clients().saved();
        fleet.runFor(ofSeconds(2));
        long middle = damaged.process().log().extent().sizeBytes() / 2;
        damaged.cutPower();
        damaged.damageLog(disk ->
                disk.open("000000000001.log").write(middle, "rot".repeat(20).getBytes(UTF_8)));
        damaged.loseStore();
        exit.run();
        fleet.network().isolate(trains.getLast());

        damaged.start();

        isRestoredWhole(damaged);
    }

    /** Some train is always uploading, but each is waited for only once. */
    @RepeatedTest(SEEDS)
    void norDoTrainsThatKeepArrivingProlongTheWait() {
        List<Machine> depots = addDepots(2);
        List<Machine> trains = IntStream.rangeClosed(1, 6)
                .mapToObj(i -> fleet.addTrain("train-" + i, "depot-2"))
                .toList();
        fleet.converge();
        trains.forEach(
                each -> fleet.network().setRoute(each, depots.getLast(), new NetworkRoute(300, 1_000, 64 * 1024)));
        keepWriting(trains.toArray(Machine[]::new));
        writeEvery(ofMillis(100));

        for (Machine each : trains) {
            fleet.network().flap(each, depots.getLast(), ofSeconds(4), ofMillis(100));
            fleet.runFor(ofMillis(700));
        }

        wipe(depots.getFirst());

        become(CURRENT, depots.getFirst());
        finish();
    }

    @RepeatedTest(SEEDS)
    void norDoThoseAtOtherDepotsThoughTheAskersLinkKeepsBreaking() {
        List<Machine> depots = addDepots(2);
        Machine wiped = fleet.addTrain("train-7", "depot-1");
        List<Machine> trains = IntStream.rangeClosed(1, 6)
                .mapToObj(i -> fleet.addTrain("train-" + i, "depot-2"))
                .toList();
        fleet.converge();
        keepWriting(trains.toArray(Machine[]::new));
        for (Machine each : trains) {
            fleet.network().setRoute(each, depots.getLast(), new NetworkRoute(300, 1_000, 64 * 1024));
            fleet.network().flap(each, depots.getLast(), ofSeconds(5), ofMillis(100));
            fleet.runFor(ofMillis(700));
        }
        fleet.network().flap(wiped, depots.getFirst(), ofSeconds(4), ofMillis(100));

        wipe(wiped);

        become(CURRENT, wiped);
        finish();
    }

    @RepeatedTest(SEEDS)
    void norAPeerDepotWhoseLinkKeepsBeingReset() {
        List<Machine> star = addStarWithTrainsArrivingAt("depot-2");
        fleet.network().flap(star.get(2), star.getFirst(), ofSeconds(6), ofSeconds(1));

        wipe(star.getLast());

        become(CURRENT, star.getLast());
        finish();
    }

    @RepeatedTest(SEEDS)
    void evenIfThatIsWhereTheTrainsArrive() {
        List<Machine> star = addStarWithTrainsArrivingAt("depot-3");
        fleet.network().flap(star.get(2), star.getFirst(), ofSeconds(8), ofSeconds(1));

        become(CURRENT, fleet.addDepot("depot-5", "depot-1"));
        finish();
    }

    @RepeatedTest(SEEDS)
    void orEachResetLeavesTheAskersDepotBehind() {
        List<Machine> star = addStarWithTrainsArrivingAt("depot-2");
        Machine wiped = fleet.addTrain("wiped", "depot-1");
        become(CURRENT, wiped);
        save(wiped, 1);
        runUntilCaughtUp(star.getFirst());
        keepWriting(Stream.concat(Stream.of(star.get(2)), arriving.stream()).toArray(Machine[]::new));
        fleet.network().setRoute(star.get(2), star.getFirst(), new NetworkRoute(100, 1_000, 64 * 1024));
        fleet.network().flap(star.get(2), star.getFirst(), ofSeconds(4), ofMillis(500));

        wipe(wiped);

        assertTrue(
                fleet.timeline().runUntil(() -> wiped.isUp() && wiped.state() != RESTORING, 90_000), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void butAnUploadIsWaitedForThroughResetsOfItsDepotsLink() {
        leaveATrainWithTheOnlyCopies();
        saveMoreThanResetsCouldHide();
        beginUpload();
        fleet.network().flap(peerDepot, third, ofSeconds(5), ofSeconds(1));
        wipe(lost);

        repair.getLast().run();

        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void andSoIsOneThatBeganDuringAResetInWhichTheAskerLinked() {
        leaveATrainWithTheOnlyCopies();
        become(CURRENT, fleet.addDepot("depot-4", "depot-3"));
        fleet.runFor(ofSeconds(12));
        saveMoreThanResetsCouldHide();
        Runnable steady = fleet.network().flap(peerDepot, third, ofMillis(1), ofMillis(3_500));
        fleet.runFor(ofMillis(10));
        steady.run();

        wipe(lost);
        repair.getLast().run();
        beginUpload();

        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void orWhileTheLinkThatThenBrokeWasSilent() {
        leaveATrainWithTheOnlyCopies();
        become(CURRENT, fleet.addDepot("depot-4", "depot-3"));
        fleet.runFor(ofSeconds(12));
        saveMoreThanResetsCouldHide();
        fleet.timeline().after(7_000, fleet.network().separate(peerDepot, third));

        wipe(lost);
        repair.getLast().run();
        beginUpload();

        isRestoredWhole(lost);
    }

    /** Each takes its writes back only once it has the depot's word, so neither may be waited for until then. */
    @RepeatedTest(SEEDS)
    void twoTrainsWithDestroyedWritesHoldNobodyUp() {
        fleet.limitLogs(new LogLimits(Duration.ofHours(6).toMillis(), 1 << 30, 1 << 20));
        Machine depot = fleet.addDepot("depot-1");
        List<Machine> damaged = List.of(fleet.addTrain("train-1", "depot-1"), fleet.addTrain("train-2", "depot-1"));
        fleet.converge();
        for (Machine each : damaged) {
            fleet.network().separate(each, depot);
            saveBacklog(each);
            long middle = each.process().log().extent().sizeBytes() / 2;
            each.cutPower();
            each.damageLog(disk ->
                    disk.open("000000000001.log").write(middle, "rot".repeat(20).getBytes(UTF_8)));
            each.loseStore();
        }
        fleet.network().heal();

        damaged.forEach(Machine::start);
        fleet.runFor(ofSeconds(2));

        become(CURRENT, fleet.addTrain("train-3", "depot-1"));
    }

    private void saveMoreThanResetsCouldHide() {
        for (int i = 0; i < 4; i++) {
            saveBacklog(train);
        }
        once = fleet.clients().saved();
    }

    /** The hub is depot-1. Some train is always uploading. */
    private List<Machine> addStarWithTrainsArrivingAt(String depot) {
        List<Machine> star = Stream.concat(
                        Stream.of(fleet.addDepot("depot-1")),
                        IntStream.rangeClosed(2, 4).mapToObj(i -> fleet.addDepot("depot-" + i, "depot-1")))
                .toList();
        arriving = IntStream.rangeClosed(1, 6)
                .mapToObj(i -> fleet.addTrain("train-" + i, depot))
                .toList();
        fleet.converge();
        keepWriting(arriving.toArray(Machine[]::new));
        for (Machine each : arriving) {
            fleet.network().setRoute(each, fleet.at(depot), new NetworkRoute(400, 1_000, 64 * 1024));
            fleet.network().flap(each, fleet.at(depot), ofSeconds(7), ofMillis(100));
            fleet.runFor(ofMillis(1_200));
        }
        return star;
    }

    /** They have reached depot-1, which is cut off from everybody. */
    private void leaveATrainWithTheOnlyCopies() {
        leaveATrainWithTheOnlyCopies(addDepots(3));
    }

    private void leaveATrainWithTheOnlyCopies(List<Machine> depots) {
        lost = depots.get(0);
        peerDepot = depots.get(1);
        third = depots.get(2);
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        arrive = fleet.network().separate(train, peerDepot);
        save(peerDepot, 5);
        become(CURRENT, train);
        fleet.runFor(ofSeconds(2));
        repair = List.of(
                fleet.network().separate(lost, peerDepot), fleet.network().separate(lost, third));
        saveBacklog(train);
        runUntilCaughtUp(lost);
        once = fleet.clients().saved();
        fleet.network().separate(train, lost);
    }

    private void beginUpload() {
        fleet.network().setRoute(train, peerDepot, NetworkRoute.slow(1));
        arrive.run();
        runUntilMidDelta(peerDepot);
    }

    private Machine wipeATrainWhoseNeighbourIsUploading(String itsDepot) {
        List<Machine> depots = addDepots(2);
        peerDepot = depots.getLast();
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine wiped = fleet.addTrain("train-1", itsDepot);
        train = fleet.addTrain("train-2", "depot-2");
        fleet.converge();
        save(wiped, 5);
        fleet.converge();
        Runnable exit = fleet.cutOffFromDepots(List.of(wiped));
        fleet.network().setRoute(train, peerDepot, NetworkRoute.slow(1));
        fleet.runFor(ofSeconds(20));
        saveBacklog(wiped);
        saveBacklog(wiped);
        runUntilCaughtUp(train);
        once = fleet.clients().saved();
        fleet.network().separate(wiped, train);
        wipe(wiped);
        fleet.runFor(ofSeconds(6));
        exit.run();
        return wiped;
    }

    private void runUntilMidUpload(Machine receiver) {
        int[] messages = {0};
        fleet.network()
                .eavesdrop((from, to, message) ->
                        messages[0] += from == train && to == receiver && message instanceof Writes ? 1 : 0);
        fleet.runUntil(() -> messages[0] >= 2);
    }

    private void isRestoredWhole(Machine machine) {
        fleet.runUntil(() -> machine.isUp() && machine.state() != RESTORING);
        assertTrue(machine.shown().containsAll(once), fleet::toString);
        finish();
    }
}
