package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;

class LoggedTargetTest extends StateScript {
    @RepeatedTest(SEEDS)
    void aTargetWhoseWritesAreLoggedDoesNotLapseBeforeTheyAreReadable() {
        List<Machine> depots = addDepots(2);
        Machine holder = depots.getFirst();
        Machine slow = depots.getLast();
        fleet.converge();
        slow.slowDown(Lane.APPLY, 20_000, 20_001);
        save(holder, 20);
        fleet.runFor(ofSeconds(8));
        fleet.runUntil(() -> slow.held().containsAll(holder.held()));
        holder.kill();
        fleet.runFor(ofSeconds(1));

        fleet.retire("depot-1", slow);

        stay(CATCHING_UP, ofSeconds(5), slow);
        become(CURRENT, slow);
    }
}
