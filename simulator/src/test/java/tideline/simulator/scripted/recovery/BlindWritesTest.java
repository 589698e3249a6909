package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.record.UnreadRecordException;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.model.BlindConditionException;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.WriteOutcome;

/** A train loses its store in a tunnel, and its clients go on writing to the records that it had shown. */
class BlindWritesTest extends Script {
    private static final Field NEW = Field.of("limit", "80");

    private Machine depot;
    private Machine train;
    private Runnable leaveTunnel;

    @BeforeEach
    void loseStoreInTunnel() {
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        for (String id : List.of("deleted", "put", "patched")) {
            save(depot, Op.PUT, Merge.KEEP, id, Field.of("limit", "20"), Field.of("closed", "true"));
        }
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        finish();
        leaveTunnel = fleet.network().isolate(train);
        train.loseStore();
        train.start();
    }

    @RepeatedTest(SEEDS)
    void noOldValueIsBackOnceItHasStoppedRestoring() {
        writeBlind();
        leaveTunnelAndCheck();
    }

    @RepeatedTest(SEEDS)
    void noReplicaEverShowsABlindWriteBesideTheValuesThatItReplaces() {
        writeBlind();
        assertNull(read(train, "put"));
        leaveTunnel.run();

        fleet.runUntil(() -> {
            for (Machine machine : fleet.machines()) {
                if (read(machine, "put") instanceof Merged put && put.body().contains(NEW)) {
                    assertOnlyNewValue(put);
                    assertNull(read(machine, "deleted"));
                }
            }
            return train.state() == ReplicaState.CURRENT;
        });
        check();
    }

    @RepeatedTest(SEEDS)
    void aBystanderAlwaysShowsARecordThoughTheBlindPutsFillSeveralBlocks() {
        Machine bystander = fleet.addTrain("train-2", "depot-1");
        fleet.runUntil(() -> bystander.isUp() && bystander.state() == ReplicaState.CURRENT);
        fleet.network().setRoute(bystander, depot, NetworkRoute.slow(1_000));
        var random = new Random(0);
        List<Edit> puts = new ArrayList<>();
        for (String id : List.of("a", "b", "c", "d", "e", "f", "deleted", "put", "patched")) {
            var noise = new byte[600_000];
            random.nextBytes(noise);
            var photo = Field.of("photo", '"' + Base64.getEncoder().encodeToString(noise) + '"');
            puts.add(new Edit(Op.PUT, Merge.KEEP, new Key("notes", id), List.of(photo), List.of()));
        }
        fleet.clients().write(train, puts);
        fleet.runUntil(fleet.clients()::allAnswered);

        leaveTunnel.run();
        fleet.runUntil(() -> {
            List.of("deleted", "put", "patched").forEach(id -> assertNotNull(read(bystander, id), id));
            return read(bystander, "patched").body().size() == 1;
        });
    }

    @RepeatedTest(SEEDS)
    void aDepotTakesBlindWritesAndReplacesTheOldValuesThoughTheirWriterIsNeverRefilled() {
        writeBlind();
        train.leaveRoomFor(0);
        assertEquals(3, train.status().unsentWrites());

        leaveTunnel.run();
        fleet.runUntil(() ->
                read(depot, "patched").body().contains(NEW) && train.status().unsentWrites() == 0);

        assertOnlyNewValuesAt(depot);
        assertEquals(ReplicaState.RESTORING, train.state());
    }

    @RepeatedTest(SEEDS)
    void aBlindWriteFollowsASnapshotThatTheStoreShowsBeforeTheLogHasIt() {
        save(depot, Op.PUT, Merge.KEEP, "news", NEW);
        train.slowDown(Lane.COMMIT, 200, 201);
        leaveTunnel.run();
        fleet.runUntil(() -> wasReported(ReplicaEvent.InstallBegun.class));
        // The write must queue behind the install's first step on the commit lane, and ahead of its last.
        fleet.runFor(ofMillis(100));

        save(train, Op.DELETE, Merge.KEEP, "news");
        assertTrue(train.shown().size() > train.held().size());
        finish();

        assertNull(read(depot, "news"));
    }

