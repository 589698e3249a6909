package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.WriteOutcome;

/** A retry reaches a new disk before its key is back. It must leave no lasting trace. */
class EarlyRetryTest extends Script {
    private Machine depot;
    private Machine train;

    @RepeatedTest(SEEDS)
    void aDeletedRecordStaysDeleted() {
        saveFirst(Merge.KEEP);
        save(depot, Op.DELETE, Merge.KEEP, "crack");
        Runnable exit = wipeInATunnel();
        sendKeyed(Merge.KEEP);
        exit.run();
        settle();
        requireShown();
    }

    @RepeatedTest(SEEDS)
    void aLaterReadingIsKept() {
        saveFirst(Merge.LATEST);
        save(depot, Op.PATCH, Merge.LATEST, "crack", Field.of("limit", "20"));
        Runnable exit = wipeInATunnel();
        sendKeyed(Merge.LATEST);
        exit.run();
        settle();
        requireShown(Field.of("limit", "20"));
    }

    @RepeatedTest(SEEDS)
    void soIsALaterWriteOnTheNewDisk() {
        saveFirst(Merge.KEEP);
        Runnable exit = wipeInATunnel();
        save(train, Op.PATCH, Merge.KEEP, "crack", Field.of("limit", "20"));
        sendKeyed(Merge.KEEP);
        exit.run();
        settle();
        requireShown(Field.of("limit", "20"));
    }

    @RepeatedTest(SEEDS)
    void andOneThatCameBackBeforeTheKey() {
        saveFirst(Merge.KEEP);
        save(depot, Op.PATCH, Merge.KEEP, "crack", Field.of("limit", "20"));
        settle();
        depot.kill();
        train.restore(DiskImage.blank());
        train.start();
        fleet.runUntil(() -> read(train, "crack") != null);
        sendKeyed(Merge.KEEP);
        settle();
        requireShown(Field.of("limit", "20"));
    }

    private void saveFirst(Merge merge) {
        depot = addDepots(2).getFirst();
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        fleet.runUntil(() -> "depot-1".equals(train.status().source()));
        sendKeyed(merge);
        settle();
        requireShown(Field.of("limit", "80"));
    }

    private Runnable wipeInATunnel() {
        settle();
        Runnable exit = fleet.network().isolate(train);
        train.restore(DiskImage.blank());
        train.start();
        return exit;
    }

    /** The server passes a request on like this if it finds no idempotency record, and the retry window is closed. */
    private void sendKeyed(Merge merge) {
        assertEquals(List.of(), train.replica().returnedIdempotencyRecords().startingWith("k"));
        if (train.replica().retryWindow().isPresent()) {
            return;
        }
        var edit = new Edit(Op.PATCH, merge, new Key("notes", "crack"), List.of(Field.of("limit", "80")), List.of());
        List<WriteOutcome> outcomes = new ArrayList<>();
        train.loop().run(() -> train.replica().write(List.of(edit), "k", outcomes::add));
        fleet.runUntil(() -> !outcomes.isEmpty());
    }

    private void requireShown(Field... fields) {
        assertEquals(
                List.of(fields),
                Optional.ofNullable(read(depot, "crack")).map(Merged::body).orElse(List.of()),
                "the shown value");
    }

    private void settle() {
        finish();
        fleet.runFor(ofSeconds(10));
    }
}
