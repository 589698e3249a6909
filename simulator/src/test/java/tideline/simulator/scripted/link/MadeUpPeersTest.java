package tideline.simulator.scripted.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.FleetView;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.wire.Message;
import tideline.sync.wire.ReportChanges;
import tideline.sync.wire.Sighting;

/** A caller with a stolen key can claim what it likes of the fleet, and to be a new process on every link. */
class MadeUpPeersTest extends Script {
    @RepeatedTest(1)
    void madeUpNamesAreNotListedWithoutEndAndPushOutNoRealOne() {
        List<Machine> depots = addDepots(2);
        fleet.addTrain("train-1", "depot-2");
        fleet.converge();
        fleet.runFor(ofSeconds(2));

        var thief = new Thief(depots.getFirst(), Role.DEPOT, 1);
        for (int instance = 1; instance <= 15; instance++) {
            thief.say(new Message.Report(madeUpReport(instance)));
        }
        fleet.runFor(ofSeconds(3));

        for (Machine depot : depots) {
            List<String> listed = depot.replica().fleetView().orElseThrow().replicas().stream()
                    .map(FleetView.Member::name)
                    .toList();
            assertEquals(ReportChanges.MOST_SIGHTINGS, listed.size());
            assertTrue(listed.containsAll(List.of("depot-1", "depot-2", "train-1")));
        }
    }

    @RepeatedTest(1)
    void aPeerThatKeepsDiallingAsANewProcessHoldsFewLeasesAndOnlyForAMinuteAfterwards() {
        Machine depot = addDepotWithWitness();
        fleet.converge();
        save(depot, 50);
        fleet.converge();

        for (int instance = 1; instance <= 200; instance++) {
            var thief = new Thief(depot, Role.TRAIN, instance);
            thief.say(new Message.Request(1, ClockMap.EMPTY, ClockMap.EMPTY, 0, 0));
            fleet.runFor(ofMillis(50));
            thief.hangUp();
        }
        assertEquals(4, depot.status().log().leases());

        fleet.runFor(ofSeconds(61));
        assertEquals(0, depot.status().log().leases());
    }

    private static ReportChanges madeUpReport(int instance) {
        var build = new Sighting.Build(Role.TRAIN, 0, 3, null);
        var progress = new Sighting.Progress(ReplicaState.CURRENT, 0, 0, null);
        List<Sighting> sightings = IntStream.range(0, ReportChanges.MOST_SIGHTINGS - 100)
                .mapToObj(i -> "a".repeat(50) + i + "-" + instance)
                .map(name -> new Sighting(name, Sighting.Presence.GONE, 0, build, progress))
                .toList();
        return new ReportChanges("stolen", new ReportChanges.Edition(instance, 1), 0, 0, List.of(), sightings);
    }
}
