package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.Yard;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;

/** Keeping the log does nothing for writes that have left it already, and a full disk needs the room. */
class PinnedLogTest extends Yard {
    @RepeatedTest(SEEDS)
    void aTrainThatHasMetAnEmptyDepotStillDropsOtherWritersWrites() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, 1);
        keepWriting(depots.getLast());
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        fleet.converge();

        fleet.network().separate(depots.getFirst(), depots.getLast());
        depots.getFirst().restore(DiskImage.blank());
        depots.getFirst().start();
        fleet.runUntil(() -> train.status().unsentWrites() > 0);
        long logged = train.status().log().writes();
        keepInTunnel(BEYOND_RETENTION, train);

        assertTrue(train.status().log().writes() < logged, () -> train.status().log() + " of " + logged);
        finish();
    }

    /** Nothing more is logged, so the log never finds out for itself that the disk is full. */
    @RepeatedTest(SEEDS)
    void theLogGivesWayToAStoreThatHasNoRoom() {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        for (int batch = 0; batch < 50; batch++) {
            save(depot, 5);
        }
        fleet.converge();
        train.process().store().flush();
        // The store flushes before it takes any more.
        save(depot, 150);
        runUntilCaughtUp(train);
        train.slowDown(Lane.APPLY, 20_000);
        save(depot, 1);
        fleet.runUntil(
                () -> train.status().log().writes() == depot.status().log().writes());
        train.leaveRoomFor(-train.status().log().bytes() / 3);
        train.slowDown(Lane.APPLY, 0);
        assertFalse(train.shown().containsAll(fleet.clients().saved()));

        fleet.runFor(ofSeconds(30));

        assertTrue(train.shown().containsAll(fleet.clients().saved()), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aFollowersLogKeepsToItsLimitOnceANeighbourHasDeliveredWhatTheDepotHadLost() {
        int mostBytes = 20_000;
        fleet.limitLogs(new LogLimits(RETENTION.toMillis(), mostBytes, 2_000));
        Machine depot = fleet.addDepot("depot-1");
        Machine follower = addYard(2, "depot-1").getLast();
        DiskImage backup = depot.backUp();
        save(follower, 1);
        fleet.converge();
        fleet.runFor(ofSeconds(3));
        depot.restore(backup);
        depot.start();
        fleet.runUntil(() -> follower.status().unsentWrites() == 1);

        fleet.network().separate(follower, depot);
        runUntilCaughtUp(depot);
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION.multipliedBy(4));

        assertTrue(
                follower.status().log().bytes() < 2 * mostBytes,
                () -> follower.status().log().toString());
        finish();
    }
}
