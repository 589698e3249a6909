package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.Violation;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Forgery;
import tideline.simulator.world.Machine;
import tideline.simulator.world.StolenTrain;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;

/** A thief with a train's certificate tries every forgery. The ledger fails the run if any replica takes one. */
class StolenTrainTest extends Script {
    private static final List<Forgery> FALSE_CONTENTS =
            List.of(Forgery.NEXT_TICK, Forgery.MOVED_SEAL, Forgery.ALTERED_PART, Forgery.PARCEL, Forgery.SNAPSHOT);

    private List<Machine> depots;
    private Machine train;
    private Machine neighbour;

    @RepeatedTest(SEEDS)
    void noForgeryIsTakenByADepot() {
        build(2);

        tryEveryForgeryAt(depots.getFirst());
    }

    @RepeatedTest(SEEDS)
    void noForgeryIsTakenByADepotThatIsCutOffWhileTheWritersGoOn() {
        build(2);
        fleet.network().isolate(depots.getLast());
        keepWriting(train, depots.getFirst());

        tryEveryForgeryAt(depots.getLast());
    }

    /** It waits for no other depot before a train's signed map counts. */
    @RepeatedTest(SEEDS)
    void noForgeryIsTakenByAFleetsOnlyDepot() {
        build(1);
        tryEveryForgeryAt(depots.getFirst());
    }

    @RepeatedTest(SEEDS)
    void noForgeryIsTakenByANeighbourInATunnel() {
        build(1);
        fleet.cutOffFromDepots(List.of(train, neighbour));
        keepWriting(train, neighbour);

        tryEveryForgeryAt(neighbour);
    }

    @RepeatedTest(SEEDS)
    void aDepotThatHasJustBeenCutOffTakesNoFalseContentsUnderTagsThatAnotherHasSignedFor() {
        build(3);
        for (Forgery forgery : FALSE_CONTENTS) {
            Runnable heal = fleet.network().isolate(depots.getLast());
            tryRealTagAt(depots.getLast(), forgery);
            heal.run();
            fleet.converge();
        }
        finish();
    }

    @RepeatedTest(SEEDS)
    void aNeighbourInATunnelTakesNoFalseContentsUnderTagsThatADepotHasSignedFor() {
        build(1);
        fleet.cutOffFromDepots(List.of(train, neighbour));
        FALSE_CONTENTS.forEach(forgery -> tryRealTagAt(neighbour, forgery));
        finish();
    }

    @RepeatedTest(SEEDS)
    void theUnsettledWritesOfARetiredDepotOpenNoDoorToForgeries() {
        for (Forgery forgery : FALSE_CONTENTS) {
            startAfresh();
            build(3);
            Machine dead = depots.getFirst();
            Machine victim = depots.getLast();
            depots.subList(1, 3).forEach(fleet.network()::isolate);
            save(dead, 2);
            fleet.runFor(ofSeconds(12));
            fleet.network().heal();
            List.of(train, neighbour).forEach(fleet.network()::isolate);

            var thief = new StolenTrain(fleet, victim, "stolen-1", forgery, ProtocolVersions.NEWEST);
            thief.useMapsOnDiskOf(train, dead);
            dead.kill();
            fleet.runFor(ofSeconds(15));
            fleet.retire(dead.toString(), victim);
            fleet.runFor(ofSeconds(120));

            assertTrue(thief.hasForged());
        }
    }

    @RepeatedTest(SEEDS)
    void acceptingALossLetsInNoForgeryThatIsWaiting() {
        build(1);
        var thief = new StolenTrain(fleet, depots.getFirst(), "stolen-1", Forgery.NEXT_TICK, ProtocolVersions.NEWEST);
        fleet.runUntil(thief::hasForged);
        fleet.runFor(ofSeconds(20));

        depots.getFirst().acceptLoss();
        fleet.runFor(ofSeconds(8));
        thief.hangUp();
        fleet.revokeWithNewDigest("stolen-1");
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatHasForgottenTheFeatureLevelTakesNoForgedWrite() {
        build(1);
        Machine depot = depots.getFirst();
        fleet.cutOffFromDepots(List.of(train, neighbour));
        depot.restore(DiskImage.blank());
        depot.start();
        fleet.runFor(ofSeconds(1));
        save(depot, 1);
        depot.restartWith(depot.settings());
        assertEquals(ReplicaState.RESTORING, depot.state());

        for (Forgery forgery : List.of(Forgery.NEXT_TICK, Forgery.NEW_CLOCK, Forgery.PARCEL, Forgery.SNAPSHOT)) {
            tryAt(depot, forgery, ProtocolVersions.NEWEST);
        }
        finish();
    }

    /** The control, which shows that the forgeries are well formed and that the ledger sees them. */
    @RepeatedTest(1)
    void withoutCertificatesEachForgeryOfAWriteSucceeds() {
        for (Forgery forgery : List.of(
                Forgery.NEXT_TICK,
                Forgery.PARCEL,
                Forgery.NEW_CLOCK,
                Forgery.TAKEN_CLOCK_ID,
                Forgery.SELF_SEALED,
                Forgery.BAD_SIGNATURE,
                Forgery.MOVED_SEAL,
                Forgery.ALTERED_PART,
                Forgery.UNUSED_TICKS)) {
            startAfresh();
            Machine depot = fleet.addDepot("depot-1");
            Machine writer = fleet.addTrain("train-1", "depot-1");
            fleet.converge();
            save(writer, 3);
            fleet.converge();

            var violation =
                    assertThrows(Violation.class, () -> tryAt(depot, forgery, ProtocolVersions.NEWEST), forgery.name());
            assertTrue(violation.getMessage().contains("nobody made"), forgery + ": " + violation.getMessage());
        }
    }

    private void build(int depotCount) {
        fleet.issueCertificates();
        depots = addDepots(depotCount);
        fleet.neighbours(List.of("train-1", "train-2"));
        train = fleet.addTrain("train-1", "depot-1");
        neighbour = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        fleet.machines().forEach(machine -> save(machine, 3));
        fleet.converge();
    }

    private void tryEveryForgeryAt(Machine victim) {
        assertTrue(StolenTrain.isGuarded(fleet, victim));
        for (Forgery forgery : Forgery.values()) {
            tryAt(victim, forgery, ProtocolVersions.OLDEST);
            tryAt(victim, forgery, ProtocolVersions.NEWEST);
        }
        finish();
    }

    private void tryRealTagAt(Machine victim, Forgery forgery) {
        save(depots.getFirst(), 2);
        String name = "stolen-" + fleet.nowMillis();
        var thief = new StolenTrain(fleet, victim, name, forgery, ProtocolVersions.NEWEST);
        thief.useMapOf(depots.getFirst());
        fleet.runUntil(thief::hasForged);
        fleet.runFor(ofSeconds(40));
        thief.hangUp();
        fleet.revokeWithNewDigest(name);
    }

    private void tryAt(Machine victim, Forgery forgery, int version) {
        String name = "stolen-" + fleet.nowMillis();
        var thief = new StolenTrain(fleet, victim, name, forgery, version);
        fleet.runUntil(thief::hasForged);
        fleet.runFor(ofSeconds(8));
        thief.hangUp();
        fleet.revokeWithNewDigest(name);
    }
}
