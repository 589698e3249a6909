package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Revert;
import tideline.sync.model.ReplicaEvent;

/** A reverted train must replace its store, and that store outlives the outbox in which it saved that decision. */
class RememberedForksTest extends Script {
    @RepeatedTest(1)
    void aWriterStillReplacesItsStoreIfItLosesItsOutboxFirst() {
        findAFork().loseOutbox();

        finish();
    }

    @RepeatedTest(1)
    void soDoesOneThatIsRestoredFromABackupOfThatStore() {
        Machine train = findAFork();
        fleet.network().isolate(train);
        fleet.runFor(ofSeconds(1));

        train.restore(DiskImage.restoredFromBackupOf(train));

        finish();
    }

    private Machine findAFork() {
        addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        forkLongAfter(train).run();
        fleet.runUntil(() -> wasReported(ReplicaEvent.ForkFound.class) && snapshotsInstalled() > 0);
        return train;
    }

    /** Returns what brings the train out of its tunnel. */
    private Runnable forkLongAfter(Machine train) {
        var revert = new Revert(fleet, train, 0);
        revert.write("first", 5);
        keepWriting(fleet.at("depot-1"));
        fleet.runFor(BEYOND_RETENTION.multipliedBy(2));
        keepWriting();
        Runnable exit = fleet.network().isolate(train);
        revert.revert();
        revert.write("second", 3);
        fleet.runUntil(revert::areAllAnswered);
        return exit;
    }
}
