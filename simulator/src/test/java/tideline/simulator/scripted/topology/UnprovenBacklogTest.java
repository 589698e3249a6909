package tideline.simulator.scripted.topology;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;

/** A train may log writes that it cannot prove to its neighbours, such as blind writes whose parcel it has released. */
class UnprovenBacklogTest extends Script {
    @RepeatedTest(SEEDS)
    void aFollowerGoesToItsDepotIfItsParentCannotProveAWriteOfALongBacklog() {
        fleet.issueCertificates();
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        Machine depot = addDepots(2).getFirst();
        fleet.neighbours(List.of("train-1", "train-2", "train-3"));
        Machine fetcher = fleet.addTrain("train-1", "depot-1");
        Machine follower = fleet.addTrain("train-2", "depot-1");
        Machine damaged = fleet.addTrain("train-3", "depot-1");
        fleet.converge();
        save(depot, 5);
        finish();

        follower.kill();
        Runnable depotsAreBack = fleet.cutOffFromDepots(List.of(fetcher, damaged));
        damaged.damageLog(disk ->
                disk.list().stream().filter(name -> name.endsWith(".log")).forEach(disk::delete));
        damaged.loseStore();
        damaged.start();
        save(damaged, 3);
        runUntilCaughtUp(fetcher);
        fleet.scrap(damaged);
        depotsAreBack.run();
        runUntilCaughtUp(depot);
        keepWriting(depot);
        fleet.runFor(ofSeconds(30));
        keepWriting();
        runUntilOutboxIsEmpty(fetcher);

        Runnable followerReachesDepot = fleet.cutOffFromDepots(List.of(follower));
        follower.start();
        fleet.runFor(ofSeconds(3));
        assertFalse(follower.shown().containsAll(fetcher.shown()));
        followerReachesDepot.run();
        fleet.runFor(ofSeconds(15));
        assertEquals(ReplicaState.CURRENT, follower.state());
        finish();
    }
}
