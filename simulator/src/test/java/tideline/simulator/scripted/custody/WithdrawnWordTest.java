package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Yard;
import tideline.simulator.world.Machine;
import tideline.sync.model.WriteOutcome;

/** What a replica says of other copies of a write, once its reason for believing in them has gone. */
class WithdrawnWordTest extends Yard {
    @RepeatedTest(SEEDS)
    void writesAreUnsentAgainOnceTheirOnlyOtherHolderIsRetired() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(depot, 1);
        fleet.converge();
        assertEquals(0, depot.status().unsentWrites());

        train.kill();
        retireAt(depot, "train-1");

        assertEquals(1, depot.status().unsentWrites());
        fleet.addTrain("train-2", "depot-1");
        fleet.runUntil(() -> depot.status().unsentWrites() == 0);
    }

    @RepeatedTest(SEEDS)
    void butNotIfAnotherMemberHoldsThem() {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(depot, 1);
        fleet.converge();

        train.kill();
        retireAt(depot, "train-1");

        assertEquals(0, depot.status().unsentWrites());
    }

    @RepeatedTest(SEEDS)
    void aFormerNeighboursWriteIsOnADepotOnlyOnceOneHasIt() {
        addDepots(2);
        List<Machine> trains = addYard(2, "depot-1");
        Machine carrier = trains.getFirst();
        Runnable reach = fleet.cutOffFromDepots(trains);
        fleet.runFor(ofSeconds(15));
        List<Tag> saved = new ArrayList<>();
        var edit = new Edit(Op.PUT, Merge.KEEP, new Key("notes", "n"), List.of(Field.of("status", "1")), List.of());
        fleet.clients()
                .write(trains.getLast(), List.of(edit), outcome -> saved.addAll(((WriteOutcome.Saved) outcome).tags()));
        fleet.runUntil(fleet.clients()::allAnswered);
        runUntilCaughtUp(carrier);
        Tag write = saved.getFirst();
        trains.getLast().kill();

        carrier.restartWith(carrier.settings().withNeighbours(List.of()));
        fleet.runFor(ofSeconds(5));
        assertFalse(isOnDepot(carrier, write));

        reach.run();
        fleet.runFor(ofSeconds(20));
        assertTrue(isOnDepot(carrier, write));
    }

    private static boolean isOnDepot(Machine machine, Tag write) {
        boolean[] answer = {false};
        machine.execute(() -> answer[0] = machine.replica().onDepots().test(write));
        return answer[0];
    }
}
