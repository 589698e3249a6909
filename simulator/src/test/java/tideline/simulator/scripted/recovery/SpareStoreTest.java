package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.store.api.StoreDamagedException;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message;
import tideline.sync.wire.SpareMessage;

/** A store has a bad block, and the logs no longer reach back. It must serve until its replacement is on the disk. */
class SpareStoreTest extends Script {
    private List<Machine> depots;
    private Machine train;
    private Machine damaged;
    private boolean isReplaced;

    @BeforeEach
    void addFleet() {
        addFleetWithDepots(2);
    }

    private void addFleetWithDepots(int count) {
        depots = addDepots(count);
        train = fleet.addTrain("train-1", depots.stream().map(Machine::toString).toArray(String[]::new));
        fleet.converge();
        keepWriting(depots.getFirst(), depots.getLast(), train);
        fleet.runFor(BEYOND_RETENTION);
        damaged = train;
        isReplaced = false;
        fleet.listen((machine, event) -> {
            if (event instanceof ReplicaEvent.StoreGivenUp) {
                fleet.timeline().after(0, () -> {
                    if (machine.isUp()) {
                        machine.replaceStore();
                        isReplaced = true;
                    }
                });
            }
        });
    }

    @RepeatedTest(SEEDS)
    void aTrainIsNeverRestoringWhileItsStoreIsReplacedUnderLoad() {
        noteDamage();
        serveUntil(() -> isReplaced);
        finish();
        assertEquals(List.of(), train.salvage());
    }

    @RepeatedTest(SEEDS)
    void replacingADepotsStoreCostsNoOtherReplicaASnapshot() {
        damaged = depots.getFirst();
        noteDamage();
        serveUntil(() -> isReplaced);
        finish();
        assertEquals(0, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void aTrainThatLosesItsLinkInMidTransferGoesOnServing() {
        for (var away : List.of(ofSeconds(20), BEYOND_RETENTION)) {
            startAfresh();
            addFleet();
            beginSlowTransfer();
            Runnable leaveTunnel = fleet.network().isolate(train);
            long untilMillis = fleet.nowMillis() + away.toMillis();
            serveUntil(() -> fleet.nowMillis() >= untilMillis);
            assertFalse(isReplaced);

            leaveTunnel.run();
            serveUntil(() -> isReplaced);
            finish();
        }
    }

    @RepeatedTest(SEEDS)
    void aTransferThatOneDepotBeganIsFinishedByAnother() {
        List<Machine> sources = new ArrayList<>();
        fleet.network().eavesdrop((from, _, message) -> {
            if (message instanceof Message.Chunk && !sources.contains(from)) {
                sources.add(from);
            }
        });
        beginSlowTransfer();
        fleet.network().separate(train, sources.getFirst());
        serveUntil(() -> isReplaced);
        assertEquals(2, sources.size());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainThatLosesItsLinkAfterTheLastChunkReplacesItsStoreInTheTunnel() {
        noteDamage();
        runUntilReceived(train, 1, Message.SnapshotSent.class::isInstance);
        fleet.network().isolate(train);
        serveUntil(() -> isReplaced);
        long untilMillis = fleet.nowMillis() + 10_000;
        serveUntil(() -> fleet.nowMillis() >= untilMillis);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aLinkOnWhichTheTrainIsNotHeardCostsItNoStore() {
        depots.forEach(depot -> fleet.network().block(train, depot));
        noteDamage();
        fleet.runFor(ofSeconds(60));
        assertFalse(wasReported(ReplicaEvent.StoreGivenUp.class));
    }

    @RepeatedTest(1)
    void aPowerCutAtAnyPointOnlyDelaysTheReplacement() {
        for (int operations = 0; operations < 300; operations += 20) {
            startAfresh();
            addFleet();
            noteDamage();
            runUntilReceived(train, 1, Message.Chunk.class::isInstance);
            train.cutPowerAfter(operations);
            serveUntil(() -> isReplaced || !train.isUp());
            fleet.endFaults();
            if (!isReplaced) {
                noteDamage();
                serveUntil(() -> isReplaced);
            }
            finish();
        }
    }

    @RepeatedTest(SEEDS)
    void aDiskWithNoRoomForASecondStoreGivesUpTheFirstBeforehand() {
        keepWriting(depots.getFirst());
        train.leaveRoomFor(0);
        noteDamage();
        fleet.runUntil(() -> wasReported(ReplicaEvent.StoreGivenUp.class));
        train.freeDisk();
        fleet.runUntil(() -> isReplaced);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aHalfFilledSpareStoreIsDeletedIfTheDamageHasGone() {
        beginSlowTransfer();
        assertTrue(hasSpareFiles());
        train.kill();
        train.start();
        finish();
        assertFalse(hasSpareFiles());
    }

    @RepeatedTest(SEEDS)
    void aDepotWhoseSourceFailsAsksAnotherAtOnce() {
        fleet.addDepot("depot-3", "depot-1", "depot-2");
        finish();
        damaged = depots.getFirst();
        List<Machine> asked = new ArrayList<>();
        fleet.network().eavesdrop((_, to, message) -> {
            if (message instanceof SpareMessage.ForSpareStore) {
                asked.add(to);
            }
        });
        noteDamage();
        fleet.runUntil(() -> !asked.isEmpty());
        asked.getFirst().kill();
        fleet.runFor(ofSeconds(2));

        assertTrue(asked.getLast().isUp(), asked::toString);
    }

    @RepeatedTest(SEEDS)
    void aTrainAsksAgainAtOnceWhenItsDepotLosesAChunkOfAPreparedSnapshot() {
        startAfresh();
        fleet.prepareSnapshots(true);
        fleet.clients().use(600, 20);
        addFleet();
        noteDamage();
        runUntilReceived(train, 1, Message.End.class::isInstance);
        long endedMillis = fleet.nowMillis();
        runUntilReceived(train, 1, Message.Chunk.class::isInstance);
        assertTrue(fleet.nowMillis() - endedMillis < 1_000);
        serveUntil(() -> isReplaced);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aFleetsOnlyDepotFillsItsSpareStoreFromATrainUnderTls() {
        startAfresh();
        fleet.issueCertificates();
        addFleetWithDepots(1);
        damaged = depots.getFirst();
        noteDamage();
        serveUntil(() -> isReplaced);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotTakesNoSpareStoreFromATrainWhileAnotherDepotIsOutOfReach() {
        startAfresh();
        fleet.issueCertificates();
        addFleet();
        fleet.network().isolate(depots.getLast());
        damaged = depots.getFirst();
        noteDamage();
        fleet.runFor(ofSeconds(90));
        assertFalse(wasReported(ReplicaEvent.StoreGivenUp.class));
    }

    private boolean hasSpareFiles() {
        return train.disk().list().stream().anyMatch(name -> name.startsWith("spare/"));
    }

    private void beginSlowTransfer() {
        depots.forEach(depot -> fleet.network().setRoute(depot, train, NetworkRoute.slow(5)));
        noteDamage();
        runUntilReceived(train, 20, Message.Chunk.class::isInstance);
    }

    private void noteDamage() {
        damaged.replica().noteDamage(new StoreDamagedException("a bad block"));
    }

    private void serveUntil(BooleanSupplier goal) {
        fleet.runUntil(() -> {
            assertFalse(damaged.isUp() && damaged.state() == ReplicaState.RESTORING);
            return goal.getAsBoolean();
        });
    }
}
