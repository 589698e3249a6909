package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.Role;

/** Under TLS, a train that is seeded from another member's backup can deliver the writes that only that member had. */
class SeededTrainTest extends Script {
    @RepeatedTest(SEEDS)
    void fromATrainThatStaysInATunnel() {
        Machine depot = startFleet();
        Machine train = fleet.addTrain("train-1", "depot-1");

        seedFrom(train, depot);
    }

    @RepeatedTest(SEEDS)
    void fromADepotThatStaysCutOffAndIsRetired() {
        fleet.issueCertificates();
        List<Machine> depots = addDepots(2);

        seedFrom(depots.getLast(), depots.getFirst());
    }

    @RepeatedTest(SEEDS)
    void aTrainThatIsRestoredUnderItsOwnNameHasItsParcelsAsTheyWere() {
        startFleet();
        Machine train = fleet.addTrain("train-1", "depot-1");
        writeWhileCutOff(train);
        List<Parcel> before = parcelsIn(train.process().outbox());

        train.restore(DiskImage.restoredFromBackupOf(train));
        train.start();

        assertEquals(before, parcelsIn(train.process().outbox()));
        finish();
    }

    private Machine startFleet() {
        fleet.issueCertificates();
        return fleet.addDepot("depot-1");
    }

    private void seedFrom(Machine source, Machine depot) {
        writeWhileCutOff(source);
        DiskImage backup = DiskImage.restoredFromBackupOf(source, "seeded");
        source.kill();
        if (source.settings().role() == Role.DEPOT) {
            retireAt(depot, source.toString());
        }
        Machine seeded = fleet.addTrain("seeded", "depot-1");
        seeded.restore(backup);
        seeded.start();
        save(seeded, 3);

        fleet.runFor(ofSeconds(60));

        assertEquals(fleet.clients().saved(), depot.held());
        finish();
    }

    private void writeWhileCutOff(Machine writer) {
        fleet.converge();
        save(writer, 3);
        fleet.converge();
        fleet.network().isolate(writer);
        for (int run = 0; run < 3; run++) {
            writer.restartWith(writer.settings());
            save(writer, 3);
            save(writer, 1);
        }
    }

    private static List<Parcel> parcelsIn(Outbox outbox) {
        List<Parcel> parcels = new ArrayList<>();
        outbox.forEach(entry -> parcels.add(entry.parcel()));
        return parcels;
    }
}
