package tideline.simulator.scripted.files;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.RepeatedTest;
import tideline.base.disk.Disk;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileDraft;
import tideline.files.content.FileId;
import tideline.files.host.FileSettings;
import tideline.files.link.FileReply;
import tideline.record.range.RangeSet;
import tideline.simulator.world.Machine;
import tideline.sync.wire.ExtensionMessage;

/** The work and the memory that files take follow what has changed, and not how many there are. */
class FileWorkTest extends FileScript {
    @RepeatedTest(1)
    void aFleetWithoutFilesSaysNothingOfThem() {
        Machine depot = addDepots(3).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        LongSupplier messages = countMessages();
        begin();
        fleet.clients().write(train, 5);
        depot.kill();
        finish();
        fleet.runFor(ofMinutes(2));
        assertEquals(0, messages.getAsLong());
    }

    @RepeatedTest(1)
    void restAndARestartCostAFewMessagesForEachDepotAndNoneForEachFile() {
        List<Machine> depots = addDepots(6);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        plantUnsent(train, 600);
        runUntilPlaced(3 * 600);
        fleet.runFor(ofSeconds(15));
        depots.forEach(depot -> assertEquals(0, depot.files().catalog().loadedFiles()));

        LongSupplier messages = countMessages();
        depots.getLast().kill();
        depots.getLast().start();
        fleet.runFor(ofSeconds(55));
        assertTrue(depots.getLast().files().isHandedOver());
        // Each of the 30 pairs compares once or twice, with a question, a reply and its confirmation.
        assertTrue(messages.getAsLong() <= 30 * 2 * 3, messages.getAsLong() + " messages");
    }

    @RepeatedTest(1)
    void aDepotThatWasAwayIsOfferedOnlyWhatItMissed() {
        List<Machine> depots = addDepots(3);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        plantUnsent(train, 400);
        runUntilPlaced(3 * 400);
        depots.getLast().kill();
        FileId missed = uploadAndSend(train, "a", randomBytes(100));

        LongSupplier messages = countMessages();
        depots.getLast().start();
        fleet.runFor(ofSeconds(20));
        assertEquals(3, soundCopies(missed));
        assertTrue(messages.getAsLong() < 100, messages.getAsLong() + " messages");
    }

    @RepeatedTest(1)
    void moreUnsentFilesThanFitInMemoryAreAllDelivered() {
        addDepots(1);
        Machine train = fleet.addTrain("train-1", "depot-1");
        train.keepFilesAs(new FileSettings(3, 0, RangeSet.NONE, FileSettings.DEFAULT.graceMillis()));
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        plantUnsent(train, 2_300);
        fleet.runFor(ofMinutes(1));
        assertEquals(2_300, train.files().status().unsentFiles());
        assertTrue(train.files().catalog().loadedFiles() < 2_100);
        assertFalse(train.files().isHandedOver());

        exit.run();
        runUntilSent(train);
        assertEquals(2_300, fleet.at("depot-1").files().status().keptFiles());
    }

    @RepeatedTest(1)
    void aTrainDoesNotKeepAskingEveryDepotWhileOnlyOneIsInReach() {
        List<Machine> depots = addDepots(8);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        depots.stream().skip(1).forEach(Machine::kill);
        plantUnsent(train, 50);
        fleet.runFor(ofMinutes(2));
        assertEquals(50, depots.getFirst().files().status().keptFiles());

        LongSupplier messages = countMessages();
        fleet.runFor(ofMinutes(1));
        // Four tries for each file, at its three keepers and the one depot, with a reply each.
        assertTrue(messages.getAsLong() < 50 * 4 * 4 * 2 + 200, messages.getAsLong() + " messages");
        depots.getLast().start();
        runUntilSent(train);
    }

    @RepeatedTest(1)
    void aSearchEndsWithItsReader() {
        Machine depot = addDepots(2).getFirst();
        Machine author = fleet.addTrain("train-1", "depot-1");
        Machine reader = fleet.addTrain("train-2", "depot-1");
        begin();
        fleet.network().isolate(author);
        FileId file = upload(author, "a", randomBytes(100));
        attach(depot, "a", file);
        fleet.runFor(ofSeconds(15));
        assertEquals(FileReply.Outcome.UNREACHABLE, read(reader, file, "train-1"));
        fleet.runFor(ofSeconds(1));

        LongSupplier messages = countMessages();
        fleet.runFor(ofSeconds(10));
        assertEquals(0, messages.getAsLong());
    }

    /** As a restored backup leaves them. */
    private void plantUnsent(Machine machine, int count) {
        machine.kill();
        Disk folder = machine.fileFolder().top();
        for (int i = 0; i < count; i++) {
            try (var draft = new FileDraft(folder, i)) {
                draft.append(randomBytes(16));
                folder.rename(draft.name(), new CopyName(draft.finish(), CopyKind.UNSENT).path());
            }
        }
        folder.syncFolder();
        machine.start();
    }

    private void runUntilPlaced(int copies) {
        fleet.runUntil(() -> copies
                == fleet.machines().stream()
                        .mapToLong(machine -> machine.files().catalog().tally().count(CopyKind.KEPT))
                        .sum());
    }

    private LongSupplier countMessages() {
        long[] count = {0};
        fleet.network().eavesdrop((_, _, message) -> count[0] += message instanceof ExtensionMessage ? 1 : 0);
        return () -> count[0];
    }
}
