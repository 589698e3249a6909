package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.base.disk.Disk;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;
import tideline.testkit.MemoryDisk;

class LastCommitTest extends Script {
    @RepeatedTest(SEEDS)
    void aTrainThatHasLostItInAllThreePlacesDoesNotDenyIt() {
        addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, Op.PUT, Merge.KEEP, "D1", Field.of("status", "\"safe\""));
        fleet.converge();
        Runnable leaveTunnel = fleet.network().isolate(train);
        fleet.runFor(ofSeconds(5));
        MemoryDisk before = train.disk().copy();
        save(train, Op.PUT, Merge.KEEP, "D1", Field.of("status", "\"unsafe\""));

        train.damageLog(disk -> disk.list().stream()
                .filter(name -> name.matches("[0-9]+\\.log|outbox/[0-9]+\\.[ab]"))
                .forEach(name -> putBack(name, before, disk)));
        train.start();
        assertEquals(ReplicaState.RESTORING, train.state());

        leaveTunnel.run();
        fleet.runFor(ofSeconds(20));
        assertEquals(ReplicaState.RESTORING, train.state());
    }

    @RepeatedTest(SEEDS)
    void aPeersUnsettledWriteThatOnlyTheLogHadGetsItsParcel() {
        List<Machine> depots = addDepots(2);
        Machine depot = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(depots.getLast());
        fleet.runFor(ofSeconds(15));
        MemoryDisk before = depot.disk().copy();
        save(train, Op.PUT, Merge.KEEP, "D1", Field.of("status", "\"unsafe\""));
        runUntilCaughtUp(depot);
        fleet.network().isolate(train);

        depot.damageLog(disk -> {
            disk.list().stream().filter(name -> name.startsWith("outbox/")).forEach(disk::delete);
            before.list().stream()
                    .filter(name -> name.startsWith("outbox/"))
                    .forEach(name -> putBack(name, before, disk));
            disk.syncFolder();
        });
        depot.start();
        fleet.runFor(ofSeconds(20));

        assertEquals(1, depot.status().outbox().unsettledWrites());
    }

    private static void putBack(String name, MemoryDisk before, MemoryDisk disk) {
        try (Disk.File file = disk.open(name)) {
            file.truncate(0);
            file.write(0, before.readIfAble(name));
            file.sync();
        }
    }
}
