package tideline.simulator.scripted.scope;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.range.RangeSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

class ScopedReceiptTest extends Script {
    /** The depot settles the write alone, and takes it for unsettled again once it has a peer and has restarted. */
    @RepeatedTest(SEEDS)
    void aScopedTrainsReceiptConfirmsNoWriteOfWhichItWasSentOnlyASlice() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addScopedTrain("train-1", RangeSet.parse(List.of("notes")), "depot-1");
        fleet.runFor(ofSeconds(10));
        save(depot, 1);
        runUntilCaughtUp(train);

        Machine newcomer = fleet.addDepot("depot-2", "depot-1");
        fleet.runUntil(() -> depot.status().links().size() == 2);
        newcomer.leaveRoomFor(0);
        fleet.runFor(ofSeconds(3));
        newcomer.kill();
        depot.kill();
        depot.start();
        fleet.runFor(ofSeconds(20));
        assertEquals(1, depot.status().unsentWrites(), fleet::toString);
        finish();
    }
}
