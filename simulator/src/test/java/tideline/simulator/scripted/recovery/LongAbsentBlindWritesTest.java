package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Salvaged;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** A train writes blind, and returns only after its depot has reclaimed the tombstones of writes that the train never saw. */
class LongAbsentBlindWritesTest extends Script {
    private static final Field OLD = Field.of("limit", "20");
    private static final Field HIDING = Field.of("limit", "40");
    private static final Field NEW = Field.of("limit", "80");

    private Machine depot;
    private Machine train;
    private Machine other;

    @BeforeEach
    void link() {
        fleet.reclaimAfter(10_000);
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        other = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
    }

    @RepeatedTest(SEEDS)
    void theValueIsReplacedIfNobodyElseTouchedItsRecord() {
        save(other, Op.PUT, Merge.KEEP, "r", HIDING);
        fleet.converge();
        save(depot, Op.PUT, Merge.KEEP, "r", OLD, Field.of("crew", "1"));
        Runnable leaveTunnel = loseStoreInTunnel();
        save(train, Op.PATCH, Merge.KEEP, "r", Field.tombstone("crew"));
        save(train, Op.PATCH, Merge.KEEP, "r", NEW);

        reclaimAllSoFar();
        depot.kill();
        depot.start();
        reclaimAllSoFar();

        assertEquals(List.of(), conflictsAfter(leaveTunnel));
    }

    @RepeatedTest(SEEDS)
    void aValueThatTheTrainHeldAsAConflictStaysThoughWhatHidItIsGoneWithoutTrace() {
        Runnable returnOther = fleet.network().isolate(other);
        save(other, Op.PUT, Merge.KEEP, "r", OLD);
        fleet.runFor(ofSeconds(5));
        save(depot, Op.PUT, Merge.KEEP, "r", HIDING);
        var hiding = new Replaced(read(depot, "r").tag(), List.of(), true);
        returnOther.run();
        Runnable leaveTunnel = loseStoreInTunnel();
        save(train, Op.PATCH, Merge.KEEP, "r", NEW);

        // The delete of a replica that had seen only the higher value.
        fleet.clients()
                .write(
                        other,
                        List.of(new Edit(
                                Op.DELETE,
                                Merge.KEEP,
                                new Key("notes", "r"),
                                List.of(),
                                Salvaged.removing(List.of(hiding)))));
        fleet.runUntil(() -> read(depot, "r").body().equals(List.of(OLD)));
        reclaimAllSoFar();
        reclaimAllSoFar();

        assertEquals(List.of(OLD), conflictsAfter(leaveTunnel));
    }

    private Runnable loseStoreInTunnel() {
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        finish();
        Runnable leaveTunnel = fleet.network().isolate(train);
        train.loseStore();
        train.start();
        return leaveTunnel;
    }

    private void reclaimAllSoFar() {
        save(depot, Op.PUT, Merge.KEEP, "elsewhere", NEW);
        ClockMap applied = depot.process().store().applied();
        fleet.runUntil(() -> new CausalContext(
                        depot.process().lineage(), depot.process().store().reclaimed())
                .covers(applied));
    }

    private List<Field> conflictsAfter(Runnable leaveTunnel) {
        leaveTunnel.run();
        finish();
        assertEquals(List.of(NEW), read(train, "r").body());
        return read(train, "r").conflicts().stream().map(Merged.Conflict::field).toList();
    }
}
