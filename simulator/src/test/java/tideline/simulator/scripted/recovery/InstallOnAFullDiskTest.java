package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;

class InstallOnAFullDiskTest extends Script {
    @RepeatedTest(SEEDS)
    void aTrainThatIsKilledBeforeItsLogIsRaisedStartsWithoutRoom() {
        Machine depot = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        save(depot, 200);
        fleet.runFor(BEYOND_RETENTION);
        ClockMap logged = train.process().log().extent().newest();
        train.slowDown(Lane.COMMIT, 2_000, 3_000);
        exit.run();
        fleet.runUntil(() -> !train.process().store().applied().equals(logged));
        assertEquals(logged, train.process().log().extent().newest());

        train.kill();
        fleet.network().isolate(train);
        train.disk().lackRoomFor(_ -> true);
        train.repair();
        fleet.runFor(ofSeconds(5));
        assertTrue(train.isUp() && train.shown().containsAll(fleet.clients().saved()));

        train.disk().lackRoomFor(_ -> false);
        save(train, 1);
        fleet.network().heal();
        finish();
    }
}
