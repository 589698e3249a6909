package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.base.bytes.ByteWriter;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.host.FeatureLevel;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Codec;
import tideline.sync.wire.StateMessage.Standing;

/** A fleet with certificates begins on the previous release, and is upgraded while it writes. */
class FeatureLevelTest extends Script {
    private List<Machine> depots;
    private Machine engine;
    private Machine parked;

    @BeforeEach
    void startOnThePreviousRelease() {
        fleet.issueCertificates();
        fleet.speak(ProtocolVersions.OLDEST);
        depots = addDepots(2);
        parked = fleet.addTrain("parked", "depot-2");
        fleet.neighbours(List.of("engine", "coach"));
        engine = fleet.addTrain("engine", "depot-1");
        fleet.addTrain("coach", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(5));
    }

    @RepeatedTest(10)
    void theLevelIsTheHighestAfterTheLastUpgradeInAnyOrder() {
        keepWriting(engine, fleet.at("coach"), depots.getLast());
        List<Machine> order = new ArrayList<>(fleet.machines());
        Collections.shuffle(order, fleet.random());

        for (Machine machine : order) {
            assertEveryLevelIs(FeatureLevel.BASELINE);
            upgrade(machine);
        }

        assertEveryLevelIs(FeatureLevel.HIGHEST);
        finish();
        assertFalse(wasReported(ReplicaEvent.WritesUnsigned.class));
    }

    @RepeatedTest(SEEDS)
    void theLevelComesBackToADepotThatHasLostItsDisk() {
        upgrade(depots.getFirst());

        depots.getFirst().restore(DiskImage.blank());
        finish();

        assertEveryLevelIs(FeatureLevel.BASELINE);
    }

    @RepeatedTest(SEEDS)
    void aTrainThatIsUpgradedTooEarlyKeepsItsWritesUntilTheLevelHasRisen() {
        saveLevel(1, fleet.machines());
        upgrade(parked);
        save(parked, 5);
        save(depots.getLast(), 3);
        fleet.runFor(ofSeconds(30));

        assertEquals(ReplicaState.OFFLINE, parked.state());
        assertEquals(5, parked.held().size());
        assertEquals(5, parked.status().unsentWrites());
        assertEquals(3, depots.getLast().held().size());
        assertEveryLevelIs(1);
        assertSays(parked, "parked was upgraded before the fleet reached feature level 2");

        saveLevel(FeatureLevel.BASELINE, depots);
        finish();
        assertEquals(8, parked.held().size());
        assertEveryLevelIs(FeatureLevel.BASELINE);
    }

    @RepeatedTest(SEEDS)
    void aDepotThatIsUpgradedTooEarlyNeverRaisesTheLevel() {
        saveLevel(0, fleet.machines());
        upgrade(depots.getLast());
        upgrade(parked);
        save(parked, 5);
        fleet.runFor(ofSeconds(30));

        assertEquals(5, depots.getLast().held().size());
        assertEquals(0, depots.getFirst().held().size());
        assertEveryLevelIs(0);
    }

    @RepeatedTest(SEEDS)
    void aNewDiskTakesNoWritesFromAFleetBelowTheBaseline() {
        saveLevel(1, fleet.machines());
        save(depots.getLast(), 3);
        fleet.speak(ProtocolVersions.NEWEST);
        Machine newcomer = fleet.addTrain("newcomer", "depot-2");
        fleet.runFor(ofSeconds(30));

        assertEquals(0, newcomer.held().size());
        assertSays(newcomer, "feature_level_awaits");
    }

    @RepeatedTest(SEEDS)
    void noWritePassesToOrFromABuildBeforeThePreviousRelease() {
        fleet.network().rewrite((from, message, frame) -> {
            if (!from.equals(depots.getLast()) || !(message instanceof Standing sent)) {
                return frame;
            }
            var earlier = new ByteArrayOutputStream();
            var standing = new Standing(sent.sequence(), false, List.of(), List.of(), false, sent.yourCertificate());
            Arrays.stream(new Codec().encode(standing)).forEach(earlier::writeBytes);
            return earlier.toByteArray();
        });
        upgrade(parked);
        save(parked, 5);
        save(depots.getLast(), 3);
        fleet.runFor(ofSeconds(30));

        assertEquals(5, parked.held().size());
        assertEquals(3, depots.getLast().held().size());
        assertSays(parked, "depot-2 runs a build from before release 0.4.0");
    }

    /** As release 0.4.0 would have. */
    private void saveLevel(int level, List<Machine> machines) {
        for (Machine machine : machines) {
            fleet.network().isolate(machine);
            var root = machine.process().outbox().root();
            root.stage(FeatureLevel.KEY, new ByteWriter().varLong(level).toBytes());
        }
        fleet.runFor(ofSeconds(15));
        fleet.network().heal();
        fleet.runFor(ofSeconds(15));
    }

    private void upgrade(Machine machine) {
        machine.restartSpeaking(ProtocolVersions.NEWEST);
        fleet.runFor(ofSeconds(8));
    }

    private static void assertSays(Machine machine, String words) {
        String links = machine.status().links().toString();
        assertTrue(links.contains(words), links);
    }

    private void assertEveryLevelIs(int level) {
        fleet.machines().forEach(machine -> assertEquals(level, machine.status().featureLevel(), machine::toString));
    }
}
