package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.wire.StateMessage;

/**
 * A train loses its disk while only a neighbour has its last write. Its depot runs the previous release, whose word ends
 * the roll call. The neighbour names that write before the new disk has a roster, and leaves without delivering it.
 */
class OwnWritesAtANeighbourTest extends StateScript {
    private Machine depot;
    private Machine train;
    private Machine neighbour;
    private Runnable neighbourBack;

    @BeforeEach
    void hearOfTheWriteOnANewDisk() {
        fleet.name("railway");
        fleet.speak(ProtocolVersions.OLDEST);
        depot = fleet.addDepot("depot-1");
        fleet.speak(ProtocolVersions.NEWEST);
        List<Machine> trains = addYard(2, "depot-1");
        train = trains.getFirst();
        neighbour = trains.getLast();
        Runnable toDepot = fleet.network().separate(train, depot);
        neighbourBack = fleet.network().separate(neighbour, depot);
        fleet.runFor(ofSeconds(15));
        saveBacklog(train);
        save(train, Op.PUT, Merge.KEEP, "last", Field.of("speed", "40"));
        runUntilCaughtUp(neighbour);

        fleet.network().setRoute(train, neighbour, NetworkRoute.slow(1));
        wipe(train);
        runUntilReceived(train, 1, StateMessage.Listings.class::isInstance);
        fleet.runFor(ofSeconds(1));
        fleet.network().separate(train, neighbour);
        toDepot.run();
    }

    @RepeatedTest(SEEDS)
    void itWaitsUntilTheNeighbourHasDelivered() {
        stay(RESTORING, ofSeconds(40), train);

        neighbourBack.run();
        become(CURRENT, train);
        assertNotNull(read(train, "last"));
    }

    @RepeatedTest(SEEDS)
    void anOperatorCanEndThatWait() {
        stay(RESTORING, ofSeconds(40), train);

        train.acceptLossWithout(neighbour.toString());
        become(CURRENT, train);
    }
}
