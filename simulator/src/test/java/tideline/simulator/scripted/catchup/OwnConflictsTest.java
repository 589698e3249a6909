package tideline.simulator.scripted.catchup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.scripted.Script;
import tideline.simulator.store.MemoryDraft;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.WriteOutcome;

/** A write spares a conflicting value that it does not name, even if its own replica made that value. */
class OwnConflictsTest extends Script {
    private Machine depot;
    private Machine train;

    /** A fleet with members of an older release cannot use sparing writes. */
    private void link(int version) {
        fleet.speak(version);
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(5));
    }

    @RepeatedTest(SEEDS)
    void underTheSameClockWhetherOrNotItIsDrafted() {
        link(ProtocolVersions.NEWEST);
        spareALightAndADraftedValue();
        assertEquals(2, train.process().lineage().size());
    }

    @RepeatedTest(SEEDS)
    void byANewClockUntilTheLastMemberIsUpgraded() {
        link(ProtocolVersions.OLDEST);
        train.restartSpeaking(ProtocolVersions.NEWEST);
        fleet.converge();
        spareALightAndADraftedValue();
        assertEquals(2 + 2, train.process().lineage().size());

        depot.restartSpeaking(ProtocolVersions.NEWEST);
        fleet.runFor(ofSeconds(30));
        loseAConflictIn("later");
        rate("later", Precondition.NONE);

        Merged record = read(train, "later");
        assertEquals(record.tag().clock(), record.conflicts().getFirst().tag().clock());
    }

    @RepeatedTest(SEEDS)
    void byANewClockAgainIfAnOlderReleaseJoinsLater() {
        link(ProtocolVersions.NEWEST);
        fleet.speak(ProtocolVersions.OLDEST);
        fleet.addTrain("old", "depot-1");
        fleet.runFor(ofSeconds(30));

        spareALightAndADraftedValue();

        assertEquals(2 + 2, train.process().lineage().size());
        assertEquals(List.of("old"), depot.status().featureLevelAwaits());
    }

    @RepeatedTest(1)
    void amongManyClocksEveryValueThatLosesStaysAndNoClockIsOpened() {
        link(ProtocolVersions.NEWEST);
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
    void aNewClockWaitsForADraftAndDoesNotStartItAgain() {
        link(ProtocolVersions.OLDEST);
        loseAConflictIn("light");
        train.slowDown(Lane.DRAFT, 10_000, 10_001);
        List<WriteOutcome> outcomes = new ArrayList<>();
        for (String id : List.of(MemoryDraft.HEAVY_ID, "light")) {
            var edit =
                    new Edit(Op.PUT, Merge.KEEP, new Key("notes", id), List.of(Field.of("severity", "2")), List.of());
            train.loop().run(() -> train.replica().write(List.of(edit), outcomes::add));
            fleet.runFor(ofSeconds(6));
        }

        assertEquals(2, outcomes.size());
        assertEquals(List.of("5"), conflictsIn("light"));
    }

    @RepeatedTest(SEEDS)
    void afterARestart() {
        link(ProtocolVersions.NEWEST);
        loseAConflictIn("1");
        train.kill();
        fleet.converge();
        rate("1", Precondition.NONE);
        assertEquals(List.of("5"), conflictsIn("1"));
    }

    @RepeatedTest(SEEDS)
    void aWriteThatNamesTheValueRemovesItAndOpensNoClock() {
        link(ProtocolVersions.OLDEST);
        loseAConflictIn("1");
        Tag lost = read(train, "1").conflicts().getFirst().tag();
        rate("1", Precondition.NONE, lost);
        assertEquals(List.of(), conflictsIn("1"));
        assertEquals(lost.clock(), read(depot, "1").tag().clock());
    }

    @RepeatedTest(1)
    void beforeTheUpgradePlainWritesOpenOnlyAFewClocksAndAConditionalWriteStillSparesTheValue() {
        link(ProtocolVersions.OLDEST);
        Lineage lineage = addManyClocks();
        for (int i = 0; i < 12; i++) {
            loseAConflictIn("plain-" + i);
            rate("plain-" + i, Precondition.NONE);
        }
        assertEquals(1_000 + 2 + 8, lineage.size());

        loseAConflictIn("conditional");
        rate("conditional", new Precondition.Present());
        assertEquals(List.of("5"), conflictsIn("conditional"));
    }

    @RepeatedTest(1)
    @ExpectedToFail(bug = "N2", saying = "the ninth conflict")
    void beforeTheUpgradeAPlainWriteSparesTheValueEvenBeyondTheDailyAllowance() {
        link(ProtocolVersions.OLDEST);
        addManyClocks();
        for (int i = 1; i <= 9; i++) {
            loseAConflictIn("plain-" + i);
            rate("plain-" + i, Precondition.NONE);
        }
        assertEquals(List.of("5"), conflictsIn("plain-8"));
        assertEquals(List.of("5"), conflictsIn("plain-9"), "the ninth conflict");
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
