package tideline.simulator.scripted.topology;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.scripted.Storm;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.SharedLink;
import tideline.sync.host.Lane;
import tideline.sync.model.CatchUpMode;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.SyncTuning;

/**
 * Twenty trains return together, each of which would take 6 s alone. The depot's link carries three or four at once, so
 * with equal shares all would take 35 s. Times are the simulator's own, and so are the same on any machine.
 */
class DepotLinkTest extends Script {
    private static final int TRAINS = 20;
    private static final NetworkRoute SLOW = new NetworkRoute(10, 3, 1_200);

    private static final Duration SECOND_DEPOTS_RETENTION = Duration.ofMinutes(2);

    private Storm storm;
    private Machine depot;
    private List<Machine> trains;

    @RepeatedTest(1)
    void mostAreCurrentFarSoonerThanWithEqualSharesAndTheLastHardlyLater() {
        leave(Storm.TUNING, 10);
        storm.cap("depot-1", Storm.DEPOT_RATE);

        List<Double> seconds = returnTogether();

        assertTrue(mean(seconds) < 25, seconds::toString);
        assertTrue(seconds.getLast() < 40, seconds::toString);
        finish();
    }

    @RepeatedTest(1)
    void aBacklogOfFewWritesButManyBytesIsScheduledToo() {
        leave(new SyncTuning(100_000, 4_000, 4_000, 0, 8, 4, 45_000, 0), 10);
        storm.cap("depot-1", Storm.DEPOT_RATE);

        assertTrue(mean(returnTogether()) < 25);
    }

    /** Each one's share of the link would take over 45 s. */
    @RepeatedTest(1)
    void aCrowdedLinkCausesNoCompactingEvenIfItsRateIsHalved() {
        leave(Storm.TUNING, 20);
        SharedLink link = storm.cap("depot-1", Storm.DEPOT_RATE);
        fleet.timeline().after(15_000, () -> link.setRate(Storm.DEPOT_RATE / 2));

        List<Double> seconds = returnTogether();

        assertFalse(wasReported(ReplicaEvent.SwitchedToCompacted.class));
        assertTrue(mean(seconds) < 0.6 * seconds.getLast(), seconds::toString);
    }

    /** Alone each would take 35 s, and even those that run get too little of the link to finish in 45. */
    @RepeatedTest(2)
    void aShareOfTheLinkIsNotTakenForATrainsOwnLink(RepetitionInfo repetition) {
        storm = new Storm(fleet, Storm.TUNING);
        trains = storm.addTrains(8, "depot-1");
        fleet.converge();
        storm.leave(trains);
        storm.miss(55);
        storm.cap("depot-1", repetition.getCurrentRepetition() == 1 ? 80 : 180);

        storm.bringBack(trains, 1_000);
        fleet.runFor(ofSeconds(60));

        assertFalse(wasReported(ReplicaEvent.SwitchedToCompacted.class));
    }

    /** As when other trains upload their backlogs. The depot's stall makes every rate look low for a while. */
    @RepeatedTest(1)
    void connectedTrainsThatAllFallBehindAtOnceAreNotCompacted() {
        gather(Storm.TUNING, "depot-1");
        storm.cap("depot-1", Storm.DEPOT_RATE / 2);
        storm.miss(15);
        depot.slowDown(Lane.BULK, 20_000);
        fleet.runFor(ofSeconds(15));
        depot.slowDown(Lane.BULK, 0);

        trains.forEach(this::runUntilCaughtUp);

        assertFalse(wasReported(ReplicaEvent.SwitchedToCompacted.class));
    }

