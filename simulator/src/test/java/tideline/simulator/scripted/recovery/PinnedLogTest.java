package tideline.simulator.scripted.recovery;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;

/** Keeping the log does nothing for writes that have left it already, and a full disk needs the room. */
class PinnedLogTest extends Script {
    @RepeatedTest(SEEDS)
    void aTrainThatHasMetAnEmptyDepotStillDropsOtherWritersWrites() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, 1);
        keepWriting(depots.getLast());
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        fleet.converge();

        fleet.network().separate(depots.getFirst(), depots.getLast());
        depots.getFirst().restore(DiskImage.blank());
        depots.getFirst().start();
        fleet.runUntil(() -> train.status().unsentWrites() > 0);
        long logged = train.status().log().writes();
        keepInTunnel(BEYOND_RETENTION, train);

        assertTrue(train.status().log().writes() < logged, () -> train.status().log() + " of " + logged);
        finish();
    }
}
