package tideline.simulator.scripted.counters;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.world.Machine;

class RefusedUpdateTest extends CounterScript {
    @RepeatedTest(SEEDS)
    void theRequestsThatShareItsCommitDoNotEachNeedOneOfTheirOwn() {
        Machine depot = addDepotWithWitness();
        fleet.converge();
        var text = new Key("defects", "D1");
        send(depot, text, Field.of("n", "\"none\""));
        fleet.runUntil(fleet.clients()::allAnswered);
        long beganMillis = fleet.nowMillis();

        for (int request = 0; request <= 300; request++) {
            send(depot, request == 100 ? text : new Key("notes", ID), inc(1));
        }

        fleet.runUntil(fleet.clients()::allAnswered);
        assertTrue(fleet.nowMillis() - beganMillis < 700);
        finish();
        requireEverywhere("n", "300");
    }

    private void send(Machine machine, Key key, Field field) {
        fleet.clients().write(machine, List.of(new Edit(Op.PATCH, Merge.KEEP, key, List.of(field), List.of())));
    }
}
