package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.Lineage;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Write;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;

class ParcelKeepingTest extends Script {
    private Machine depot;
    private Machine train;

    @RepeatedTest(SEEDS)
    void eachParcelNeedsAllThatItsWriterHadShown() {
        writeInATunnel();

        for (Parcel parcel : parcels()) {
            for (Write write : parcel.blocks().getFirst().writes()) {
                WriteSet needed = fleet.ledger().claimedBy(parcel.needs().union(parcel.lastTags()));
                assertTrue(
                        needed.containsAll(fleet.ledger().pastOf(fleet.ledger().numberOf(write))));
            }
        }
        finish();
    }

    @RepeatedTest(SEEDS)
    void eachCommitsHashFollowsFromTheOneBefore() {
        writeInATunnel();

        List<Parcel> parcels = parcels();
        for (int i = 1; i < parcels.size(); i++) {
            assertEquals(parcels.get(i - 1).hashAfter(), parcels.get(i).hashBefore());
            assertNotEquals(parcels.get(i).hashBefore(), parcels.get(i).hashAfter());
        }
    }

    @RepeatedTest(SEEDS)
    void theOutboxEmptiesOnceItsWritesAreSafeAndFlushed() {
        writeInATunnel();
        finish();

        fleet.runFor(BEYOND_RETENTION);

        assertEquals(List.of(), parcels());
    }

    @RepeatedTest(1)
    void aCommitThatAPowerCutInterruptsAtAnyPointIsEitherGoneOrHasItsParcel() {
        int operations = 0;
        for (boolean survived = false; !survived; operations++) {
            writeInATunnel();
            train.cutPowerAfter(operations);
            save(train, 3);
            survived = train.isUp();
            train.cutPower();
            train.start();

            assertUnsentWritesHaveParcels();
            assertEquals(ReplicaState.OFFLINE, train.state());
            finish();
        }
        assertTrue(operations > 5, operations + " operations");
    }

    @RepeatedTest(1)
    void aFolderWithoutAnOutboxIsMigratedThoughThePowerGoesAtAnyPoint() {
        int operations = 0;
        for (boolean survived = false; !survived; operations++) {
            writeInATunnel();
            removeOutbox();
            train.cutPowerAfter(operations);
            train.start();
            survived = train.isUp();
            train.cutPower();
            train.start();

            assertUnsentWritesHaveParcels();
            finish();
        }
        assertTrue(operations > 20, operations + " operations");
    }

    @RepeatedTest(1)
    void aFolderWithoutAnOutboxServesReadsOnAFullDiskAndIsMigratedOnceThereIsRoom() {
        for (int roomBytes = 0; roomBytes < 60_000; roomBytes = 2 * roomBytes + 50) {
            writeInATunnel();
            removeOutbox();
            train.leaveRoomFor(roomBytes);
            train.start();
            assertTrue(train.shown().containsAll(fleet.clients().saved()));
            save(train, 1);

            train.freeDisk();
            fleet.runFor(ofSeconds(2));

            assertUnsentWritesHaveParcels();
            finish();
        }
    }

    @RepeatedTest(SEEDS)
    void rotInOneCopyIsFoundAndRepairedWhileTheReplicaRuns() {
        writeInATunnel();
        train.restartWith(train.settings().withTuning(TUNING.withScrubRate(10_000)));
        String segment = outboxFiles().getFirst();
        train.disk().flipBit(segment, 30);

        fleet.runFor(ofSeconds(300));

        assertTrue(wasReported(ReplicaEvent.OutboxRepaired.class));
        assertEquals(List.of(), openOutbox().damaged());
    }

    /** Between writes of the depot's, so that the train's commits have different needs. */
    private void writeInATunnel() {
        startAfresh();
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        for (int i = 0; i < 3; i++) {
            save(depot, 4);
            save(train, 2);
        }
        fleet.converge();
        fleet.network().isolate(train);
        for (int i = 0; i < 20; i++) {
            save(train, 5);
        }
    }

    private void assertUnsentWritesHaveParcels() {
        WriteSet inParcels = WriteSet.of(parcels().stream()
                .flatMap(parcel -> parcel.blocks().stream())
                .flatMap(block -> block.writes().stream())
                .mapToInt(fleet.ledger()::numberOf));
        assertTrue(inParcels.containsAll(train.held().minus(depot.held())));
        assertTrue(fleet.ledger().claimedBy(openOutbox().shown()).containsAll(train.held()));
    }

    private void removeOutbox() {
        train.kill();
        outboxFiles().forEach(train.disk()::delete);
        train.disk().syncFolder();
    }

    private List<String> outboxFiles() {
        return train.disk().list().stream()
                .filter(name -> name.startsWith(DiskImage.OUTBOX))
                .toList();
    }

    private List<Parcel> parcels() {
        List<Parcel> parcels = new ArrayList<>();
        openOutbox().forEach(entry -> parcels.add(entry.parcel()));
        return parcels;
    }

    private Outbox openOutbox() {
        return Outbox.open(train.backUp().outboxFolder(), new Lineage(), 1 << 20);
    }
}
