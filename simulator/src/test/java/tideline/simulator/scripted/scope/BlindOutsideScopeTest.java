package tideline.simulator.scripted.scope;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.Scope;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.BlindOutsideScopeException;
import tideline.sync.model.WriteOutcome;

class BlindOutsideScopeTest extends Script {
    private static final Field UNSEEN = Field.of("limit", "20");

    @RepeatedTest(SEEDS)
    void aDamagedTrainRefusesOnlyTheWriteThatWouldEraseAValueItHasNeverSeen() {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addScopedTrain("train-1", Scope.parse(List.of("notes/in")), "depot-1");
        fleet.converge();
        save(depot, Op.PUT, Merge.KEEP, "out", UNSEEN);
        fleet.converge();
        Runnable leaveTunnel = fleet.network().isolate(train);
        train.loseStoreAndSlices();
        train.start();

        List<WriteOutcome> refused = new ArrayList<>();
        List<WriteOutcome> saved = new ArrayList<>();
        train.loop().run(() -> {
            train.replica().write(List.of(patch("in", Merge.KEEP)), saved::add);
            train.replica().write(List.of(patch("out", Merge.KEEP)), refused::add);
            train.replica().write(List.of(patch("out-too", Merge.LATEST)), saved::add);
        });
        fleet.runUntil(() -> refused.size() + saved.size() == 3);
        leaveTunnel.run();
        finish();

        assertEquals(List.of(UNSEEN), read(depot, "out").body());
        assertInstanceOf(
                BlindOutsideScopeException.class,
                assertInstanceOf(WriteOutcome.Failed.class, refused.getFirst()).cause());
        saved.forEach(outcome -> assertInstanceOf(WriteOutcome.Saved.class, outcome));
    }

    private static Edit patch(String id, Merge merge) {
        return new Edit(Op.PATCH, merge, new Key("notes", id), List.of(Field.of("limit", "80")), List.of());
    }
}
