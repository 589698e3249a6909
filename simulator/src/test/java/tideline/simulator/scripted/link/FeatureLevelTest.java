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
import tideline.sync.host.Lane;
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

    /** The old depot signed nothing, and the train has no neighbours. */
    @RepeatedTest(SEEDS)
    void theLevelWaitsForATrainThatMayBeCarryingADeadDepotsWrites() {
        Machine old = depots.getFirst();
        Machine survivor = depots.getLast();
        fleet.neighbours(List.of());
        Machine carrier = fleet.addTrain("carrier", "depot-1", "depot-2");
        fleet.converge();
        List.of(engine, coach).forEach(train -> scrapAndRetire(train, old));
        Runnable returnToOld = fleet.network().separate(carrier, old);
        List.of(survivor, parked, carrier).forEach(this::upgrade);
        assertEquals(List.of("depot-1"), survivor.status().featureLevelAwaits());

        fleet.network().separate(survivor, old);
        fleet.network().separate(survivor, carrier);
        returnToOld.run();
        save(old, 3);
        fleet.runUntil(() -> carrier.held().containsAll(old.held()));
        scrapAndRetire(old, survivor);
        save(carrier, 3);

        finish();
        fleet.runFor(ofSeconds(10));
        assertEveryLevelIs(1);
    }

    /** It took them on the previous release, so it has no parcels of them. Its upload takes several seconds. */
    @RepeatedTest(SEEDS)
    void theLevelWaitsForWhatATrainCarriedBeforeItsUpgrade() {
        Runnable leaveYard = fleet.cutOffFromDepots(List.of(engine, coach));
        save(coach, 30);
        fleet.runUntil(() -> engine.held().containsAll(coach.held()));
        List.of(depots.getFirst(), depots.getLast(), parked).forEach(this::upgrade);
        scrapAndRetire(coach, depots.getFirst());
        upgrade(engine);

        List.of(Lane.LIVE, Lane.BULK).forEach(lane -> engine.slowDown(lane, 5_000, 6_000));
        leaveYard.run();
        fleet.runUntil(() -> depots.getFirst().status().featureLevel() == 1);

        assertTrue(depots.getFirst().held().containsAll(engine.held()), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void theLevelWaitsForAnOldTrainThatIsKnownOnlyByItsWrites() {
        Machine wagon = upgradeAllButAnUncoupledWagon();
        assertEquals(List.of("wagon"), depots.getFirst().status().featureLevelAwaits());

        save(wagon, 3);
        fleet.network().heal();
        fleet.runUntil(() -> depots.getLast().shown().containsAll(wagon.held()));

        upgrade(wagon);
        fleet.runFor(ofSeconds(10));
        assertEveryLevelIs(1);
    }

    @RepeatedTest(SEEDS)
    void anOldTrainThatIsKnownOnlyByItsWritesCanBeRetired() {
        scrapAndRetire(upgradeAllButAnUncoupledWagon(), depots.getFirst());

        assertEveryLevelIs(1);
    }

    @RepeatedTest(SEEDS)
    void anOldDepotHoldsTheLevelBackWhileItWaitsForANewKey() {
        List.of(depots.getFirst(), engine, coach).forEach(this::upgrade);
        scrapAndRetire(parked, depots.getFirst());

        fleet.revokeWithNewDigest(depots.getLast().certificate());
        fleet.runFor(ofSeconds(15));

        assertEquals(List.of("depot-2"), depots.getFirst().status().featureLevelAwaits());
        scrapAndRetire(depots.getLast(), depots.getFirst());
        assertEveryLevelIs(1);
    }

    @RepeatedTest(SEEDS)
    void theLevelComesBackToADepotThatHasLostItsDisk() {
        List.copyOf(fleet.machines()).forEach(this::upgrade);

        depots.getFirst().restore(DiskImage.blank());
        finish();

        assertEveryLevelIs(1);
    }

    @RepeatedTest(SEEDS)
    void anOnlyDepotThatIsReplacedDuringTheUpgradeIsRefilledByAnUpgradedTrain() {
        startAfresh();
        fleet.issueCertificates();
        fleet.speak(ProtocolVersions.OLDEST);
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(depot, 5);
        fleet.converge();
        train.stateRole(false);
        upgrade(train);

        depot.restore(DiskImage.blank());
        upgrade(depot);

        finish();
        assertEquals(5, depot.held().size());
        fleet.runFor(ofSeconds(10));
        assertEveryLevelIs(1);
    }

    /** The wagon lists no depot, so no depot has ever met it. */
    private Machine upgradeAllButAnUncoupledWagon() {
        Machine wagon = fleet.addTrain("wagon");
        fleet.runFor(ofSeconds(10));
        save(wagon, 3);
        fleet.runUntil(() -> depots.getFirst().held().containsAll(wagon.held()));
        fleet.network().isolate(wagon);
        // Unlike a real train of the previous release, a simulated one saves a roster.
        List.of(engine, coach).forEach(train -> train.restore(DiskImage.blank()));
        fleet.runFor(ofSeconds(10));
        List.of(depots.getFirst(), depots.getLast(), engine, coach, parked).forEach(this::upgrade);
        return wagon;
    }

    private void scrapAndRetire(Machine machine, Machine depot) {
        fleet.scrap(machine);
        fleet.runFor(ofSeconds(30));
        fleet.retire(machine.settings().name(), depot);
        fleet.runFor(ofSeconds(10));
    }

    private void upgrade(Machine machine) {
        machine.restartSpeaking(ProtocolVersions.NEWEST);
        fleet.runFor(ofSeconds(8));
    }

    private void assertEveryLevelIs(int level) {
        fleet.machines().forEach(machine -> assertEquals(level, machine.status().featureLevel(), machine::toString));
    }
}
