package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static tideline.sync.model.ReplicaState.CATCHING_UP;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.model.ProtocolVersions;

class LetOffTest extends StateScript {
    /** That depot reaches the holder only through the one that asks, so it knows of no lag. */
    @RepeatedTest(SEEDS)
    void aDepotOfThePreviousReleaseDoesNotEndTheWaitForARunThatLives() {
        List<Machine> depots = addChain(3);
        fleet.speak(ProtocolVersions.OLDEST);
        fleet.addDepot("depot-4", "depot-3");
        fleet.converge();
        depots.get(1).leaveRoomFor(0);

        save(depots.getFirst(), 20);

        become(CATCHING_UP, depots.getLast());
        stay(CATCHING_UP, ofSeconds(40), depots.getLast());
        finish();
    }
}
