package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.SyncTuning;

/** What does and does not make a train change depot when machines are short of cores. */
class StarvationTest extends Script {
    private Machine home;
    private List<Machine> trains;

    @BeforeEach
    void addFleet() {
        fleet.tune(SyncTuning.DEFAULT);
        List<Machine> depots = addDepots(2);
        home = depots.getFirst();
        trains = IntStream.rangeClosed(1, 3)
                .mapToObj(number -> fleet.addTrain("train-" + number, "depot-1", "depot-2"))
                .toList();
        fleet.converge();
        keepWriting(depots.getLast(), trains.getFirst());
    }

    @RepeatedTest(SEEDS)
    void slowWorkAndShortStallsEndNoLink() {
        for (Machine machine : fleet.machines()) {
            List.of(Lane.values()).forEach(lane -> machine.slowDown(lane, 20_000));
        }

        for (Machine machine : List.of(home, trains.getFirst(), home)) {
            stall(machine, ofSeconds(8));
        }

        assertFalse(wasReported(ReplicaEvent.LinkDown.class));
    }

    @RepeatedTest(SEEDS)
    void aTrainThatStallsComesBackToItsDepot() {
        stall(trains.getFirst(), ofSeconds(15));

        assertEquals(List.of("depot-1", "depot-1", "depot-1"), depotsInUse());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatStallsLosesAllItsTrainsAndTheyNeedNoSnapshot() {
        stall(home, ofSeconds(15));

        assertEquals(List.of("depot-2", "depot-2", "depot-2"), depotsInUse());
        finish();
        assertEquals(0, snapshotsInstalled());
    }

    private void stall(Machine machine, Duration time) {
        machine.loop().pause();
        fleet.runFor(time);
        machine.loop().resume();
        fleet.runFor(ofSeconds(5));
    }

    private List<String> depotsInUse() {
        return trains.stream()
                .flatMap(train -> train.status().links().stream())
                .filter(ReplicaStatus.Link::up)
                .map(ReplicaStatus.Link::peer)
                .toList();
    }
}
