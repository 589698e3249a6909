package tideline.simulator.scripted.catchup;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.Milestone;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;
import tideline.sync.host.Lane;
import tideline.sync.model.TransferPlan;
import tideline.sync.wire.Message;

/** A snapshot keeps what has arrived, whichever end dies and whichever depot goes on with it. */
class InterruptedSnapshotTest extends Script {
    private static final int RECORDS = 200;

    private List<Machine> depots;
    private Machine train;
    private int recordsReceived;

    @RepeatedTest(SEEDS)
    void aTrainThatIsKilledTenTimesIsSentLittleAgain() {
        returnTooLate(1);
        killTenTimes(train);
    }

    @RepeatedTest(SEEDS)
    void aDepotThatIsKilledTenTimesSendsLittleAgain() {
        returnTooLate(1);
        killTenTimes(depots.getFirst());
    }

    @RepeatedTest(SEEDS)
    void aTrainThatKeepsChangingDepotFinishesWhileWritesGoOn() {
        returnTooLate(2);
        keepWriting(depots.toArray(Machine[]::new));
        writeEvery(ofSeconds(10));
        for (int stay = 0; snapshotsInstalled() == 0; stay++) {
            assertTrue(stay < 20, "it never finishes");
            Runnable reachable = leave(depots.get(stay % 2));
            int enough = recordsReceived + RECORDS / 8;
            fleet.runUntil(() -> recordsReceived >= enough || snapshotsInstalled() > 0);
            reachable.run();
        }
        assertTrue(fleet.milestones().of(Milestone.TRANSFER_CONTINUED) >= 7);
        assertTrue(recordsReceived < RECORDS * 1.25, recordsReceived + " records");
        finish();
    }

    @RepeatedTest(SEEDS)
    void aWholeOneFinishesAtADepotThatHasNeverHeardOfItLongAfterTombstonesAreDue() {
        fleet.reclaimAfter(40_000);
        returnTooLate(3);
        keepWriting(depots.getFirst());
        writeEvery(ofSeconds(10));
        Runnable third = leave(depots.getLast());

        for (int stay = 0; stay < 6; stay++) {
            Runnable reachable = leave(depots.get(stay % 2));
            runUntilReceived(train, RECORDS / 8, Message.Chunk.class::isInstance);
            reachable.run();
            keepInTunnel(ofSeconds(20), train);
        }
        assertTrue(depots.getLast().status().reclaiming().heldBackBy().contains("transfer"));
        depots.subList(0, 2).forEach(this::leave);
        third.run();
        fleet.runUntil(() -> snapshotsInstalled() > 0);

        assertEquals(0, fleet.milestones().of(Milestone.TRANSFER_STALE));
        assertTrue(recordsReceived < RECORDS * 1.5, recordsReceived + " records");
        finish();
        fleet.runFor(ofSeconds(100));
        assertNull(depots.getLast().status().reclaiming().heldBackBy());
    }

