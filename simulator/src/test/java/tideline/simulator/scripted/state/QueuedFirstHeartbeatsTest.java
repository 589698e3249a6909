package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static tideline.sync.model.ReplicaState.CATCHING_UP;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.wire.Message;

/** No echo can date a heartbeat that left before its sender had heard any, however long it has queued since. */
class QueuedFirstHeartbeatsTest extends StateScript {
    @RepeatedTest(SEEDS)
    void theyDoNotPassForFresh() {
        List<Machine> depots = addDepots(3);
        Machine reader = depots.getFirst();
        Machine holder = depots.getLast();
        fleet.converge();
        fleet.network().separate(holder, depots.get(1));
        Runnable meet = fleet.network().separate(holder, reader);
        fleet.runFor(ofSeconds(15));
        meet.run();
        runUntilReceived(reader, 1, Message.CommonHeads.class::isInstance);
        fleet.network().setRoute(holder, reader, new NetworkRoute(7_000, 10_000, 1 << 20));
        save(holder, 1);
        fleet.runFor(ofSeconds(9));

        assertFalse(reader.shown().containsAll(holder.held()));
        stay(CATCHING_UP, ofSeconds(2), reader);
        finish();
    }
}
