package tideline.simulator.scripted.topology;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;

/** A depot whose disk is full goes on sending heartbeats, so nothing ends its trains' links. */
class FullDepotTest extends Script {
    private List<Machine> depots;
    private Machine train;

    @BeforeEach
    void fillTheTrainsDepot() {
        depots = addDepots(2);
        fleet.converge();
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        Runnable rejoin = fleet.network().separate(train, depots.getLast());
        fleet.runUntil(() -> train.isUp() && train.state() == ReplicaState.CURRENT);
        rejoin.run();
        depots.getFirst().leaveRoomFor(0);
    }

    @RepeatedTest(SEEDS)
    void itsTrainMovesToADepotWithRoomHoweverMuchItHasToUpload() {
        save(train, 50);
        save(depots.getLast(), 5);
        WriteSet saved = fleet.clients().saved();

        BooleanSupplier exchanged = () ->
                train.shown().containsAll(saved) && depots.getLast().shown().containsAll(saved);
        assertTrue(fleet.timeline().runUntil(exchanged, 40_000), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void itsTrainStaysIfThereIsNoBetterDepotAndIsServedOnceThereIsRoom() {
        depots.getLast().leaveRoomFor(0);
        save(train, 50);
        fleet.runFor(ofSeconds(5));
        fleet.network().separate(train, depots.getLast());

        fleet.runFor(ofSeconds(60));

        assertEquals("depot-1", train.status().source());
        finish();
        fleet.runFor(ofSeconds(2));
        assertNull(train.status().links().getFirst().incoming().queuePlace());
    }
}
