package tideline.simulator.scripted.custody;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Revert;
import tideline.sync.model.ReplicaEvent;

/** Reverts after which some replica lacks a branch for good. {@link ForksTest} has the cases that end well. */
class OpenForksTest extends Script {
    @ExpectedToFail(bug = "N205", saying = "replicas differ")
    @RepeatedTest(1)
    void aWriterStillReplacesItsStoreIfItLosesItsOutboxFirst() {
        addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        forkLongAfter(train).run();
        fleet.runUntil(() -> wasReported(ReplicaEvent.ForkFound.class) && snapshotsInstalled() > 0);

        train.loseOutbox();

        finish();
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
