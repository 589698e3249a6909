package tideline.simulator.scripted.topology;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.Scope;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.Wait;

/** A train arrives ahead of a backlog that is crossing a slow link between depots. */
class BacklogFurtherAwayTest extends Script {
    private Machine first;
    private Machine second;
    private Machine third;

    @BeforeEach
    void addChain() {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        first = fleet.addDepot("depot-1");
        second = fleet.addDepot("depot-2", "depot-1");
        third = fleet.addDepot("depot-3", "depot-2");
    }

    @RepeatedTest(SEEDS)
    void aScopedTrainIsNotToldThatTheDepotsHaveLostIt() {
        Machine fourth = fleet.addDepot("depot-4", "depot-3");
        Machine train = fleet.addScopedTrain("train-1", Scope.parse(List.of("notes/0")), "depot-1", "depot-4");
        fleet.converge();
        Runnable arrive = fleet.network().separate(train, fourth);
        fleet.network().setRoute(second, third, NetworkRoute.slow(1));
        for (int i = 0; i < 400; i++) {
            saveNoise("1." + i, 400);
        }
        runUntilCaughtUp(train);
        fleet.network().separate(train, first);
        arrive.run();

        fleet.runFor(ofSeconds(60));

        assertFalse(fourth.shown().containsAll(fleet.clients().saved()));
        assertFalse(train.status().waitingFor().contains(Wait.forStrandedCover("depot-4")), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aFullTrainsSnapshotIsNotTakenWhileADepotsMapsAreQueuedBehindItsWrites() {
        fleet.limitLogs(new LogLimits(5_000, 1 << 30, 2_000));
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-3");
        fleet.converge();
        Runnable arrive = fleet.network().separate(train, third);
        fleet.network().setRoute(second, third, NetworkRoute.slow(1));
        fleet.runFor(ofSeconds(3));
        saveNoise("large", 100_000);
        fleet.runFor(ofSeconds(2));
        keepWriting(first);
        fleet.runFor(ofSeconds(25));
        keepWriting();
        fleet.network().separate(train, first);
        arrive.run();

        runUntilCaughtUp(third);

        assertEquals(0, snapshotsInstalled());
        finish();
    }

    private void saveNoise(String id, int bytes) {
        String noise = fleet.random()
                .ints(bytes, 'a', 'z' + 1)
                .mapToObj(Character::toString)
                .collect(Collectors.joining("", "\"", "\""));
        save(first, Op.PUT, Merge.LATEST, id, Field.of("v", noise));
    }
}
