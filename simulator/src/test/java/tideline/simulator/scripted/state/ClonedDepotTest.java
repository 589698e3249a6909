package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Socket;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;

/** Two copies of a depot run at once, and only a hub of the previous release joins them. One of them has a train. */
class ClonedDepotTest extends Script {
    private Machine hub;
    private Machine third;
    private Machine clone;

    @BeforeEach
    void cloneADepot() {
        fleet.speak(ProtocolVersions.OLDEST);
        hub = fleet.addDepot("hub");
        fleet.speak(ProtocolVersions.NEWEST);
        Machine original = fleet.addDepot("depot-1", "hub");
        third = fleet.addDepot("depot-2", "hub");
        Machine train = fleet.addTrain("train-1", "depot-2", "depot-1");
        fleet.converge();
        fleet.network().separate(train, third);
        fleet.runFor(ofSeconds(20));
        // The train is a contact of both, and from now on finds only the original.
        fleet.forward("depot-2", original);
        clone = fleet.addClone(original);
        save(train, 3);
        finish();
    }

    @RepeatedTest(SEEDS)
    void theCopyThatLinkedLastHearsFromTheOtherCopysTrain() {
        rollBack(clone);

        finish();
    }

    @RepeatedTest(SEEDS)
    void soDoesAThirdDepot() {
        rollBack(third);

        finish();
    }

    @RepeatedTest(SEEDS)
    void noLinkIsEndedWhileNobodyIsRestoring() {
        List<Socket> before = List.copyOf(hub.sockets());

        fleet.runFor(ofSeconds(60));

        assertEquals(before, hub.sockets());
    }

    private void rollBack(Machine depot) {
        DiskImage old = depot.backUp();
        save(depot, 1);
        finish();
        depot.restore(old);
        depot.start();
        fleet.runUntil(() -> depot.state() == ReplicaState.RESTORING);
    }
}