    @RepeatedTest(SEEDS)
    void restoringEndsThoughClientsNeverStopWriting() {
        writeEvery(ofMillis(5));
        keepWriting(train);
        fleet.runFor(ofSeconds(3));

        leaveTunnel.run();
        fleet.runUntil(() -> train.state() != ReplicaState.RESTORING);

        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotOfThePreviousReleaseGetsThemOnceTheirWriterIsRefilled() {
        depot.restartSpeaking(ProtocolVersions.OLDEST);
        writeBlind();

        leaveTunnelAndCheck();
    }

    @RepeatedTest(SEEDS)
    void noOldValueIsBackAfterAPowerCutAtAnyPointOfTheRefill() {
        for (int operations = 0; operations < 96; operations += 4) {
            startAfresh();
            loseStoreInTunnel();
            writeBlind();
            train.cutPowerAfter(operations);
            leaveTunnelAndCheck();
        }
    }

    @RepeatedTest(SEEDS)
    void noOldValueIsBackAfterAPowerCutInALaterBlindCommit() {
        for (int operations = 0; operations < 8; operations++) {
            startAfresh();
            loseStoreInTunnel();
            writeBlind();
            train.cutPowerAfter(operations);
            fleet.clients().write(train, 20);
            fleet.runFor(ofSeconds(5));
            leaveTunnelAndCheck();
        }
    }

    @RepeatedTest(SEEDS)
    void noOldValueIsBackAfterASecondFault() {
        writeBlind();
        train.loseStore();
        train.start();
        leaveTunnelAndCheck();
    }

    @RepeatedTest(SEEDS)
    void noOldValueIsBackThoughTheDiskIsFullWhenTheValuesReturn() {
        writeBlind();
        leaveTunnel.run();
        fleet.runUntil(() -> read(train, "put") != null);
        train.leaveRoomFor(0);
        fleet.runFor(ofSeconds(10));
        assertTrue(read(train, "deleted") == null || train.state() == ReplicaState.RESTORING);
        train.freeDisk();
        check();
    }

    @RepeatedTest(SEEDS)
    void whatWasWrittenElsewhereMeanwhileStays() {
        var kept = Field.of("crew", "7");
        save(depot, Op.PATCH, Merge.KEEP, "deleted", kept);
        save(depot, Op.PATCH, Merge.KEEP, "put", Field.of("limit", "40"));
        writeBlind();
        leaveTunnel.run();
        finish();

        assertEquals(List.of(kept), read(depot, "deleted").body());
        assertEquals(
                List.of(Field.of("limit", "40")),
                read(depot, "put").conflicts().stream()
                        .map(Merged.Conflict::field)
                        .toList());
    }

    @RepeatedTest(SEEDS)
    void aRemovalKeepsNoRecordAliveThatIsDeletedElsewhereAtTheSameTime() {
        writeBlind();
        leaveTunnel.run();
        fleet.runUntil(() -> read(depot, "put").body().contains(NEW));
        Runnable leaveAgain = fleet.network().isolate(train);
        save(depot, Op.DELETE, Merge.KEEP, "put");
        fleet.runFor(ofSeconds(5));
        leaveAgain.run();
        finish();

        assertNull(read(depot, "put"));
    }

    @RepeatedTest(SEEDS)
    void aWriteThatAFullDiskRefusedRemovesNothing() {
        for (int roomBytes = 0; roomBytes < 2_000; roomBytes += 400) {
            startAfresh();
            loseStoreInTunnel();
            writeBlind();
            long saved = fleet.clients().saved().size();
            train.leaveRoomFor(roomBytes);
            save(train, Op.DELETE, Merge.KEEP, "patched");
            boolean wasRefused = fleet.clients().saved().size() == saved;
            train.freeDisk();
            save(train, Op.PUT, Merge.LATEST, "other", NEW);
            leaveTunnel.run();
            finish();

            assertEquals(wasRefused, read(depot, "patched") != null);
            if (wasRefused) {
                check();
            }
        }
    }

    @RepeatedTest(1)
    void aWriteThatNamesAllItReplacesIsRefused() {
        Edit edit = new Edit(Op.PUT, Merge.KEEP, new Key("notes", "put"), List.of(NEW), List.of()).replacing(Set.of());
        List<WriteOutcome> outcomes = new ArrayList<>();
        train.loop().run(() -> train.replica().write(List.of(edit), outcomes::add));
        fleet.runUntil(() -> !outcomes.isEmpty());

        assertInstanceOf(
                UnreadRecordException.class,
                assertInstanceOf(WriteOutcome.Failed.class, outcomes.getFirst()).cause());
    }

    @RepeatedTest(SEEDS)
    void aConditionalWriteIsRefusedAndChangesNothing() {
        var create = new Edit(
                Op.PUT, Merge.KEEP, new Key("notes", "put"), List.of(NEW), List.of(), new Precondition.Absent());
        List<WriteOutcome> outcomes = new ArrayList<>();
        train.loop().run(() -> train.replica().write(List.of(create), outcomes::add));
        fleet.runUntil(() -> !outcomes.isEmpty());

        assertInstanceOf(
                BlindConditionException.class,
                assertInstanceOf(WriteOutcome.Failed.class, outcomes.getFirst()).cause());
        leaveTunnel.run();
        finish();
        assertEquals(
                List.of(Field.of("closed", "true"), Field.of("limit", "20")),
                read(depot, "put").body());
    }

    @RepeatedTest(SEEDS)
    void anEditThatResolvesAnImpossibleTagReplacesLikeAnyOther() {
        writeBlind();
        var edit =
                new Edit(Op.DELETE, Merge.KEEP, new Key("notes", "patched"), List.of(), List.of(new Tag(1, 1L << 50)));
        fleet.clients().write(train, List.of(edit));
        fleet.runUntil(fleet.clients()::allAnswered);
        leaveTunnel.run();
        finish();

        assertNull(read(depot, "patched"));
    }

    @RepeatedTest(SEEDS)
    void oneReadableCopyOfTheOutboxIsEnough() {
        writeBlind();
        train.disk().list().stream()
                .filter(name -> name.startsWith(DiskImage.OUTBOX) && name.endsWith(".a"))
                .forEach(name -> train.disk().refuseReadsAt(name, 30));

        leaveTunnelAndCheck();
    }

    @RepeatedTest(SEEDS)
    void aConflictStaysThoughTheValueThatHidItHasBeenDeletedElsewhere() {
        for (boolean isReclaimed : List.of(false, true)) {
            startAfresh();
            fleet.reclaimAfter(isReclaimed ? 5_000 : 3_600_000);
            loseStoreInTunnel();
            leaveTunnel.run();
            finish();
            Machine other = fleet.at("witness");
            Runnable back = fleet.network().isolate(other);
            var hidden = Field.of("limit", "30");
            save(other, Op.PUT, Merge.KEEP, "contested", hidden);
            fleet.runFor(ofSeconds(1));
            Machine deleter = fleet.addTrain("train-2", "depot-1");
            fleet.runUntil(() -> deleter.isUp() && deleter.state() == ReplicaState.CURRENT);
            save(deleter, Op.PUT, Merge.KEEP, "contested", Field.of("limit", "40"));
            fleet.runUntil(() -> read(depot, "contested") != null);
            Runnable deleterBack = fleet.network().isolate(deleter);
            back.run();
            runUntilCaughtUp(train);
            leaveTunnel = fleet.network().isolate(train);
            train.loseStore();
            train.start();

            save(train, Op.PATCH, Merge.KEEP, "contested", NEW);
            save(deleter, Op.DELETE, Merge.KEEP, "contested");
            deleterBack.run();
            fleet.runFor(BEYOND_RETENTION);
            leaveTunnel.run();
            finish();
            assertEquals(
                    List.of(hidden),
                    read(depot, "contested").conflicts().stream()
                            .map(Merged.Conflict::field)
                            .toList());
        }
    }

    @RepeatedTest(SEEDS)
    void aBlindDeleteWaitsForTheDepotThatAloneHasTheValue() {
        startAfresh();

        List<Machine> depots = addDepots(3);
        Machine away = depots.getFirst();
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        Runnable rejoin = fleet.network().separate(train, depots.get(1));
        depots.subList(1, 3).forEach(peerDepot -> fleet.network().separate(away, peerDepot));
        fleet.runFor(ofSeconds(20));
        save(away, Op.PUT, Merge.KEEP, "deleted", NEW);
        runUntilCaughtUp(train);
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().isolate(away);
        fleet.loseOutboxesWithLogs();
        train.loseStore();
        rejoin.run();
        train.start();
        save(train, Op.DELETE, Merge.KEEP, "deleted");
        fleet.runFor(ofSeconds(30));
        assertEquals(ReplicaState.RESTORING, train.state());

        finish();
        assertNull(read(away, "deleted"));
    }

    @RepeatedTest(SEEDS)
    void aConflictStaysWhileTheValueThatHidItIsAwayThoughAnOperatorEndsRestoring() {
        startAfresh();
        List<Machine> depots = addDepots(3);
        Machine away = depots.getFirst();
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        Runnable rejoin = fleet.network().separate(train, depots.get(1));
        depots.subList(1, 3).forEach(peerDepot -> fleet.network().separate(away, peerDepot));
        fleet.runFor(ofSeconds(20));
        var hidden = Field.of("limit", "30");
        save(depots.get(1), Op.PUT, Merge.KEEP, "contested", hidden);
        fleet.runFor(ofSeconds(5));
        save(away, Op.PUT, Merge.KEEP, "contested", Field.of("limit", "40"));
        fleet.runUntil(() -> read(train, "contested") != null);
        fleet.network().isolate(away);
        rejoin.run();
        fleet.runUntil(() -> !read(train, "contested").conflicts().isEmpty());
        leaveTunnel = fleet.network().isolate(train);
        fleet.runFor(BEYOND_RETENTION);
        train.loseStore();
        train.start();
        save(train, Op.PATCH, Merge.KEEP, "contested", NEW);
        leaveTunnel.run();
        retireAt(depots.get(1), "depot-1");
        fleet.runFor(ofSeconds(10));
        train.acceptLoss();
        fleet.runUntil(() -> train.state() != ReplicaState.RESTORING);

        fleet.endFaults();
        finish();
        assertEquals(List.of(hidden), conflictsOf(away, "contested"));
    }

    @RepeatedTest(SEEDS)
    void aBlindValueThatLosesAConflictDuringTheRefillOutlivesTheNextBlindWrites() {
        loseAConflictDuringTheRefill(ProtocolVersions.NEWEST);
    }

    @RepeatedTest(SEEDS)
    void itAlsoOutlivesThemBeforeTheFleetIsUpgraded() {
        loseAConflictDuringTheRefill(ProtocolVersions.OLDEST);
    }

    @RepeatedTest(SEEDS)
    void aLaterBlindWriteCanResolveIt() {
        Tag hidden = hideABlindValue(ProtocolVersions.NEWEST);

        var resolving = new Edit(Op.PATCH, Merge.KEEP, new Key("notes", "contested"), List.of(NEW), List.of(hidden));
        fleet.clients().write(train, List.of(resolving));
        fleet.runUntil(fleet.clients()::allAnswered);

        finishWithConflicts(List.of());
    }

    /** Two commits may be admitted apart, and the record then cannot prove that the first one's value was shown. */
    @RepeatedTest(SEEDS)
    void andTwoSeparateBlindWritesLeaveAtMostOneMoreConflict() {
        for (int version : List.of(ProtocolVersions.OLDEST, ProtocolVersions.NEWEST)) {
            hideABlindValue(version);
            var hidden = Field.of("limit", "30");
            var replaced = Field.of("limit", "60");
            save(train, Op.PATCH, Merge.KEEP, "contested", replaced);
            save(train, Op.PATCH, Merge.KEEP, "contested", NEW);
            assertEquals(ReplicaState.RESTORING, train.state());

            fleet.endFaults();
            finish();

            Machine away = fleet.machines().getFirst();
            assertEquals(List.of(NEW), read(away, "contested").body());
            List<Field> conflicts = conflictsOf(away, "contested");
            assertTrue(List.of(List.of(hidden), List.of(replaced, hidden)).contains(conflicts), conflicts::toString);
        }
    }

    private void loseAConflictDuringTheRefill(int version) {
        hideABlindValue(version);

        // In one commit, since writes that are admitted apart may leave the first one's value as a conflict too.
        List<Edit> patches = Stream.of(Field.of("limit", "60"), NEW)
                .map(field -> new Edit(Op.PATCH, Merge.KEEP, new Key("notes", "contested"), List.of(field), List.of()))
                .toList();
        fleet.clients().write(train, patches);
        fleet.runUntil(fleet.clients()::allAnswered);
        finishWithConflicts(List.of(Field.of("limit", "30")));
    }

    /** Returns its tag. */
    private Tag hideABlindValue(int version) {
        startAfresh();
        fleet.speak(version);
        List<Machine> depots = addDepots(3);
        Machine away = depots.getFirst();
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        Runnable rejoin = fleet.network().separate(train, depots.get(1));
        List.of(away, depots.getLast()).forEach(other -> fleet.network().separate(other, depots.get(1)));
        fleet.runFor(ofSeconds(20));
        save(away, Op.PUT, Merge.KEEP, "away", NEW);
        fleet.runFor(BEYOND_RETENTION);
        save(away, Op.PUT, Merge.KEEP, "away", NEW);
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().separate(train, away);
        train.loseStore();
        train.start();
        save(train, Op.PATCH, Merge.KEEP, "contested", Field.of("limit", "30"));
        Tag hidden = train.process().outbox().lastTags().heads().stream()
                .filter(tag -> train.process().outbox().mayBeWrittenBy("train-1", tag.clock()))
                .findFirst()
                .orElseThrow();
        fleet.runFor(ofSeconds(5));
        save(depots.get(1), Op.PATCH, Merge.KEEP, "contested", Field.of("limit", "40"));
        rejoin.run();
        fleet.runUntil(() -> read(train, "contested") != null);
        return hidden;
    }

    private void finishWithConflicts(List<Field> expected) {
        assertEquals(ReplicaState.RESTORING, train.state());
        fleet.endFaults();
        finish();
        Machine away = fleet.machines().getFirst();
        assertEquals(List.of(NEW), read(away, "contested").body());
        assertEquals(expected, conflictsOf(away, "contested"));
    }

    @RepeatedTest(SEEDS)
    void aTrainInATunnelFreesNoBlindWriteThoughTheOperatorWouldDoWithoutItsDepot() {
        writeBlind();

        train.acceptLossWithout("depot-1");
        fleet.runFor(ofSeconds(60));

        assertEquals(ReplicaState.RESTORING, train.state());
        assertEquals(List.of("depot-1"), train.replica().unheardMembers());
        finish();
        assertOnlyNewValuesAt(depot);
    }

    @RepeatedTest(SEEDS)
    void acceptLossInTunnelThenValueReturns() {
        loseStoreBesideADepotThatLacksTheValues();
        save(train, Op.DELETE, Merge.KEEP, "deleted");
        acceptLossInTunnel();

        finish();

        assertNull(read(depot, "deleted"));
    }

    @RepeatedTest(SEEDS)
    void noValueThatWasGivenUpIsBackAfterAPowerCutAtAnyPointOfItsReturn() {
        for (int operations = 0; operations < 120; operations += 8) {
            loseStoreBesideADepotThatLacksTheValues();
            writeBlind();
            acceptLossInTunnel();
            train.cutPowerAfter(operations);
            leaveTunnel.run();
            fleet.runFor(ofSeconds(30));
            finish();

            assertOnlyNewValuesAt(depot);
        }
    }

    /** Its tunnel then leads only to that depot. */
    private void loseStoreBesideADepotThatLacksTheValues() {
        startAfresh();
        List<Machine> depots = addDepots(3);
        depot = depots.getFirst();
        train = fleet.addTrain("train-1", "depot-1", "depot-3");
        fleet.converge();
        depots.subList(0, 2).forEach(holder -> fleet.network().separate(holder, depots.getLast()));
        Runnable meetTheThird = fleet.network().separate(train, depots.getLast());
        for (String id : List.of("deleted", "put", "patched")) {
            save(depot, Op.PUT, Merge.KEEP, id, Field.of("limit", "20"), Field.of("closed", "true"));
        }
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        runUntilOutboxIsEmpty(train);
        fleet.network().separate(train, depot);
        train.loseStore();
        meetTheThird.run();
        train.start();
        leaveTunnel = fleet.network()::heal;
    }

    private void acceptLossInTunnel() {
        retireAt(fleet.at("depot-3"), "depot-1", "depot-2");
        train.acceptLoss();
        fleet.runUntil(() -> train.state() != ReplicaState.RESTORING);
    }

    private List<Field> conflictsOf(Machine machine, String id) {
        return read(machine, id).conflicts().stream()
                .map(Merged.Conflict::field)
                .toList();
    }

    private void writeBlind() {
        save(train, Op.DELETE, Merge.KEEP, "deleted");
        save(train, Op.PUT, Merge.KEEP, "put", NEW);
        save(train, Op.PATCH, Merge.KEEP, "patched", NEW);
        assertEquals(ReplicaState.RESTORING, train.state());
    }

    private void leaveTunnelAndCheck() {
        leaveTunnel.run();
        check();
    }

    private void check() {
        fleet.runUntil(() -> train.isUp() && train.state() != ReplicaState.RESTORING);
        assertOnlyNewValuesAt(train);
        finish();
        assertOnlyNewValuesAt(depot);
    }

    private void assertOnlyNewValuesAt(Machine machine) {
        assertNull(read(machine, "deleted"));
        assertOnlyNewValue(read(machine, "put"));
        assertEquals(
                List.of(Field.of("closed", "true"), NEW),
                read(machine, "patched").body());

        assertEquals(List.of(), read(machine, "patched").conflicts());
    }

    private static void assertOnlyNewValue(Merged record) {
        assertEquals(List.of(NEW), record.body());
        assertEquals(List.of(), record.conflicts());
    }
}
