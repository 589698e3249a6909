package tideline.simulator.scripted.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;

/** A restoring replica reads back the records that were put in the present spell, and no others. */
class RestoringSpellTest extends Script {
    @RepeatedTest(SEEDS)
    void itLastsForAsLongAsTheStateDoes() {
        fleet.addDepot("depot-1");
        fleet.converge();
        Machine train = fleet.addTrain("train-1", "depot-1");
        train.start();
        long spell = train.replica().restoringSpell();
        assertNotEquals(0, spell);

        fleet.runUntil(() -> train.replica().restoringSpell() != spell);
        assertNotEquals(ReplicaState.RESTORING, train.replica().state());
        assertEquals(0, train.replica().restoringSpell());
    }
}
