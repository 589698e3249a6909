package tideline.simulator.scripted.files;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileId;
import tideline.files.host.FileSettings;
import tideline.files.link.FileReply.Outcome;
import tideline.record.Key;
import tideline.record.range.RangeSet;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Revert;
import tideline.sync.Replica;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;

class FileCustodyTest extends FileScript {
    @RepeatedTest(SEEDS)
    void anAuthorKeepsItsFileUntilASecondDepotHoldsIt() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        train.keepFilesAs(new FileSettings(3, 0, RangeSet.NONE, 10_000));
        begin();
        depots.getLast().kill();

        FileId file = upload(train, "a", randomBytes(9_000));
        fleet.runFor(ofMinutes(1));
        assertTrue(isOnPeer(train, file));
        assertEquals(9_000, train.files().status().unsentFileBytes());
        assertFalse(train.files().isHandedOver());

        depots.getFirst().restore(DiskImage.blank());
        finish();
        assertEquals(2, soundCopies(file));
        assertEquals(List.of(), filesAt(train));
    }

    @RepeatedTest(1)
    void aPowerCutAtAnyStepOfAnUploadLosesNoConfirmedFileAndLeavesNoRubbish() {
        addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        begin();
        List<FileId> confirmed = new ArrayList<>();
        for (int operations = 0; operations < 40; operations++) {
            for (Machine victim : List.copyOf(fleet.machines())) {
                victim.cutPowerAfter(operations);
                fleet.clients()
                        .files()
                        .upload(
                                train,
                                new Key("notes", victim + "-" + operations),
                                randomBytes(3_000),
                                file -> file.ifPresent(confirmed::add));
                fleet.runFor(ofSeconds(1));
                fleet.converge();
            }
        }
        finish();
        assertTrue(confirmed.size() > 80 && confirmed.size() < 120, confirmed.size() + " were confirmed");
        confirmed.forEach(file -> assertEquals(2, soundCopies(file)));
    }

    @RepeatedTest(SEEDS)
    void aDepotThatIsRevertedWithItsMemoryGetsBackTheFilesThatItHadTakenSince() {
        List<Machine> depots = addDepots(2);
        begin();
        var revert = new Revert(fleet, depots.getLast(), 0);
        fleet.runFor(ofSeconds(5));
        FileId file = uploadAndSend(depots.getFirst(), "a", randomBytes(3_000));
        revert.revert();
        assertEquals(1, soundCopies(file));

        fleet.runFor(ofMinutes(2));
        assertEquals(2, soundCopies(file));
    }

    @RepeatedTest(SEEDS)
    void everyDepotCanBeStoppedCleanlyAndWipedInTurn() {
        List<Machine> depots = addDepots(4);
        Machine train = fleet.addTrain("train-1", "depot-1");
        begin();
        List<FileId> files = IntStream.range(0, 8)
                .mapToObj(i -> uploadAndSend(train, "n" + i, randomBytes(5_000)))
                .toList();
        for (Machine depot : depots) {
            List<Boolean> isHandedOver = new ArrayList<>();
            depot.loop().run(() -> {
                depot.files().beginStop();
                long untilMillis = depot.loop().nowMillis() + Replica.HANDOVER_MILLIS;
                depot.replica().handOver(_ -> depot.files().awaitHandOver(untilMillis, isHandedOver::add));
            });
            fleet.runUntil(() -> !isHandedOver.isEmpty());
            assertEquals(List.of(true), isHandedOver);
            depot.restore(DiskImage.blank());
            fleet.converge();
        }
        finish();
        files.forEach(file -> assertEquals(3, soundCopies(file)));
    }

    @RepeatedTest(SEEDS)
    void twoDepotsThatStopTogetherDoNotCountOnEachOther() {
        List<Machine> depots = addDepots(2);
        begin();
        uploadAndSend(depots.getFirst(), "a", randomBytes(5_000));
        depots.forEach(depot -> assertTrue(depot.files().isHandedOver()));
        depots.forEach(depot -> depot.loop().run(depot.files()::beginStop));
        fleet.runFor(ofSeconds(2));
        depots.forEach(depot -> assertFalse(depot.files().isHandedOver()));
    }

    @RepeatedTest(SEEDS)
    void aRetiredDepotsFilesGetAThirdCopyElsewhereButAnAbsentOnesDoNot() {
        Machine author = addDepots(4).getFirst();
        begin();
        FileId file = uploadAndSend(author, "a", randomBytes(5_000));
        List<Machine> ranked = ranked(file);
        ranked.getFirst().restore(DiskImage.blank());
        fleet.scrap(ranked.getFirst());
        fleet.runFor(ofMinutes(1));
        assertEquals(2, soundCopies(file));
        assertEquals(1, ranked.get(1).files().status().underreplicatedFiles());

        fleet.retire(ranked.getFirst().toString(), ranked.getLast());
        finish();
        assertEquals(3, soundCopies(file));
    }

    @RepeatedTest(SEEDS)
    void fullDepotsArePassedOverAndGetTheirCopiesOnceTheyHaveRoom() {
        addDepots(5);
        Machine train = fleet.addTrain("train-1", "depot-1");
        begin();
        Runnable exit = fleet.network().isolate(train);
        FileId file = upload(train, "a", randomBytes(900_000));
        ranked(file).subList(0, 3).forEach(depot -> depot.leaveRoomFor(500_000));
        exit.run();
        runUntilSent(train);
        fleet.runFor(ofSeconds(1));
        assertEquals(
                Set.copyOf(ranked(file).subList(3, 5)),
                fleet.clients().files().audit().soundKeepersOf(file));
        finish();
    }

    @RepeatedTest(SEEDS)
    void theScrubMendsTwoCopiesThatHaveRottedInDifferentChunks() {
        fleet.tune(TUNING.withScrubRate(5_000));
        List<Machine> depots = addDepots(2);
        begin();
        FileId file = uploadAndSend(depots.getFirst(), "a", randomBytes(9_000));
        depots.getFirst().rot(new CopyName(file, CopyKind.KEPT), 10);
        depots.getLast().rot(new CopyName(file, CopyKind.KEPT), 8_000);
        assertEquals(0, soundCopies(file));
        fleet.runFor(ofMinutes(1));
        assertEquals(2, soundCopies(file));
    }

    @RepeatedTest(SEEDS)
    void anUnsentFileThatRotsIsNeverCalledHandedOverUntilItIsUploadedAgain() {
        addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        begin();
        byte[] bytes = randomBytes(9_000);
        Runnable exit = fleet.network().isolate(train);
        FileId file = upload(train, "a", bytes);
        train.rot(new CopyName(file, CopyKind.UNSENT), 5_000);
        exit.run();
        fleet.runFor(ofMinutes(1));
        assertEquals(1, train.files().status().damagedFiles());
        assertNull(train.status().handedOverAgoMillis());

        uploadAndSend(train, "a", bytes);
        assertEquals(2, soundCopies(file));
    }

    @RepeatedTest(SEEDS)
    void anOnlyDepotThatIsWipedGetsBackTheFilesThatTrainsHaveCached() {
        Machine depot = addDepots(1).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        begin();
        FileId file = uploadAndSend(train, "a", randomBytes(9_000));
        assertFalse(depot.files().isHandedOver());
        depot.restore(DiskImage.blank());
        fleet.converge();
        fleet.runFor(ofSeconds(30));
        assertEquals(Set.of(depot), fleet.clients().files().audit().soundKeepersOf(file));
    }

    @RepeatedTest(SEEDS)
    void aFileThatDiedWithItsAuthorIsCalledGoneOnceTheAuthorIsRetired() {
        Machine depot = addDepots(2).getFirst();
        Machine author = fleet.addTrain("train-1", "depot-1");
        Machine reader = fleet.addTrain("train-2", "depot-2");
        begin();
        fleet.network().setRoute(author, depot, new NetworkRoute(30, 30, 64 << 10));
        FileId file = upload(author, "a", randomBytes(3_000_000));
        fleet.runUntil(() -> read(reader, "a") != null);
        author.restore(DiskImage.blank());
        fleet.scrap(author);
        fleet.runFor(ofMinutes(1));
        assertEquals(Outcome.UNREACHABLE, read(reader, file, "train-1"));

        fleet.retire("train-1", depot);
        fleet.runFor(ofSeconds(10));
        assertEquals(Outcome.GONE, read(reader, file, "train-1"));
    }

    @RepeatedTest(SEEDS)
    void aBackupBringsBackAFileThatEveryDepotHasLost() {
        List<Machine> depots = addDepots(2);
        begin();
        FileId file = uploadAndSend(depots.getFirst(), "a", randomBytes(9_000));
        DiskImage backup = DiskImage.restoredFromBackupOf(depots.getFirst());
        depots.getLast().restore(DiskImage.blank());
        depots.getFirst().restore(backup);
        depots.forEach(Machine::start);
        fleet.runUntil(() -> soundCopies(file) == 2 && depots.getFirst().files().isHandedOver());
    }

    @RepeatedTest(SEEDS)
    void aNewDepotTakesItsShareAndTheOthersGiveItUp() {
        Machine author = addDepots(3).getFirst();
        begin();
        List<FileId> files = IntStream.range(0, 12)
                .mapToObj(i -> upload(author, "n" + i, randomBytes(500)))
                .toList();
        finish();
        Machine added = fleet.addDepot("depot-4", "depot-1");
        finish();
        assertFalse(filesAt(added).isEmpty());
        files.forEach(file -> assertEquals(3, soundCopies(file)));
    }

    @RepeatedTest(SEEDS)
    void aTrainLeavesADepotThatIsTooOldForFilesAndSaysWhy() {
        List<Machine> depots = addDepots(3);
        Machine old = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        begin();
        List<String> told = new ArrayList<>();
        fleet.listen((machine, event) -> {
            if (machine == train && event instanceof ReplicaEvent.Refused refused) {
                told.add(refused.reason());
            }
        });
        old.restartSpeaking(ProtocolVersions.OLDEST);
        fleet.converge();
        Runnable reconnect = fleet.network().isolate(depots.get(1));
        train.restartSpeaking(ProtocolVersions.NEWEST);

        FileId file = upload(train, "a", randomBytes(9_000));
        fleet.runFor(ofSeconds(30));
        assertTrue(train.status().links().stream()
                .anyMatch(link -> link.up() && link.peer().equals("depot-1")));
        assertEquals(0, train.status().unsentWrites(), "with no better depot in reach, it delivers its records");

        reconnect.run();
        fleet.runFor(ofSeconds(30));
        assertEquals(0, train.files().status().unsentFiles());
        assertEquals(Outcome.HELD, read(depots.getLast(), file, "train-1"));
        assertEquals(
                "depot-1 runs a release that cannot carry files: upgrade it. train-1 has moved to depot-2",
                told.getLast());

        told.clear();
        fleet.runFor(ofMinutes(5));
        assertEquals(List.of(), told, "the train went back");
        old.restartSpeaking(ProtocolVersions.NEWEST);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aFileWaitsForDepotsOfThePreviousReleaseToBeUpgraded() {
        fleet.speak(ProtocolVersions.OLDEST);
        List<Machine> depots = addDepots(2);
        fleet.speak(ProtocolVersions.NEWEST);
        Machine train = fleet.addTrain("train-1", "depot-1");
        begin();
        FileId file = upload(train, "a", randomBytes(9_000));
        for (Machine depot : depots) {
            fleet.runFor(ofSeconds(30));
            assertEquals(1, train.files().status().unsentFiles());
            depot.restartSpeaking(ProtocolVersions.NEWEST);
        }
        finish();
        assertEquals(2, soundCopies(file));
    }
}
