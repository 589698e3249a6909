package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.metadata.MetadataFile;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.metadata.ReplicaMetadata.Lease;

/** Release 0.1.0 saved each lease under its peer's name alone. */
class ReleasedLeasesTest extends Script {
    @RepeatedTest(1)
    void anUpgradedDepotKeepsEveryTrainsLease() {
        Machine depot = fleet.addDepot("depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(2));
        depot.kill();
        ReplicaMetadata saved = MetadataFile.load(depot.disk());
        List<Lease> leases =
                IntStream.range(0, 39).mapToObj(i -> new Lease("train-" + i, 0)).toList();
        new ReplicaMetadata(
                        saved.membership(),
                        saved.contacts(),
                        saved.confirmed(),
                        leases,
                        saved.doubted(),
                        saved.confirmer(),
                        saved.state(),
                        saved.forks())
                .save(depot.disk());
        depot.start();

        assertEquals(39, depot.status().log().leases());
    }
}
