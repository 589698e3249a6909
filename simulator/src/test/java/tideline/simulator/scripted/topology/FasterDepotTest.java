package tideline.simulator.scripted.topology;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.CatchUpMode;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.SpeedMessage.PaddingWanted;

/** A train with a long backlog on a slow route times its route to its next depot. */
class FasterDepotTest extends Script {
    private Machine train;
    private int trials;

    @RepeatedTest(SEEDS)
    void aTrainFinishesItsBacklogAtADepotThatIsMuchFaster() {
        returnWith(4_000, NetworkRoute.slow(20));

        fleet.runFor(ofSeconds(8));

        assertEquals("depot-2", train.status().source());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainTriesADepotThatIsLittleFasterEverMoreRarelyAndStays() {
        returnWith(8_000, NetworkRoute.slow(2));

        fleet.runFor(ofSeconds(70));

        assertTrue(train.held().size() < 8_000);
        assertEquals(3, trials);
        assertFalse(wasReported(ReplicaEvent.SentOn.class));
    }

    @RepeatedTest(SEEDS)
    void aShortBacklogIsNotHeldUpByATrial() {
        returnWith(300, NetworkRoute.slow(20));

        fleet.runUntil(() -> train.held().size() == 300);

        assertEquals(0, trials);
        assertEquals("depot-1", train.status().source());
    }

    private void returnWith(int missedWrites, NetworkRoute toSecondDepot) {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        fleet.catchUp(CatchUpMode.EXACT);
        List<Machine> depots = addDepots(2);
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        fleet.runFor(ofSeconds(11));
        for (int saved = 0; saved < missedWrites; saved += 100) {
            save(depots.getFirst(), 100);
        }
        fleet.runFor(ofSeconds(5));
        fleet.network().setRoute(depots.getFirst(), train, NetworkRoute.slow(1));
        fleet.network().setRoute(depots.getLast(), train, toSecondDepot);
        fleet.network().eavesdrop((_, _, message) -> trials += message instanceof PaddingWanted ? 1 : 0);
        exit.run();
    }
}
