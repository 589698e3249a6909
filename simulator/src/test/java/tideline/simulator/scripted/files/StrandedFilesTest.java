package tideline.simulator.scripted.files;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.files.content.FileId;
import tideline.record.range.Scope;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.Wait;

class StrandedFilesTest extends FileScript {
    @RepeatedTest(SEEDS)
    void aStrandedTrainSaysToKeepItsFolderUntilTheDepotsHaveItsUnsentAndCachedFiles() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addScopedTrain("train", Scope.parse(List.of("notes")), "depot-1");
        begin();
        List<DiskImage> images = depots.stream().map(Machine::backUp).toList();
        FileId cached = uploadAndSend(train, "cached", randomBytes(9_000));
        save(depots.getLast(), 20);
        fleet.converge();
        depots.getFirst().restore(images.getFirst());
        depots.getLast().restore(images.getLast());
        FileId unsent = upload(train, "unsent", randomBytes(3_000_000));
        fleet.network().setRoute(train, depots.getFirst(), new NetworkRoute(30, 30, 64 << 10));
        depots.forEach(Machine::start);

        fleet.runUntil(() -> waitsFor(train, Wait.Reason.STRANDED));
        assertEquals(1, train.files().status().unsentFiles());
        fleet.runUntil(() -> !waitsFor(train, Wait.Reason.OWN_WRITES));
        assertEquals(0, train.files().status().unsentFiles());
        assertEquals(2, soundCopies(unsent));
        assertEquals(2, soundCopies(cached));
    }

    private static boolean waitsFor(Machine train, Wait.Reason reason) {
        return train.status().waitingFor().stream().anyMatch(wait -> wait.reason() == reason);
    }
}
