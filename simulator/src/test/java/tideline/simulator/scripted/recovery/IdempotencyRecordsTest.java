package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.simulator.scripted.Script;
import tideline.simulator.store.MemoryDraft;
import tideline.simulator.world.Machine;
import tideline.sync.commit.IdempotencyRecordFile;
import tideline.sync.model.WriteOutcome;

/** A request with a key is saved if and only if an idempotency record names writes that are held. */
class IdempotencyRecordsTest extends Script {
    private final List<WriteOutcome> outcomes = new ArrayList<>();
    private Machine depot;

    @RepeatedTest(SEEDS)
    void whereverThePowerIsCut() {
        cutPowerAtEachOperation("keyed");
    }

    @RepeatedTest(SEEDS)
    void alsoIfTheWriteIsDrafted() {
        cutPowerAtEachOperation(MemoryDraft.HEAVY_ID);
    }

    @RepeatedTest(SEEDS)
    void alsoIfTheLogHadNoRoomAndAnotherWriteTookTheTick() {
        begin();
        depot.leaveRoomFor(40);
        send("keyed");
        fleet.runUntil(() -> !outcomes.isEmpty());
        assertEquals(List.of(new WriteOutcome.DiskFull()), outcomes);
        assertTrue(depot.disk().sizeOf("receipts") > 0);

        depot.freeDisk();
        save(depot, 1);
        requireIdempotencyRecordsToBeTrueAfterAPowerCut();
    }

    @RepeatedTest(1)
    void damageToOneIdempotencyRecordCostsNone() {
        begin();
        for (String key : List.of("first", "second")) {
            outcomes.clear();
            send(key);
            fleet.runUntil(() -> !outcomes.isEmpty());
        }
        depot.disk().flipBit("receipts", 2);

        List<String> keys = new ArrayList<>();
        IdempotencyRecordFile.read(depot.disk(), idempotencyRecord -> keys.add(idempotencyRecord.key()));
        assertEquals(List.of("first", "second"), keys.stream().sorted().toList());
    }

    private void cutPowerAtEachOperation(String id) {
        int operations = 0;
        for (boolean survived = false; !survived; operations++) {
            begin();
            depot.cutPowerAfter(operations);
            send(id);
            fleet.runUntil(() -> !depot.isUp() || !outcomes.isEmpty());
            survived = depot.isUp();
            requireIdempotencyRecordsToBeTrueAfterAPowerCut();
        }
        assertTrue(operations > 4, operations + " operations");
    }

    private void begin() {
        startAfresh();
        outcomes.clear();
        depot = fleet.addDepot("depot-1");
        fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(depot, 1);
    }

    private void send(String key) {
        var edit = new Edit(Op.PUT, Merge.KEEP, new Key("resent", key), List.of(), List.of());
        depot.loop().run(() -> depot.replica().write(List.of(edit), key, outcomes::add));
    }

    private void requireIdempotencyRecordsToBeTrueAfterAPowerCut() {
        if (depot.isUp()) {
            depot.cutPower();
        }
        finish();
        fleet.runFor(ofSeconds(1));
        List<Write> held =
                depot.held().numbers().mapToObj(fleet.ledger()::write).toList();
        List<Tag> named = new ArrayList<>();
        IdempotencyRecordFile.read(depot.disk(), idempotencyRecord -> named.addAll(idempotencyRecord.tags()));
        assertEquals(
                held.stream()
                        .filter(write -> write.key().collection().equals("resent"))
                        .toList(),
                held.stream().filter(write -> named.contains(write.tag())).toList());
    }
}