    @RepeatedTest(1)
    void uploadsAndLiveStreamsDoNotWaitAndTheWaitingKnowTheirPlace() {
        leave(Storm.TUNING, 10);
        trains.forEach(train -> save(train, 6));
        storm.cap("depot-1", Storm.DEPOT_RATE);
        storm.bringBack(trains, 0);
        fleet.runFor(ofSeconds(5));

        assertTrue(trains.stream().allMatch(train -> train.status().unsentWrites() == 0));
        List<Machine> waiting = trains.stream()
                .filter(train -> linkOf(train).queuePlace() != null)
                .sorted(Comparator.comparing(train -> linkOf(train).queuePlace()))
                .toList();
        assertTrue(waiting.size() > TRAINS / 2);
        assertEquals(
                IntStream.rangeClosed(1, waiting.size()).boxed().toList(),
                waiting.stream().map(train -> linkOf(train).queuePlace()).toList());
        assertEquals(TRAINS, depot.status().uplink().backlogs().size());

        long expectedMillis =
                fleet.nowMillis() + 1000 * linkOf(waiting.getLast()).startsInSeconds();
        fleet.runUntil(() -> {
            assertEquals(ReplicaState.CURRENT, fleet.at("writer").state());
            return linkOf(waiting.getLast()).queuePlace() == null;
        });
        assertEquals((double) expectedMillis, (double) fleet.nowMillis(), 6_000);
    }

    @RepeatedTest(1)
    void aShortGapOvertakesLongOnesThatHaveBeenWaiting() {
        leave(Storm.TUNING, 20);
        List<Machine> brief = storm.addTrains(1, "depot-1");
        runUntilCaughtUp(brief.getFirst());
        storm.leave(brief);
        storm.miss(1);
        storm.cap("depot-1", Storm.DEPOT_RATE);
        storm.bringBack(trains, 0);
        fleet.runFor(ofSeconds(20));

        storm.bringBack(brief, 0);
        storm.awaitAllCurrent();

        assertTrue(storm.secondsOf(brief.getFirst()) < 6);
    }

    @RepeatedTest(1)
    void aLongGapIsNotPassedOverForAsLongAsShorterOnesKeepComing() {
        fleet.catchUp(CatchUpMode.EXACT);
        gather(Storm.TUNING, "depot-1");
        List<Machine> longest = trains.subList(0, 1);
        List<Machine> others = trains.subList(1, TRAINS);
        storm.leave(longest);
        storm.miss(10);
        storm.leave(others);
        storm.miss(10);
        storm.cap("depot-1", 75);

        storm.bringBack(others, 80_000);
        fleet.runFor(ofSeconds(10));
        storm.bringBack(longest, 0);
        storm.awaitAllCurrent();

        assertTrue(storm.secondsOf(longest.getFirst()) < 80, "by size alone it would be last, after two minutes");
    }

    @RepeatedTest(1)
    void trainsOnSlowLinksHoldUpNobodyAndTheyAloneComeCompacted() {
        leave(Storm.TUNING, 10);
        List<Machine> slow = trains.subList(0, TRAINS / 4);
        slow.forEach(train -> fleet.network().setRoute(depot, train, SLOW));
        storm.cap("depot-1", Storm.DEPOT_RATE);

        returnTogether();

        for (Machine train : trains) {
            assertEquals(slow.contains(train) ? 1 : 0, train.status().received().compacted());
            assertTrue(slow.contains(train) || storm.secondsOf(train) < 34);
        }
    }

    @RepeatedTest(1)
    void whereTheDepotsLinkHasRoomNobodyWaitsForLong() {
        leave(Storm.TUNING, 10);

        assertTrue(returnTogether().getLast() < 10);
    }

    @RepeatedTest(1)
    void trainsThatAreAllOnSlowLinksAreServedTogether() {
        leave(Storm.TUNING, 1);
        trains.forEach(train -> fleet.network().setRoute(depot, train, SLOW));

        List<Double> seconds = returnTogether();

        assertTrue(seconds.getLast() < seconds.getFirst() + 8, seconds::toString);
    }

    /** So little arrives in a period that one report more or less is a quarter of it. */
    @RepeatedTest(SEEDS)
    void twoTrainsOnSlowLinksOfTheirOwnAreNotTakenForACrowd() {
        storm = new Storm(fleet, Storm.TUNING);
        trains = storm.addTrains(2, "depot-1");
        fleet.converge();
        storm.leave(trains);
        storm.miss(5);
        trains.forEach(train -> fleet.network().setRoute(fleet.at("depot-1"), train, new NetworkRoute(10, 2, 8_000)));
        storm.bringBack(trains, 0);
        fleet.runFor(ofSeconds(20));
        assertTrue(wasReported(ReplicaEvent.SwitchedToCompacted.class));
    }

