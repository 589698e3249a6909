package tideline.simulator.scripted.files;

import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileId;
import tideline.record.range.RangeSet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;

class FilesAcrossScopesTest extends FileScript {
    @RepeatedTest(SEEDS)
    void aFullTrainTakesAScopeWithoutWaitingForItsFilesAndStillSendsThem() {
        Machine depot = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        begin();
        Runnable exit = fleet.network().isolate(train);
        train.rot(new CopyName(upload(train, "a", randomBytes(9_000)), CopyKind.UNSENT), 5_000);
        FileId sound = upload(train, "b", randomBytes(2_000_000));
        RangeSet scope = RangeSet.parse(List.of("defects"));
        train.restartWith(train.settings().withScope(scope));
        fleet.network().setRoute(train, depot, NetworkRoute.slow(100));
        exit.run();

        fleet.runUntil(() -> train.isUp() && train.replica().scope().held().equals(scope));
        assertEquals(List.of(train), List.copyOf(fleet.clients().files().audit().soundKeepersOf(sound)));

        fleet.runFor(ofMinutes(2));
        assertEquals(2, soundCopies(sound));
        assertEquals(1, train.files().status().damagedFiles());
    }
}
