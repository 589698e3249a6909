package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaState;

/** As {@link LossBeyondTheLinksTest}, but the train's first message takes its link a minute. */
class LossBehindALongFrameTest extends Script {
    @RepeatedTest(SEEDS)
    void theCommandWaitsWhileTheBytesFlow() {
        List<Machine> depots = addDepots(2);
        Machine depot = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-2");
        fleet.converge();
        var noise = new byte[300_000];
        new Random(0).nextBytes(noise);
        save(
                depot,
                Op.PUT,
                Merge.KEEP,
                "photo",
                Field.of("jpeg", '"' + Base64.getEncoder().encodeToString(noise) + '"'));
        fleet.runUntil(() -> read(train, "photo") != null);
        // Switched off, so that its log keeps the write, and it sends a delta.
        train.kill();
        fleet.runFor(ofSeconds(20));
        for (Machine each : depots) {
            runUntilOutboxIsEmpty(each);
        }
        for (Machine each : depots) {
            each.damageLog(log ->
                    log.list().stream().filter(name -> name.endsWith(".log")).forEach(log::delete));
            each.loseStore();
        }
        depots.forEach(Machine::start);
        fleet.runFor(ofSeconds(20));
        fleet.network().setRoute(depots.getLast(), train, NetworkRoute.slow(5));
        train.start();
        fleet.runFor(ofSeconds(3));

        assertEquals(ReplicaState.RESTORING, depot.state());
        depot.acceptLoss();

        fleet.runUntil(() -> depot.state() != ReplicaState.RESTORING);
        assertNotNull(read(depot, "photo"), "it denies a write that is on its way");
    }
}
