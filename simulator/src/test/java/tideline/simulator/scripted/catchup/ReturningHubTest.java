package tideline.simulator.scripted.catchup;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.wire.Message;

/** A depot that lists no peers still gives the others their chance to offer a delta. */
class ReturningHubTest extends Script {
    @RepeatedTest(SEEDS)
    void itTakesTheDeltaOfADepotThatDialsAMomentAfterOneWithAShortLog() {
        Machine hub = fleet.addDepot("depot-1");
        Machine shortLog = fleet.addDepot("depot-2", "depot-1");
        fleet.limitLogs(new LogLimits(100 * RETENTION.toMillis(), 1 << 30, 2_000));
        Machine wholeLog = fleet.addDepot("depot-3", "depot-1", "depot-2");
        fleet.converge();
        fleet.runFor(ofSeconds(3));
        Runnable firstDials = fleet.network().separate(hub, shortLog);
        Runnable secondDials = fleet.network().separate(hub, wholeLog);
        keepWriting(wholeLog);
        fleet.runFor(BEYOND_RETENTION.multipliedBy(2));

        firstDials.run();
        runUntilReceived(hub, 1, Message.VerdictReply.class::isInstance);
        secondDials.run();

        finish();
        assertEquals(0, snapshotsInstalled());
    }
}
