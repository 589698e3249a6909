package tideline.simulator.scripted.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;

/** The audit of roll calls leaves this case out, because an old image shows no sign of the empty disk that it replaced. */
class OldImageAfterAWipeTest extends Script {
    @ExpectedToFail(bug = "W16", saying = "without writes that it once held")
    @RepeatedTest(1)
    void theReplicaStillRefusesReads() {
        fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        DiskImage old = train.backUp();
        save(train, 3);
        finish();
        fleet.network().isolate(train);
        train.restore(DiskImage.blank());

        train.restore(old);
        train.start();

        assertEquals(ReplicaState.RESTORING, train.state(), "it answers without writes that it once held");
    }
}
