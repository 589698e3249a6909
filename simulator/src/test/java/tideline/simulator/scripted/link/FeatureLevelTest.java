package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;

/** A fleet with certificates begins on the previous release, and is upgraded while it writes. */
class FeatureLevelTest extends Script {
    private List<Machine> depots;
    private Machine engine;
    private Machine coach;
    private Machine parked;

    @BeforeEach
    void startOnThePreviousRelease() {
        fleet.issueCertificates();
        fleet.speak(ProtocolVersions.OLDEST);
        depots = addDepots(2);
        parked = fleet.addTrain("parked", "depot-2");
        fleet.neighbours(List.of("engine", "coach"));
        engine = fleet.addTrain("engine", "depot-1");
        coach = fleet.addTrain("coach", "depot-1");
        fleet.converge();
    }

    @RepeatedTest(10)
    void theLevelRisesWithTheLastUpgradeInAnyOrder() {
        keepWriting(engine, coach, depots.getLast());
        List<Machine> order = new ArrayList<>(fleet.machines());
        Collections.shuffle(order, fleet.random());

        for (Machine machine : order) {
            assertEveryLevelIs(0);
            upgrade(machine);
        }

        assertEveryLevelIs(1);
        finish();
        assertFalse(wasReported(ReplicaEvent.WritesUnsigned.class));
    }

    @RepeatedTest(SEEDS)
    void aTrainThatIsAwayIsNamedAndHoldsTheLevelBackUntilItIsRetired() {
        fleet.network().isolate(parked);
        List.of(depots.getFirst(), depots.getLast(), engine, coach).forEach(this::upgrade);
        fleet.runFor(ofSeconds(15));
        assertEquals(List.of("parked"), depots.getFirst().status().featureLevelAwaits());

        fleet.retire("parked", depots.getLast());
        fleet.runFor(ofSeconds(10));

        assertEquals(1, coach.status().featureLevel());
    }

    @RepeatedTest(SEEDS)
    void aRetiredTrainOfThePreviousReleaseStillDeliversItsOwnWritesAndIsServed() {
        aTrainThatIsAwayIsNamedAndHoldsTheLevelBackUntilItIsRetired();
        save(parked, 5);
        save(engine, 5);

        finish();
    }

    /** The engine takes the coach's writes unsigned while the fleet is mixed, and the coach then stays away. */
    @RepeatedTest(SEEDS)
    void theLevelWaitsForATrainThatMayBeCarryingUnsignedWrites() {
        List.of(depots.getFirst(), depots.getLast(), engine, coach).forEach(this::upgrade);
        fleet.cutOffFromDepots(List.of(coach));
        Runnable leaveTunnel = fleet.cutOffFromDepots(List.of(engine));
        save(coach, 3);
        runUntilCaughtUp(engine);
        fleet.network().isolate(coach);
        save(engine, 3);
        upgrade(parked);
        assertEquals(List.of("coach", "engine"), depots.getFirst().status().featureLevelAwaits());

        leaveTunnel.run();
        fleet.runFor(ofSeconds(30));

        assertTrue(depots.getLast().shown().containsAll(engine.held()), fleet::toString);
        assertEquals(List.of("coach"), depots.getFirst().status().featureLevelAwaits());
    }

    /** The engine took them unsigned, and the coach never meets a depot. */
    @RepeatedTest(SEEDS)
    void theWritesOfARetiredCoachThatMissedTheRiseStillReachTheDepots() {
        List.of(depots.getFirst(), depots.getLast(), engine, coach).forEach(this::upgrade);
        fleet.cutOffFromDepots(List.of(coach));
        Runnable leaveTunnel = fleet.cutOffFromDepots(List.of(engine));
        save(coach, 3);
        upgrade(parked);
        fleet.runFor(ofSeconds(15));
        List.of("engine", "coach").forEach(name -> fleet.retire(name, depots.getFirst()));
        fleet.runFor(ofSeconds(5));
        assertEquals(1, depots.getFirst().status().featureLevel());

        leaveTunnel.run();
        fleet.runFor(ofSeconds(30));

        assertTrue(depots.getLast().shown().containsAll(coach.held()), fleet::toString);
    }

    @RepeatedTest(SEEDS)
    void theLevelComesBackToADepotThatHasLostItsDisk() {
        List.copyOf(fleet.machines()).forEach(this::upgrade);

        depots.getFirst().restore(DiskImage.blank());
        finish();

        assertEveryLevelIs(1);
    }

    private void upgrade(Machine machine) {
        machine.restartSpeaking(ProtocolVersions.NEWEST);
        fleet.runFor(ofSeconds(8));
    }

    private void assertEveryLevelIs(int level) {
        fleet.machines().forEach(machine -> assertEquals(level, machine.status().featureLevel(), machine::toString));
    }
}
