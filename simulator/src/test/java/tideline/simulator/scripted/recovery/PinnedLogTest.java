package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.Yard;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;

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