    /** The log's average write is tiny, so by that the gap would be too small to schedule. */
    @RepeatedTest(1)
    void aGapOfLargeWritesAfterManySmallOnesKeepsToTheStatedRate() {
        storm = new Storm(fleet, new SyncTuning(100_000, 4_000, 4_000, 10_000, 8, 4, 45_000, 0));
        trains = storm.addTrains(1, "depot-1");
        fleet.converge();
        for (int i = 0; i < 100; i++) {
            save(fleet.at("writer"), 100);
        }
        fleet.converge();
        storm.leave(trains);
        storm.miss(2);
        assertTrue(returnTogether().getFirst() > 7, "84 KB at 10 KB a second");
    }

    /** No bytes arrive, but to take its trains for stalled and let all in would only give it more to do. */
    @RepeatedTest(SEEDS)
    void aDepotThatCannotReadItsLogServesOneAtATime() {
        leave(Storm.TUNING, 10);
        depot.slowDown(Lane.BULK, 600_000);
        storm.bringBack(trains, 0);
        fleet.runFor(ofSeconds(8));
        assertEquals(
                1,
                trains.stream()
                        .filter(train -> linkOf(train).queuePlace() == null)
                        .count());
    }

    /** The train asks while it is far behind, but its question is held up until the depot has sent it everything. */
    @RepeatedTest(5)
    void aLiveStreamThatHasBeenSentAllIsNotCompacted() {
        storm = new Storm(fleet, Storm.TUNING);
        depot = fleet.at("depot-1");
        Machine train = storm.addTrains(1, "depot-1").getFirst();
        fleet.converge();
        storm.miss(10);
        fleet.network().setRoute(depot, train, SLOW);
        Runnable unblock = fleet.network().block(train, depot);
        storm.miss(6);
        fleet.network().setRoute(depot, train, NetworkRoute.FAST);
        fleet.runFor(ofSeconds(1));
        unblock.run();
        fleet.runFor(ofSeconds(5));
        assertFalse(wasReported(ReplicaEvent.SwitchedToCompacted.class));
    }

    @RepeatedTest(1)
    void theLastOfACrowdOfLaggingStreamsIsNotCompacted() {
        storm = new Storm(fleet, Storm.TUNING);
        trains = storm.addTrains(20, "depot-1");
        fleet.converge();
        Machine straggler = trains.getFirst();
        storm.cap("depot-1", Storm.DEPOT_RATE);
        fleet.network().setRoute(fleet.at("depot-1"), straggler, SLOW);

        storm.miss(12);
        runUntilCaughtUp(straggler);

        assertEquals(0, straggler.status().received().compacted());
    }

    @RepeatedTest(1)
    void aDepotKeepsToTheRateThatItsOperatorStated() {
        leave(Storm.TUNING.withUplink(Storm.DEPOT_RATE * 1000), 10);
        SharedLink meter = storm.cap("depot-1", 100 * Storm.DEPOT_RATE);
        storm.bringBack(trains, 0);
        fleet.runFor(ofSeconds(5));
        long before = meter.outward().carriedBytes();

        fleet.runFor(ofSeconds(20));

        double share = (meter.outward().carriedBytes() - before) / (20_000.0 * Storm.DEPOT_RATE);
        assertTrue(share > 0.9 && share <= 1, share + " of the rate");
        assertTrue(trains.stream().anyMatch(train -> linkOf(train).queuePlace() != null));
        assertTrue(mean(storm.awaitAllCurrent()) < 26);
    }

    @RepeatedTest(SEEDS)
    void aboutHalfMoveToADepotWithRoomAndNoneMovesBack() {
        leaveTwoDepots();
        List<Machine> moved = new ArrayList<>();
        fleet.listen((machine, event) -> {
            if (event instanceof ReplicaEvent.SentOn) {
                moved.add(machine);
            }
            assertFalse(event.equals(new ReplicaEvent.StateChanged(ReplicaState.OFFLINE)), "it moves without a break");
        });

        List<Double> seconds = returnTogether();

        assertEquals(TRAINS / 2.0, moved.size(), 3);
        assertEquals(moved.size(), moved.stream().distinct().count());
        assertTrue(seconds.getLast() < 26, seconds::toString);
        finish();
    }

