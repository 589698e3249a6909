package tideline.simulator.scripted.catchup;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** A depot keeps a snapshot in a file, for every train that may need it, and that file can rot like any other. */
class RottenSpoolTest extends Script {
    @RepeatedTest(SEEDS)
    void aDamagedSnapshotIsMadeAgainAndNotSentForEver() {
        Machine depot = addDepotWithWitness();
        fleet.converge();
        save(depot, 100);
        fleet.runFor(BEYOND_RETENTION);
        fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        String spool = depot.disk().list().stream()
                .filter(name -> name.startsWith("snapshot-"))
                .findFirst()
                .orElseThrow();

        // The stand-in's chunks have no checksum, but it does notice a wrong id, which comes first.
        depot.disk().flipBit(spool, 0);
        fleet.addTrain("train-2", "depot-1");

        finish();
    }
}
