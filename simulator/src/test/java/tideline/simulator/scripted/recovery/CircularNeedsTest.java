package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.outbox.Parcel;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** Two replicas logged concurrent writes in opposite orders, and a depot is left with one parcel from each. */
class CircularNeedsTest extends Script {
    @RepeatedTest(SEEDS)
    void acceptingTheLossFreesParcelsThatWaitForEachOtherAndKeepsTrueCausesFirst() {
        Machine depot = addDepotWithWitness();
        Machine other = fleet.addTrain("other", "depot-1");
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine first = fleet.addTrain("train-1", "depot-1");
        Machine second = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        fleet.cutOffFromDepots(List.of(first, second, other));
        Parcel cause = parcelOf(first);
        runUntilCaughtUp(second);
        Parcel effect = parcelOf(second);
        Parcel concurrent = parcelOf(other);
        depot.process().outbox().keep(List.of(effect, after(effect, concurrent), after(concurrent, cause)));
        retireAt(depot, "train-1", "train-2", "other");
        assertEquals(3, depot.status().outbox().parkedWrites());
        List<Parcel> freed = new ArrayList<>();
        depot.process().outbox().listen(entry -> freed.add(entry.parcel()));

        depot.acceptLoss();
        fleet.runFor(ofSeconds(15));

        assertEquals(fleet.clients().saved(), fleet.at("witness").shown(), fleet::toString);
        freed.removeIf(parcel -> !parcel.lacksNeeds() || !parcel.lastTags().equals(effect.lastTags()));
        assertEquals(List.of(), freed);
        finish();
    }

    /** A parcel that is made again from a damaged log can need the writes of its writer's next run, and so itself. */
    @RepeatedTest(SEEDS)
    void andThoseThatWaitForALaterClockOfTheirWriter() {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        Parcel first = parcelOf(train);
        Parcel second = parcelOf(train);
        train.kill();
        train.start();
        Parcel later = parcelOf(train);
        depot.process().outbox().keep(List.of(later, after(later, first), after(later, second)));
        retireAt(depot, "train-1");

        depot.acceptLoss();
        fleet.runFor(ofSeconds(15));

        assertEquals(fleet.clients().saved(), fleet.at("witness").shown(), fleet::toString);
    }

    private Parcel parcelOf(Machine writer) {
        save(writer, 1);
        List<Parcel> parcels = new ArrayList<>();
        writer.process().outbox().forEach(entry -> parcels.add(entry.parcel()));
        return parcels.getLast();
    }

    /** As a replica makes it of a stream's writes, if it has logged the earlier parcel. */
    private static Parcel after(Parcel earlier, Parcel later) {
        return Parcel.of(earlier.needs().union(earlier.lastTags()), later.blocks());
    }
}