    @RepeatedTest(1)
    void aDepotThatIsOutOfReachCostsATrainNothing() {
        Machine other = leaveTwoDepots();
        trains.forEach(train -> fleet.network().separate(train, other));

        assertTrue(returnTogether().getLast() < 41);
        assertFalse(wasReported(ReplicaEvent.SentOn.class));
    }

    @RepeatedTest(1)
    void noTrainMovesToADepotThatCouldGiveItOnlyASnapshot() {
        gather(Storm.TUNING, "depot-1", "depot-2");
        storm.leave(trains);
        storm.miss(10);
        fleet.runFor(SECOND_DEPOTS_RETENTION.multipliedBy(3));
        storm.cap("depot-1", Storm.DEPOT_RATE);

        returnTogether();

        assertFalse(wasReported(ReplicaEvent.SentOn.class));
    }

    /** The other two depots still see each other, so both say that they are current. */
    @RepeatedTest(1)
    void noTrainMovesToADepotThatLacksItsBacklog() {
        gather(Storm.TUNING, "depot-1", "depot-2");
        fleet.addDepot("depot-3", "depot-1", "depot-2");
        fleet.converge();
        fleet.network().separate(depot, fleet.at("depot-2"));
        fleet.network().separate(depot, fleet.at("depot-3"));
        fleet.runFor(ofSeconds(30));
        storm.leave(trains);
        storm.miss(10);
        WriteSet backlog = fleet.clients().saved();
        storm.cap("depot-1", Storm.DEPOT_RATE);

        storm.bringBack(trains, 1_000);
        fleet.runUntil(() -> trains.stream().allMatch(train -> train.shown().containsAll(backlog)));

        assertFalse(wasReported(ReplicaEvent.SentOn.class));
    }

    @RepeatedTest(1)
    void aFewConnectedTrainsThatLagOnWeakLinksDoNotStopAnotherFromBeingCompacted() {
        gather(Storm.TUNING, "depot-1");
        List<Machine> returning = trains.subList(0, 1);
        storm.leave(returning);
        storm.miss(20);
        trains.subList(1, 6).forEach(train -> fleet.network().setRoute(depot, train, new NetworkRoute(10, 1, 1_200)));
        storm.miss(8);
        fleet.network().setRoute(depot, returning.getFirst(), SLOW);

        storm.bringBack(returning, 0);
        storm.awaitAllCurrent();

        assertEquals(1, returning.getFirst().status().received().compacted());
    }

    /** What it has fallen behind by takes about 35 s, and all that its stream has ever brought far longer. */
    @RepeatedTest(1)
    void whatALiveStreamBroughtInGoodTimeIsNoPartOfALaterGap() {
        storm = new Storm(fleet, Storm.TUNING);
        Machine train = storm.addTrains(1, "depot-1").getFirst();
        fleet.converge();
        for (int minute = 0; minute < 20; minute++) {
            storm.miss(1);
        }
        fleet.network().setRoute(fleet.at("depot-1"), train, new NetworkRoute(10, 12, 1_200));

        storm.miss(11);
        runUntilCaughtUp(train);

        assertFalse(wasReported(ReplicaEvent.SwitchedToCompacted.class));
    }

    /** It starts beside a crowd of lagging live streams, and shorter gaps then displace it until that crowd is long gone. */
    @RepeatedTest(1)
    void aShareThatATrainGotBeforeItWasMadeToWaitIsNotTakenForItsOwnLink() {
        gather(Storm.TUNING, "depot-1");
        List<Machine> longest = storm.addTrains(1, "depot-1");
        List<Machine> shorter = storm.addTrains(30, "depot-1");
        fleet.converge();
        storm.leave(longest);
        storm.miss(30);
        storm.leave(shorter);
        storm.cap("depot-1", Storm.DEPOT_RATE);
        storm.miss(8);

        storm.bringBack(longest, 0);
        fleet.runFor(ofSeconds(8));
        storm.bringBack(shorter, 0);
        storm.awaitAllCurrent();

        assertFalse(wasReported(ReplicaEvent.SwitchedToCompacted.class));
    }

    /** Messages are so large for this link that stopping a backlog for a probe shows nothing. */
    @RepeatedTest(SEEDS)
    void backlogsThatTakeOverAFullLinkFromACrowdAreNotCompacted() {
        returnBesideACrowd(3, 2);
    }

