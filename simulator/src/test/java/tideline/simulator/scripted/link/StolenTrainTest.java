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

    @RepeatedTest(SEEDS)
    void noForgeryIsTakenByANeighbourInATunnel() {
        build(1);
        fleet.cutOffFromDepots(List.of(train, neighbour));
        keepWriting(train, neighbour);

        tryEveryForgeryAt(neighbour);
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
                Forgery.SELF_SIGNED_MAP)) {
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

    private void tryAt(Machine victim, Forgery forgery, int version) {
        String name = "stolen-" + fleet.nowMillis();
        var thief = new StolenTrain(fleet, victim, name, forgery, version);
        fleet.runUntil(thief::hasForged);
        fleet.runFor(ofSeconds(8));
        thief.hangUp();
        fleet.revokeWithNewDigest(name);
    }
}
