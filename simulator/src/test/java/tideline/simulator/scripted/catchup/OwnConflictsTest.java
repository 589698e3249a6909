package tideline.simulator.scripted.catchup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.simulator.scripted.Script;
import tideline.simulator.store.MemoryDraft;
import tideline.simulator.world.Machine;

/** A write spares a conflicting value that it does not name, even if its own replica made that value. */
class OwnConflictsTest extends Script {
    private Machine depot;
    private Machine train;

    @BeforeEach
    void link() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(5));
    }

    @RepeatedTest(SEEDS)
    void underTheSameClockWhetherOrNotItIsDrafted() {
        spareALightAndADraftedValue();
        assertEquals(2, train.process().lineage().size());
    }

    @RepeatedTest(1)
    void amongManyClocksEveryValueThatLosesStaysAndNoClockIsOpened() {
        Lineage lineage = addManyClocks();

        for (int i = 1; i <= 12; i++) {
            loseAConflictIn("1", i);
            rate("1", i % 6 == 0 ? new Precondition.Present() : Precondition.NONE);
        }

        assertEquals(Collections.nCopies(12, "5"), conflictsIn("1"));
        assertEquals(1_000 + 2, lineage.size());
    }

    private void spareALightAndADraftedValue() {
        for (String id : List.of("light", MemoryDraft.HEAVY_ID)) {
            loseAConflictIn(id);
            rate(id, Precondition.NONE);
            assertEquals(List.of("5"), conflictsIn(id));
        }
    }

    @RepeatedTest(SEEDS)
    void afterARestart() {
        loseAConflictIn("1");
        train.kill();
        fleet.converge();
        rate("1", Precondition.NONE);
        assertEquals(List.of("5"), conflictsIn("1"));
    }

    @RepeatedTest(SEEDS)
    void aWriteThatNamesTheValueRemovesItAndOpensNoClock() {
        loseAConflictIn("1");
        Tag lost = read(train, "1").conflicts().getFirst().tag();
        rate("1", Precondition.NONE, lost);
        assertEquals(List.of(), conflictsIn("1"));
        assertEquals(lost.clock(), read(depot, "1").tag().clock());
    }

    private Lineage addManyClocks() {
        Lineage lineage = train.process().lineage();
        IntStream.range(0, 1_000)
                .forEach(n -> lineage.add(
                        new Clock(Clock.idFor("old-" + n, fleet.random().nextLong()), "old-" + n, List.of())));
        return lineage;
    }

    private void loseAConflictIn(String id) {
        loseAConflictIn(id, 1);
    }

    private void loseAConflictIn(String id, int conflicts) {
        Runnable exit = fleet.network().isolate(train);
        save(train, Op.PATCH, Merge.KEEP, id, Field.of("severity", "5"));
        fleet.runFor(ofSeconds(5));
        save(depot, Op.PATCH, Merge.KEEP, id, Field.of("severity", "1"));
        exit.run();
        assertEquals(Collections.nCopies(conflicts, "5"), conflictsIn(id));
    }

    private void rate(String id, Precondition condition, Tag... resolves) {
        var fields = List.of(Field.of("severity", "2"));
        fleet.clients()
                .write(
                        train,
                        List.of(new Edit(
                                Op.PUT, Merge.KEEP, new Key("notes", id), fields, List.of(resolves), condition)));
        fleet.runUntil(fleet.clients()::allAnswered);
        assertEquals(fields, read(train, id).body());
    }

    private List<String> conflictsIn(String id) {
        finish();
        return read(depot, id).conflicts().stream()
                .map(conflict -> new String(conflict.field().json(), UTF_8))
                .toList();
    }
}
