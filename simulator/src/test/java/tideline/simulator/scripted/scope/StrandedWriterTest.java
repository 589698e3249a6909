package tideline.simulator.scripted.scope;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.Wait;

/** Every depot has lost a scoped train's own write, whose parcel the train had dropped. */
class StrandedWriterTest extends Script {
    private static final Field LIMIT = Field.of("limit", "40");

    @RepeatedTest(SEEDS)
    void theTrainSaysWhenItsFolderCanBeEmptiedAndItsLaterWriteThenSurvives() {
        List<Machine> depots = addDepots(2);
        Machine depot = depots.getFirst();
        Machine train = fleet.addScopedTrain("train-1", RangeSet.parse(List.of("notes")), "depot-1");
        fleet.converge();
        save(train, Op.PUT, Merge.KEEP, "lost", LIMIT);
        runUntilOutboxIsEmpty(train);
        depots.forEach(each -> each.restore(DiskImage.blank()));
        depots.forEach(Machine::start);
        fleet.runFor(ofSeconds(20));
        depots.forEach(Machine::acceptLoss);
        fleet.runUntil(() -> train.status().waitingFor().contains(Wait.forStrandedCover()));

        Runnable unblock = fleet.network().block(train, depot);
        save(train, Op.PUT, Merge.KEEP, "later", LIMIT);
        fleet.runFor(ofSeconds(2));
        assertTrue(train.status().waitingFor().contains(Wait.forStrandedUploads()));
        unblock.run();
        fleet.runUntil(() -> train.status().waitingFor().equals(List.of(Wait.forStrandedCover())));
        assertTrue(train.status().unsentWrites() > 0);

        train.restore(DiskImage.blank());
        train.start();
        fleet.runFor(ofSeconds(5));
        depot.acceptLoss();
        fleet.converge();
        assertEquals(List.of(LIMIT), read(train, "later").body());
    }

    @RepeatedTest(SEEDS)
    void aTrainSaysThatItIsStrandedIfItHasFreedAWriteThatItsDepotHadParked() {
        List<Machine> depots = addDepots(2);
        Machine depot = depots.getFirst();
        Machine train = fleet.addScopedTrain("train-1", RangeSet.parse(List.of("notes")), "depot-1");
        fleet.runFor(ofSeconds(10));
        List<DiskImage> old = depots.stream().map(Machine::backUp).toList();
        save(train, Op.PUT, Merge.KEEP, "lost", LIMIT);
        runUntilOutboxIsEmpty(train);
        depots.forEach(each -> each.restore(old.get(depots.indexOf(each))));
        train.damageLog(disk ->
                disk.list().stream().filter(name -> name.matches("[0-9].*")).forEach(disk::delete));
        train.loseStore();
        fleet.endFaults();
        save(train, Op.PUT, Merge.KEEP, "later", LIMIT);
        fleet.runUntil(() -> depot.status().outbox().parkedWrites() > 0);

        train.acceptLoss();
        fleet.runFor(ofSeconds(30));
        assertTrue(train.status().waitingFor().contains(Wait.forStrandedCover()), fleet::toString);
        depot.acceptLoss();
        fleet.converge();
        assertEquals(List.of(LIMIT), read(depot, "later").body());
    }

    @RepeatedTest(SEEDS)
    void aTrainIsNotStrandedWhileACurrentDepotWaitsToTakeAFullTrainsSnapshot() {
        fleet.issueCertificates();
        List<Machine> depots = addDepots(2);
        Machine full = fleet.addTrain("train-2", "depot-1");
        Machine train = fleet.addScopedTrain("train-1", RangeSet.parse(List.of("notes")), "depot-1");
        fleet.runFor(ofSeconds(10));
        List<DiskImage> old = depots.stream().map(Machine::backUp).toList();
        keepWriting(full);
        fleet.runFor(BEYOND_RETENTION);
        finish();

        depots.forEach(each -> each.restore(old.get(depots.indexOf(each))));
        depots.forEach(Machine::start);
        fleet.runUntil(() -> {
            assertFalse(train.replica().waitingFor().contains(Wait.forStrandedCover()));
            return depots.getFirst().shown().containsAll(train.shown());
        });
        finish();
    }
}
