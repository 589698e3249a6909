package tideline.simulator.scripted.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;

/**
 * A train loses its store in a tunnel, and replaces a record's limit. Meanwhile its depot changes that record's crew, which is
 * all that a third writer had set there.
 */
class BlindWriteBesideOthersTest extends Script {
    private static final Field NEW = Field.of("limit", "80");

    private Machine depot;
    private Machine train;

    @BeforeEach
    void replaceTheLimitBlindly() {
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(depot, Op.PUT, Merge.KEEP, "line", Field.of("limit", "20"));
        fleet.converge();
        save(fleet.at("witness"), Op.PATCH, Merge.KEEP, "line", Field.of("crew", "1"));
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        finish();
        fleet.network().isolate(train);
        train.loseStore();
        train.start();
        save(train, Op.PATCH, Merge.KEEP, "line", NEW);
        assertEquals(ReplicaState.RESTORING, train.state());
    }

    @RepeatedTest(SEEDS)
    void settingAnotherFieldLeavesNoConflict() {
        var crew = Field.of("crew", "2");
        save(depot, Op.PATCH, Merge.KEEP, "line", crew);

        finish();

        assertOnly(crew, NEW);
    }

    /** The record does not show whether the removed value had hidden the old limit. */
    @RepeatedTest(SEEDS)
    void removingAnotherFieldLeavesTheOldValueAsAConflict() {
        save(depot, Op.PATCH, Merge.KEEP, "line", Field.tombstone("crew"));

        finish();

        assertEquals(List.of(NEW), read(train, "line").body());
        assertEquals(
                List.of(Field.of("limit", "20")),
                read(train, "line").conflicts().stream()
                        .map(each -> each.field())
                        .toList());
    }

    private void assertOnly(Field... body) {
        assertEquals(List.of(body), read(train, "line").body());
        assertEquals(List.of(), read(train, "line").conflicts(), "the replaced value stays as a conflict");
    }
}
