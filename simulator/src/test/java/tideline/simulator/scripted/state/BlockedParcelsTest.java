package tideline.simulator.scripted.state;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;

/** Roll calls in a fleet whose depots have parked a write behind one that is lost. */
class BlockedParcelsTest extends StateScript {
    private List<Machine> depots;
    private Machine writer;
    private Machine other;

    @RepeatedTest(SEEDS)
    void anotherTrainsNewDiskDoesNotWaitForThem() {
        parkAWriteBehindALostOne();
        wipe(other);

        become(CURRENT, other);
        assertNull(read(other, "effect"));
    }

    @RepeatedTest(SEEDS)
    void evenIfMoreKeepComing() {
        parkAWriteBehindALostOne();
        fleet.runFor(ofSeconds(10));
        writeEvery(ofMillis(50));
        keepWriting(writer);
        depots.forEach(depot -> depot.slowDown(Lane.COMMIT, 100, 200));

        for (int disk = 0; disk < 4; disk++) {
            wipe(other);
            become(CURRENT, other);
        }
    }

    @RepeatedTest(SEEDS)
    void norDoesADepotsWhileTheirWriterIsCallingToo() {
        parkAWriteBehindALostOne();
        wipe(writer);
        wipe(depots.getLast());

        fleet.runUntil(() -> depots.getLast().state() != RESTORING);
    }

    @RepeatedTest(SEEDS)
    void theirWritersNewDiskWaitsUntilTheLossIsAccepted() {
        parkAWriteBehindALostOne();
        wipe(writer);
        stay(RESTORING, ofSeconds(40), writer);

        depots.getFirst().acceptLoss(true);
        become(CURRENT, writer);
        assertNotNull(read(writer, "effect"));
    }

    private void parkAWriteBehindALostOne() {
        depots = addDepots(2);
        writer = fleet.addTrain("train-1", "depot-1");
        other = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().isolate(writer);
        save(writer, Op.PUT, Merge.KEEP, "cause", Field.of("status", "1"));
        writer.loseStore();
        writer.loseOutbox();
        writer.salvage()
                .forEach(log -> log.list().stream()
                        .filter(name -> name.matches("[0-9].*"))
                        .forEach(log::delete));
        writer.start();
        save(writer, Op.PUT, Merge.KEEP, "effect", Field.of("status", "1"));
        exit.run();
        fleet.runUntil(() -> depots.getFirst().status().outbox().parkedWrites() == 1);
        fleet.runFor(ofSeconds(3));
    }
}
