package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.range.RangeSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;

class SnapshotAfterReissueTest extends Script {
    /** The source's disk is too slow to log the copies, so it goes on offering their parked originals. */
    @RepeatedTest(SEEDS)
    void aSnapshotIsNotPutOffForParcelsThatTheReceiverHasReissued() {
        List<Machine> depots = addDepots(3);
        Machine source = depots.getFirst();
        Machine receiver = depots.getLast();
        Machine train = fleet.addScopedTrain("train-1", RangeSet.parse(List.of("defects")), "depot-1");
        fleet.runFor(ofSeconds(10));
        List<DiskImage> old = depots.stream().map(Machine::backUp).toList();
        save(train, 1);
        runUntilOutboxIsEmpty(train);
        depots.forEach(each -> each.restore(old.get(depots.indexOf(each))));
        depots.forEach(Machine::start);
        save(train, 1);
        fleet.runUntil(() -> receiver.status().outbox().parkedWrites() == 1);
        fleet.scrap(train);

        Runnable rejoin = fleet.network().isolate(receiver);
        keepWriting(source);
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        receiver.acceptLoss();
        fleet.runFor(ofSeconds(5));
        depots.get(1).kill();
        source.slowDown(Lane.COMMIT, 60_000, 60_001);
        rejoin.run();
        fleet.runFor(ofSeconds(30));
        assertTrue(receiver.shown().containsAll(source.shown()), fleet::toString);
    }
}
