package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ProtocolVersions;

/** Version 6 passes on no targets, so a distant depot knows of a backlog only from the lags of those in between. */
class RelayedLagTest extends StateScript {
    @ExpectedToFail(bug = "N480", saying = "is current without")
    @RepeatedTest(SEEDS)
    void theLastOfFourDepotsWaitsWhileABacklogCrossesTheMiddleLink() {
        fleet.speak(ProtocolVersions.OLDEST);
        List<Machine> depots = addChain(4);
        Machine holder = depots.getFirst();
        Machine second = depots.get(1);
        Machine last = depots.getLast();
        fleet.converge();
        Runnable meet = fleet.network().separate(holder, second);
        fleet.runFor(ofSeconds(12));
        saveBacklog(holder);
        second.leaveRoomFor(0);
        meet.run();
        become(CATCHING_UP, last);
        stay(CATCHING_UP, ofSeconds(25), last);
        fleet.network().setRoute(second, depots.get(2), NetworkRoute.slow(1));

        second.freeDisk();

        become(CURRENT, last);
        assertTrue(last.shown().containsAll(fleet.clients().saved()), "depot-4 is current without the backlog");
    }
}
