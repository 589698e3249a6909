package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaEvent;

/** Two machines run under a depot's name, and the one that has the command has none of its trains. */
class LossBesideACloneTest extends Script {
    @RepeatedTest(SEEDS)
    void theCommandHearsTheTrainsOfTheOtherMachine() {
        Machine original = fleet.addDepot("depot-1", "depot-2");
        fleet.addDepot("depot-2");
        fleet.addTrain("train-1", "depot-1");
        Machine gone = fleet.addTrain("train-2", "depot-2");
        fleet.converge();
        Machine clone = fleet.addClone(original);
        fleet.runFor(ofSeconds(20));
        fleet.network().isolate(gone);
        save(gone, 1);
        save(gone, 1);
        var stranded =
                gone.process().outbox().read(0, Integer.MAX_VALUE).entries().getLast();
        clone.process().outbox().keep(List.of(stranded.parcel()));
        retireAt(fleet.at("depot-2"), "train-2");

        clone.acceptLoss();
        fleet.runFor(ofSeconds(15));

        assertEquals(List.of(), clone.replica().unheardMembers());
        assertTrue(wasReported(ReplicaEvent.ParcelsRescued.class));
    }
}
