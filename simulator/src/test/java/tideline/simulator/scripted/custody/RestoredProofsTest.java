package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;

import java.util.function.Consumer;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;

/** Under TLS, a depot goes back to a backup, and a train must still be able to prove the depot's later writes. */
class RestoredProofsTest extends Script {
    @RepeatedTest(SEEDS)
    void afterTheTrainIsRestoredFromALaterBackup() {
        restoreTheDepotAfter(train -> train.restore(DiskImage.restoredFromBackupOf(train)));
    }

    @RepeatedTest(SEEDS)
    void afterTheTrainHasLostItsOutbox() {
        restoreTheDepotAfter(Machine::loseOutbox);
    }

    @RepeatedTest(SEEDS)
    void afterTheTrainHasLostItsOutboxAndLaterItsLog() {
        restoreTheDepotAfter(train -> {
            fleet.network().isolate(train);
            train.loseOutbox();
            train.start();
            fleet.runFor(ofSeconds(1));
            train.damageLog(_ -> {});
        });
    }

    private void restoreTheDepotAfter(Consumer<Machine> trainsFault) {
        fleet.issueCertificates();
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine away = fleet.addTrain("train-2", "depot-1");
        fleet.runFor(ofSeconds(40));
        away.kill();
        DiskImage backup = DiskImage.restoredFromBackupOf(depot);
        save(depot, 5);
        runUntilCaughtUp(train);
        runUntilOutboxIsEmpty(train);

        trainsFault.accept(train);
        depot.restore(backup);

        finish();
    }
}