    @RepeatedTest(SEEDS)
    void oneWhoseTunnelsOutlastTheTombstonesBeginsAgainOnlyOnce() {
        fleet.reclaimAfter(40_000);
        returnTooLate(2);
        keepWriting(depots.getFirst());
        writeEvery(ofSeconds(10));

        for (int stay = 0; snapshotsInstalled() == 0; stay++) {
            assertTrue(stay < 8, "it never finishes");
            Runnable reachable = leave(depots.get(stay % 2));
            int enough = recordsReceived + RECORDS * 2 / 5;
            fleet.runUntil(() -> recordsReceived >= enough || snapshotsInstalled() > 0);
            reachable.run();
            keepInTunnel(ofSeconds(70), train);
        }

        assertEquals(1, fleet.milestones().of(Milestone.TRANSFER_STALE));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aSecondPassTakesThePlaceOfATailThatDoesNotFit() {
        returnTooLate(1);
        Machine depot = depots.getFirst();
        runUntilReceived(train, RECORDS - 10, Message.Chunk.class::isInstance);
        Runnable exit = fleet.network().isolate(train);
        depot.kill();
        depot.start();
        for (int write = 0; write < 200; write++) {
            String noise = fleet.random()
                    .ints(100, 'a', 'z' + 1)
                    .mapToObj(Character::toString)
                    .collect(joining());
            save(depot, Op.PUT, Merge.LATEST, "busy", Field.of("v", '"' + noise + '"'));
        }
        train.leaveRoomFor(8_000);

        exit.run();
        fleet.runFor(ofSeconds(60));
        assertEquals(1, snapshotsInstalled());
        assertEquals(1, fleet.milestones().of(Milestone.TAIL_FETCHED));
        assertTrue(recordsReceived < RECORDS * 1.1, recordsReceived + " records");
        finish();
    }

    @RepeatedTest(SEEDS)
    void aSecondPassTakesThePlaceOfATailThatNoLogHas() {
        returnTooLate(1);
        Machine depot = depots.getFirst();
        runUntilReceived(train, RECORDS / 2, Message.Chunk.class::isInstance);
        depot.kill();
        depot.start();
        Runnable exit = fleet.network().isolate(train);
        save(depot, Op.PUT, Merge.KEEP, "r000", Field.of("v", "\"later\""));
        fleet.runFor(BEYOND_RETENTION.multipliedBy(2));
        exit.run();
        fleet.runUntil(() -> snapshotsInstalled() == 1);

        assertEquals(0, fleet.milestones().of(Milestone.TAIL_FETCHED));
        assertTrue(recordsReceived < RECORDS * 1.1, recordsReceived + " records");
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotBeyondAPartitionKeepsWhatWasSentBeforeIt() {
        returnTooLate(2);
        Machine first = depots.getFirst();
        Runnable reachable = leave(depots.getLast());
        runUntilReceived(train, RECORDS / 2, Message.Chunk.class::isInstance);
        first.kill();
        first.start();
        fleet.network().separate(first, depots.getLast());
        save(first, 3);
        runUntilReceived(train, 1, Message.Offer.class::isInstance);
        runUntilReceived(train, 5, Message.Chunk.class::isInstance);
        leave(first);
        reachable.run();
        fleet.runUntil(() -> snapshotsInstalled() == 1);

        assertEquals(1, fleet.milestones().of(Milestone.TRANSFER_DIVERGED));
        assertTrue(recordsReceived < RECORDS * 1.1, recordsReceived + " records");
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatIsSomeSecondsBehindIsWaitedFor() {
        Machine lagging = moveToADepotThatIsBehind();
        fleet.runFor(ofSeconds(15));
        lagging.freeDisk();
        fleet.runUntil(() -> snapshotsInstalled() == 1);

        assertEquals(0, fleet.milestones().of(Milestone.TRANSFER_DIVERGED));
        assertTrue(recordsReceived < RECORDS * 1.1, recordsReceived + " records");
        finish();
    }

    @RepeatedTest(SEEDS)
    void butNotForEverThoughTheLinkComesAndGoes() {
        moveToADepotThatIsBehind();

        for (int link = 0; link < 20; link++) {
            fleet.runFor(ofSeconds(3));
            List.copyOf(train.sockets()).forEach(Socket::reset);
        }

        assertEquals(1, fleet.milestones().of(Milestone.TRANSFER_DIVERGED));
        finish();
    }

    @RepeatedTest(SEEDS)
    void writesThatATrainHasOnlyStagedAreNotSafeOnIt() {
        returnTooLate(1);
        Machine depot = depots.getFirst();
        runUntilReceived(train, RECORDS - 10, Message.Chunk.class::isInstance);
        fleet.scrap(fleet.at("witness"));
        depot.kill();
        depot.start();
        for (int write = 0; write < 40; write++) {
            save(depot, 1);
        }
        runUntilReceived(
                train,
                1,
                message -> message instanceof Message.PlanChosen(var _, var plan) && plan == TransferPlan.TAIL);
        // The tail may be so short that its second confirmation is its last, and the install must not overtake that.
        train.slowDown(Lane.APPLY, 5_000, 6_000);
        runUntilReceived(depot, 2, message -> message instanceof Message.Ack(var _, long messages) && messages > 0);

        assertTrue(train.shown().isEmpty());
        assertEquals(40, depot.status().unsentWrites());
        finish();
    }

    @RepeatedTest(SEEDS)
    void whatIsStagedGivesWayToWritesThoughItsStreamIsStillOpen() {
        returnTooLate(1);
        runUntilReceived(train, RECORDS / 2, Message.Chunk.class::isInstance);
        fleet.network().block(depots.getFirst(), train);
        fleet.runFor(ofSeconds(1));
        train.leaveRoomFor(0);
        save(train, 5);
        fleet.runFor(ofSeconds(2));
        save(train, 5);

        assertEquals(1, fleet.milestones().of(Milestone.WRITE_REFUSED));
        finish();
    }

    @RepeatedTest(1)
    void whatNobodyGoesOnWithIsDroppedAfterTwelveHoursOfRunningHoweverOftenTheTrainRestarts() {
        returnTooLate(1);
        runUntilReceived(train, RECORDS / 2, Message.Chunk.class::isInstance);
        fleet.network().isolate(train);
        List.of(depots.getFirst(), fleet.at("witness")).forEach(Machine::kill);
        restartAfter(ofHours(2));

        // What goes on with it starts the count again.
        fleet.endFaults();
        runUntilReceived(train, 10, Message.Chunk.class::isInstance);
        fleet.network().isolate(train);
        List.of(depots.getFirst(), fleet.at("witness")).forEach(Machine::kill);
        restartAfter(ofHours(6));
        restartAfter(ofHours(5));
        assertTrue(train.replica().holdsTransfers());

        fleet.runFor(ofMinutes(75));
        assertFalse(train.replica().holdsTransfers());
        assertTrue(train.disk().list().stream().noneMatch(file -> file.startsWith("incoming")));
        finish();
    }

    /** It wakes with a clock that has jumped a year, which must not count. */
    private void restartAfter(Duration running) {
        fleet.runFor(running);
        train.kill();
        train.jumpWallClock(Duration.ofDays(365).toMillis());
        train.start();
        fleet.runFor(ofSeconds(5));
    }

    private void killTenTimes(Machine victim) {
        for (int kill = 0; kill < 10; kill++) {
            runUntilReceived(train, RECORDS / 12, Message.Chunk.class::isInstance);
            victim.kill();
            victim.start();
            save(depots.getFirst(), Op.PATCH, Merge.KEEP, "r000", Field.of("kills", Integer.toString(kill)));
        }
        runUntilCaughtUp(train);
        assertTrue(recordsReceived < RECORDS * 1.1, recordsReceived + " records");
        finish();
        assertEquals(1, snapshotsInstalled());
    }

    /** A simulated snapshot has a chunk for each record, after one for its header. */
    private static int recordsIn(Message message) {
        return switch (message) {
            case Message.Offer offer -> offer.firstChunk() == 0 ? -1 : 0;
            case Message.Chunk _ -> 1;
            default -> 0;
        };
    }

    private Machine moveToADepotThatIsBehind() {
        returnTooLate(2);
        Machine lagging = depots.getLast();
        Runnable exit = fleet.network().isolate(train);
        lagging.leaveRoomFor(0);
        save(depots.getFirst(), Op.PUT, Merge.KEEP, "r000", Field.of("v", "1"));
        Runnable reachable = leave(lagging);
        exit.run();
        runUntilReceived(train, RECORDS / 2, Message.Chunk.class::isInstance);
        leave(depots.getFirst());
        reachable.run();
        return lagging;
    }

    private Runnable leave(Machine depot) {
        Runnable reachable = fleet.network().separate(train, depot);
        List.copyOf(train.sockets()).forEach(Socket::reset);
        return reachable;
    }

    private void returnTooLate(int depotCount) {
        depots = addDepots(depotCount);
        fleet.addTrain("witness", "depot-1");
        train = fleet.addTrain("train-1", depots.stream().map(Machine::toString).toArray(String[]::new));
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        for (int record = 0; record < RECORDS; record++) {
            save(depots.getFirst(), Op.PUT, Merge.KEEP, "r%03d".formatted(record), Field.of("v", "0"));
        }
        fleet.runFor(BEYOND_RETENTION);
        depots.forEach(depot -> fleet.network().setRoute(depot, train, NetworkRoute.slow(2)));
        fleet.network().eavesdrop((_, to, message) -> recordsReceived += to == train ? recordsIn(message) : 0);
        exit.run();
    }
}
