package tideline.simulator.scripted.files;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.files.link.FileReply.Outcome.GONE;
import static tideline.files.link.FileReply.Outcome.UNREACHABLE;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileId;
import tideline.files.host.FileSettings;
import tideline.files.link.FileReply;
import tideline.record.range.RangeSet;
import tideline.record.range.Scope;
import tideline.simulator.world.Machine;

class FileReclaimingTest extends FileScript {
    private Machine depot;
    private Machine train;
    private Machine other;
    private byte[] bytes;
    private FileId file;

    private void beginWithAFile() {
        depot = addDepots(3).getFirst();
        train = fleet.addTrain("train-1", "depot-1");
        other = fleet.addTrain("train-2", "depot-2");
        begin();
        bytes = randomBytes(5_000);
        file = uploadAndSend(depot, "a", bytes);
    }

    @RepeatedTest(SEEDS)
    void aFileOutlivesItsLastReferenceByTheGracePeriodEvenAcrossRestarts() {
        beginWithAFile();
        delete(train, "a");
        fleet.runFor(ofSeconds(9));
        assertEquals(3, soundCopies(file));
        fleet.machines().forEach(Machine::kill);
        finish();
        assertEquals(GONE, read(other, file, "train-1"));
    }

    @RepeatedTest(SEEDS)
    void aReferenceThatComesAndGoesStartsTheGracePeriodAgain() {
        beginWithAFile();
        for (int round = 0; round < 8; round++) {
            attach(train, "a", file);
            delete(train, "a");
            fleet.runFor(ofSeconds(8));
        }
        assertEquals(3, soundCopies(file));
    }

    @RepeatedTest(SEEDS)
    void aConflictingValueKeepsItsFile() {
        beginWithAFile();
        Runnable exit = fleet.network().isolate(train);
        FileId loser = upload(train, "b", randomBytes(2_000));
        fleet.runFor(ofSeconds(1));
        upload(other, "b", randomBytes(2_000));
        exit.run();
        fleet.runFor(ofMinutes(1));
        assertEquals(1, read(depot, "b").conflicts().size());
        assertEquals(3, soundCopies(loser));
    }

    @RepeatedTest(SEEDS)
    void aReferenceThatTrainsPassFromTunnelToTunnelKeepsItsFile() {
        beginWithAFile();
        Runnable exit = fleet.network().isolate(train);
        delete(depot, "a");
        attach(train, "hop-0", file);
        for (int hop = 0; hop < 4; hop++) {
            Machine next = hop % 2 == 0 ? other : train;
            fleet.runFor(ofSeconds(25));
            exit.run();
            String seen = "hop-" + hop;
            fleet.runUntil(() -> read(next, seen) != null && read(depot, seen) != null);
            exit = fleet.network().isolate(next);
            delete(depot, seen);
            attach(next, "hop-" + (hop + 1), file);
        }
        finish();
        assertEquals(3, soundCopies(file));
    }

    @RepeatedTest(SEEDS)
    void aScopedTrainHoldsReclaimingBackOnlyUntilItsCoverHasTheRemoval() {
        Machine depot = addDepots(2).getFirst();
        Machine scoped = fleet.addScopedTrain("train-1", Scope.parse(List.of("notes/a")), "depot-1");
        scoped.keepFilesAs(new FileSettings(3, 1 << 20, RangeSet.parse(List.of("notes")), 10_000));
        begin();
        FileId outside = uploadAndSend(depot, "b", randomBytes(5_000));
        FileId inside = uploadAndSend(depot, "a", randomBytes(5_000));
        assertEquals(List.of(inside), filesAt(scoped));

        Runnable exit = fleet.network().isolate(scoped);
        List.of("a", "b").forEach(id -> delete(depot, id));
        attach(scoped, "c", inside);
        fleet.runFor(ofMinutes(1));
        assertEquals(2, soundCopies(outside));
        exit.run();
        fleet.runFor(ofMinutes(1));
        assertEquals(List.of(0, 2), List.of(soundCopies(outside), soundCopies(inside)));
    }

    @RepeatedTest(SEEDS)
    void aTrainLetsGoOfADamagedUploadThatNothingRefersTo() {
        beginWithAFile();
        Runnable exit = fleet.network().isolate(train);
        FileId rotten = upload(train, "b", randomBytes(5_000));
        train.rot(new CopyName(rotten, CopyKind.UNSENT), 10);
        exit.run();
        fleet.runFor(ofSeconds(30));
        assertEquals(1, train.files().status().damagedFiles());

        delete(train, "b");
        fleet.runFor(ofSeconds(30));
        assertTrue(train.files().isHandedOver());
    }

    @RepeatedTest(SEEDS)
    void aScopedTrainKeepsADamagedUploadThatARecordOutsideItsScopeMayNeed() {
        List<Machine> depots = addDepots(2);
        Machine scoped = fleet.addScopedTrain("train-1", Scope.parse(List.of("notes/a")), "depot-1");
        begin();
        depots.getLast().leaveRoomFor(500_000);
        FileId file = upload(scoped, "a", randomBytes(900_000));
        fleet.runFor(ofSeconds(5));
        attach(scoped, "b", file);
        delete(scoped, "a");
        depots.getFirst().rot(new CopyName(file, CopyKind.KEPT), 10);
        scoped.rot(new CopyName(file, CopyKind.UNSENT), 10);
        read(scoped, file, null);
        fleet.runFor(ofMinutes(1));
        assertEquals(List.of(file), filesAt(scoped));
    }

    @RepeatedTest(SEEDS)
    void anAbsentTrainHoldsReclaimingBackUntilItIsRetired() {
        beginWithAFile();
        fleet.scrap(other);
        delete(train, "a");
        fleet.runFor(ofMinutes(2));
        assertEquals(3, soundCopies(file));
        assertEquals(List.of("train-2"), depot.files().status().fileReclaimingAwaits());

        fleet.retire("train-2", depot);
        finish();
        assertEquals(0, soundCopies(file));
    }

    @RepeatedTest(SEEDS)
    void aReclaimedFileThatIsUploadedAgainIsNotCalledGoneWhileItIsUnsent() {
        beginWithAFile();
        delete(train, "a");
        finish();
        Runnable exit = fleet.network().isolate(train);
        upload(train, "b", bytes);
        fleet.runFor(ofSeconds(15));
        assertEquals(UNREACHABLE, read(other, file, "train-1"));
        exit.run();
        finish();
        assertEquals(3, soundCopies(file));
    }

    @RepeatedTest(SEEDS)
    void aFileThatWasUploadedAgainIsNotCalledGoneWhenAnotherReplicaHasCopiedItsReference() {
        beginWithAFile();
        delete(train, "a");
        finish();
        Runnable exit = fleet.network().isolate(train);
        upload(train, "b", bytes);
        attach(other, "c", file);

        assertEquals(FileReply.Outcome.UNREACHABLE, read(other, file, "train-2"));
        exit.run();
        runUntilSent(train);
        assertEquals(FileReply.Outcome.HELD, read(other, file, "train-2"));
    }
}
