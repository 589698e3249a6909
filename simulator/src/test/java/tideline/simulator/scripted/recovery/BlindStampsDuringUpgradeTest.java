package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.host.FeatureLevel;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;

/** One member speaks the previous link version, so there are neither substamps nor origins. */
class BlindStampsDuringUpgradeTest extends Script {
    private static final Field FIRST = Field.of("aspect", "1");
    private static final Field SECOND = Field.of("aspect", "2");

    @RepeatedTest(SEEDS)
    void blindWritesOutrankAStampFromFarAheadOnlyInItsOwnRecord() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine fast = fleet.addTrain("fast", "depot-1");
        fleet.speak(ProtocolVersions.NEWEST - 1);
        fleet.foundAt(fleet.addDepot("old", "depot-1"));
        fleet.converge();
        fast.jumpWallClock(ofHours(10).toMillis());
        save(fast, Op.PUT, Merge.LATEST, "ahead", Field.of("aspect", "0"));
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        finish();
        fleet.network().isolate(train);
        train.loseStore();
        train.start();

        save(train, Op.PUT, Merge.LATEST, "ahead", FIRST);
        save(train, Op.PUT, Merge.LATEST, "ahead", SECOND);
        save(train, Op.PUT, Merge.LATEST, "signal", FIRST);
        assertEquals(ReplicaState.RESTORING, train.state());
        fleet.runFor(ofSeconds(5));
        save(depot, Op.PUT, Merge.LATEST, "signal", SECOND);
        finish();

        assertEquals(FeatureLevel.MIXED, depot.status().featureLevel());
        assertEquals(List.of(SECOND), read(depot, "ahead").body());
        assertEquals(List.of(SECOND), read(depot, "signal").body());
    }
}
