package tideline.simulator.scripted.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaState;

/** A fleet's only depot loses a write that had replaced some values. Its outbox still has the removals that came next. */
class ImpliedRemovalsTest extends Script {
    private static final Field OLD = Field.of("limit", "20");
    private static final Field KEPT = Field.of("line", "7");

    @RepeatedTest(SEEDS)
    void anIntactDeleteAlsoRemovesWhatADestroyedWriteHadReplacedAndNothingThatItHadNotSeen() {
        for (boolean isDepotsOwn : List.of(true, false)) {
            startAfresh();
            fleet.limitLogs(new LogLimits(Long.MAX_VALUE / 4, 1 << 30, 20_000));
            Machine depot = fleet.addDepot("depot-1");
            Machine train = fleet.addTrain("train-1", "depot-1");
            Machine replacer = isDepotsOwn ? depot : fleet.addTrain("scrapped", "depot-1");
            fleet.converge();
            List<String> records = List.of("deleted", "trimmed", "contended");
            records.forEach(id -> save(train, Op.PUT, Merge.KEEP, id, OLD));
            fleet.converge();
            Runnable leaveTunnel = fleet.network().isolate(train);
            save(train, Op.PATCH, Merge.KEEP, "contended", KEPT);
            long from = depot.process().log().extent().sizeBytes();
            records.forEach(id -> save(replacer, Op.PUT, Merge.KEEP, id, Field.of("limit", "40")));
            runUntilLevel(depot, replacer);
            int destroyedBytes = (int) (depot.process().log().extent().sizeBytes() - from);
            if (!isDepotsOwn) {
                replacer.kill();
            }
            depot.process().store().flush();
            fleet.runUntil(() -> depot.status().outbox().outboxBytes() == 0);
            depot.slowDown(Lane.UPKEEP, 1_000_000, 1_000_001);
            save(depot, Op.DELETE, Merge.KEEP, "deleted");
            save(depot, Op.DELETE, Merge.KEEP, "contended");
            save(depot, Op.PUT, Merge.KEEP, "trimmed", KEPT);
            depot.damageLog(log -> log.open(log.list().getFirst()).write(from, new byte[destroyedBytes]));
            depot.loseStore();
            depot.slowDown(Lane.UPKEEP, 0);
            depot.start();
            leaveTunnel.run();
            runUntilLevel(depot, train);

            depot.acceptLoss();
            fleet.runUntil(() -> depot.state() == ReplicaState.CURRENT);

            assertNull(read(depot, "deleted"));
            runUntilLevel(train, depot);
            assertEquals(List.of(KEPT), read(train, "trimmed").body());
            assertEquals(List.of(KEPT), read(train, "contended").body());
        }
    }

    private void runUntilLevel(Machine machine, Machine source) {
        fleet.runUntil(() -> machine.isUp() && machine.shown().containsAll(source.shown()));
    }
}