    /** A stream that is within so many writes of the end is no longer scheduled, but it fills the link as before. */
    @RepeatedTest(SEEDS)
    void aCrowdThatHasLeftTheScheduleStillFillsTheLink() {
        returnBesideACrowd(1, 40);
    }

    /** The depot is cut off from the other, so no write settles. */
    @RepeatedTest(SEEDS)
    void snapshotsFinishThoughParcelsUseUpTheStatedRate() {
        fleet.tune(TUNING.withUplink(5_000));
        depot = addDepots(2).getFirst();
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().isolate(fleet.at("depot-2"));
        writeEvery(ofMillis(30));
        fleet.runFor(ofSeconds(5));

        trains = IntStream.range(0, 6)
                .mapToObj(i -> fleet.addTrain("train-" + i, "depot-1"))
                .toList();

        assertTrue(fleet.timeline().runUntil(() -> snapshotsInstalled() > 0, 60_000), fleet::toString);
    }

    /** Each read is of a small chunk, though it might have taken two seconds' worth of the rate. */
    @RepeatedTest(SEEDS)
    void aCrowdsSnapshotsFillTheStatedRate() {
        int rate = 500_000;
        fleet.tune(new SyncTuning(10, 1 << 20, 1 << 20, 0, 8, 8, 45_000, 0).withUplink(rate));
        depot = addDepots(2).getFirst();
        fleet.converge();
        for (int i = 0; i < 600; i++) {
            byte[] noise = new byte[1_500];
            fleet.random().nextBytes(noise);
            save(
                    depot,
                    Op.PUT,
                    Merge.LATEST,
                    "photo-" + i,
                    Field.of("v", '"' + Base64.getEncoder().encodeToString(noise) + '"'));
        }
        fleet.runFor(BEYOND_RETENTION);
        long beganMillis = fleet.nowMillis();
        trains = IntStream.range(0, 6)
                .mapToObj(i -> fleet.addTrain("train-" + i, "depot-1"))
                .toList();
        fleet.runUntil(() -> snapshotsInstalled() == trains.size());

        long tookMillis = fleet.nowMillis() - beganMillis;
        double share = trains.size() * trains.getFirst().status().received().bytes() / (tookMillis / 1000.0 * rate);
        assertTrue(share > 0.5, share + " of the rate");
    }

    private void returnBesideACrowd(int count, int liveWrites) {
        gather(new SyncTuning(liveWrites, 40_000, 40_000, 0, 8, 4, 45_000, 0), "depot-1");
        List<Machine> returning = storm.addTrains(count, "depot-1");
        fleet.converge();
        storm.leave(returning);
        storm.miss(20);
        storm.cap("depot-1", 50);
        storm.miss(count == 1 ? 6 : 3);

        storm.bringBack(returning, 0);
        storm.awaitAllCurrent();

        assertFalse(wasReported(ReplicaEvent.SwitchedToCompacted.class));
    }

    private void gather(SyncTuning tuning, String... depots) {
        storm = new Storm(fleet, tuning);
        depot = fleet.at("depot-1");
        trains = storm.addTrains(TRAINS, depots);
        if (depots.length > 1) {
            fleet.limitLogs(new LogLimits(SECOND_DEPOTS_RETENTION.toMillis(), 1 << 30, 16_000));
            fleet.addDepot("depot-2", "depot-1");
        }
        fleet.converge();
    }

    private void leave(SyncTuning tuning, int minutes) {
        gather(tuning, "depot-1");
        storm.leave(trains);
        storm.miss(minutes);
    }

    /** Returns the second. */
    private Machine leaveTwoDepots() {
        gather(Storm.TUNING, "depot-1", "depot-2");
        storm.leave(trains);
        storm.miss(10);
        storm.cap("depot-1", Storm.DEPOT_RATE);
        storm.cap("depot-2", Storm.DEPOT_RATE);
        return fleet.at("depot-2");
    }

    private List<Double> returnTogether() {
        storm.bringBack(trains, 1_000);
        return storm.awaitAllCurrent();
    }

    private static double mean(List<Double> seconds) {
        return seconds.stream().mapToDouble(Double::doubleValue).average().orElseThrow();
    }

    private static ReplicaStatus.Incoming linkOf(Machine train) {
        return train.status().links().getFirst().incoming();
    }
}
