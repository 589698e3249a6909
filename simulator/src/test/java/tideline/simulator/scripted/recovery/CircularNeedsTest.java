package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.outbox.Parcel;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** A reverted machine reuses tags, so a write can follow another whose own needs name its tag. */
class CircularNeedsTest extends Script {
    @RepeatedTest(SEEDS)
    void acceptingTheLossFreesParcelsThatWaitForEachOther() {
        Machine depot = addDepotWithWitness();
        List<Machine> writers = List.of(fleet.addTrain("train-1", "depot-1"), fleet.addTrain("train-2", "depot-1"));
        fleet.converge();
        List<Parcel> parcels = new ArrayList<>();
        for (Machine writer : writers) {
            fleet.network().isolate(writer);
            save(writer, 1);
            writer.process().outbox().forEach(entry -> parcels.add(entry.parcel()));
        }
        Parcel first = parcels.getFirst();
        Parcel second = parcels.getLast();
        depot.process()
                .outbox()
                .keep(List.of(first.alsoNeeding(second.lastTags()), second.alsoNeeding(first.lastTags())));
        fleet.runFor(ofSeconds(15));
        assertEquals(0, depot.shown().size());

        depot.acceptLoss();

        fleet.runFor(ofSeconds(15));
        assertTrue(fleet.at("witness").shown().containsAll(fleet.clients().saved()), fleet::toString);
        finish();
    }
}
