package tideline.simulator.scripted.topology;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.wire.Message.CompareWrites;

class RestartedDepotTest extends Script {
    @RepeatedTest(SEEDS)
    void itAsksOnlyAFewOfItsPeersAboutTheWritesThatItHadNotSavedAsConfirmed() {
        List<Machine> depots = addDepots(7);
        Machine restarted = depots.getFirst();
        fleet.converge();
        // Its peers take the writes, and it does not hear them say so.
        List<Runnable> repairs = depots.stream()
                .skip(1)
                .map(peer -> fleet.network().block(peer, restarted))
                .toList();
        save(restarted, 5);
        depots.forEach(this::runUntilCaughtUp);
        restarted.kill();
        repairs.forEach(Runnable::run);
        Set<Machine> asked = new HashSet<>();
        fleet.network().eavesdrop((from, to, message) -> {
            if (from == restarted && message instanceof CompareWrites) {
                asked.add(to);
            }
        });

        restarted.start();
        fleet.runFor(ofSeconds(10));

        assertTrue(!asked.isEmpty() && asked.size() <= 2, asked::toString);
        finish();
    }
}
