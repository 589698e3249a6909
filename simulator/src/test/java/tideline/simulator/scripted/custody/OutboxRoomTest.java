package tideline.simulator.scripted.custody;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Role;

/** Outboxes on small disks drain once links heal, while clients go on writing and nobody makes room. */
class OutboxRoomTest extends Script {
    private static final int OUTBOX_BYTES = 60_000;

    private Machine first;
    private Machine second;
    private Machine train;

    @RepeatedTest(SEEDS)
    void aTrainWhoseDiskFilledInATunnelLetsItsSettledParcelsGo() {
        keepLogsForADay();
        build();
        fleet.network().isolate(train);
        saveLarge(train, 3);
        train.leaveRoomFor(-10_000);
        save(first, 20);
        keepWriting(train);
        fleet.runUntil(() -> train.status().diskFull());

        healAndRequireCatchUp();

        assertFalse(train.status().diskFull());
        finish();
    }

    @RepeatedTest(SEEDS)
    void partedDepotsConvergeThoughEachOutboxIsBeyondItsShare() {
        build();
        Machine other = fleet.addTrain("train-2", "depot-2");
        fleet.converge();
        fleet.network().separate(first, second);
        fillOutboxes(train, other);
        fleet.runFor(BEYOND_RETENTION);
        first.leaveRoomFor(OUTBOX_BYTES);
        second.leaveRoomFor(OUTBOX_BYTES);
        keepWriting(first, second, train, other);

        healAndRequireCatchUp();

        finish();
    }

    @RepeatedTest(SEEDS)
    void partedDepotsConvergeThoughTheirClientsHaveFilledBothDisks() {
        build();
        fleet.network().isolate(train);
        fleet.network().separate(first, second);
        Stream.of(first, second).forEach(depot -> saveLarge(depot, 10));
        first.leaveRoomFor(-10_000);
        second.leaveRoomFor(-10_000);
        keepWriting(first, second);
        fleet.runUntil(() -> first.status().diskFull() && second.status().diskFull());

        healAndRequireCatchUp();

        finish();
    }

    /** Their logs have been cut, so the writes go as parcels, and there is room to park only one offer at a time. */
    @RepeatedTest(SEEDS)
    void depotsThatAreShortOfRoomDoNotRestBetweenParcels() {
        build();
        fleet.addTrain("train-2", "depot-2");
        fleet.converge();
        fleet.network().separate(first, second);
        Stream.of(first, second).forEach(depot -> saveLarge(depot, 150));
        fleet.runFor(BEYOND_RETENTION.multipliedBy(3));
        first.leaveRoomFor(150_000);
        second.leaveRoomFor(150_000);

        healAndRequireCatchUp();
        finish();
    }

    @RepeatedTest(SEEDS)
    void aReplacedDepotRestoresWithoutRoomForTheOtherDepotsOutbox() {
        build();
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().isolate(second);
        fillOutboxes(train);
        second.restore(DiskImage.blank());
        second.start();
        fleet.runFor(ofSeconds(2));
        second.leaveRoomFor(3 * OUTBOX_BYTES / 2);
        keepWriting(first, train);

        healAndRequireCatchUp();

        finish();
    }

    /** A depot of build d8a37b6d ends no snapshot until the other has parked all its parcels. */
    @RepeatedTest(SEEDS)
    void aReplacedDepotParksAnOutboxThatTakesAFifthOfItsDisk() {
        build();
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().isolate(second);
        saveLarge(train, 40);
        fleet.runFor(ofSeconds(20));
        long outboxBytes = first.status().outbox().outboxBytes();
        second.restore(DiskImage.blank());
        second.start();
        fleet.runFor(ofSeconds(2));
        second.leaveRoomFor(10 * outboxBytes);
        first.slowDown(Lane.BULK, 3_000, 4_000);
        fleet.network().heal();
        fleet.runUntil(() -> second.status().outbox().outboxBytes() >= outboxBytes * 0.9);
        first.repair();
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotWhoseShareIsSpentSaysSoAndKeepsItsLog() {
        keepLogsForADay();
        build();
        fleet.network().isolate(second);
        long logStart = first.process().log().extent().start();
        first.leaveRoomFor(3 * OUTBOX_BYTES);

        fillOutboxes(train);
        fleet.runFor(ofSeconds(20));

        assertFalse(wasReported(ReplicaEvent.DiskFull.class));
        assertEquals(logStart, first.process().log().extent().start());
        assertTrue(first.status().waitingFor().stream()
                .anyMatch(wait -> wait.message().contains("share of its disk")));
        healAndRequireCatchUp();
        assertEquals(0, snapshotsInstalled());
        finish();
    }

    @RepeatedTest(SEEDS)
    void uploadsThatWaitForTheShareDoNotKeepTheDepotsFromEachOther() {
        keepLogsForADay();
        build();
        for (int i = 2; i <= 12; i++) {
            fleet.addTrain("train-" + i, "depot-" + (1 + i % 2));
        }
        fleet.converge();
        fleet.network().separate(first, second);
        Stream.of(first, second).forEach(depot -> saveLarge(depot, 6));
        first.leaveRoomFor(200_000);
        second.leaveRoomFor(200_000);
        fleet.machinesThatAre(Role.TRAIN).forEach(each -> saveLarge(each, 1));
        fleet.runFor(ofSeconds(20));

        healAndRequireCatchUp();

        finish();
    }

    private void saveLarge(Machine writer, int times) {
        for (int i = 0; i < times; i++) {
            byte[] noise = new byte[20_000];
            fleet.random().nextBytes(noise);
            save(
                    writer,
                    Op.PUT,
                    Merge.LATEST,
                    "photo",
                    Field.of("v", '"' + Base64.getEncoder().encodeToString(noise) + '"'));
        }
    }

    private void keepLogsForADay() {
        fleet.limitLogs(new LogLimits(86_400_000, 1 << 30, 2_000));
    }

    private void build() {
        fleet.clients().use(10, 100);
        List<Machine> depots = addDepots(2);
        first = depots.getFirst();
        second = depots.getLast();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, 3);
        fleet.converge();
    }

    private void fillOutboxes(Machine... writers) {
        writeEvery(ofMillis(20));
        keepWriting(writers);
        fleet.runUntil(() ->
                Stream.of(writers).allMatch(writer -> writer.status().outbox().outboxBytes() >= OUTBOX_BYTES));
        keepWriting();
        writeEvery(ofMillis(500));
    }

    private void healAndRequireCatchUp() {
        WriteSet saved = fleet.clients().saved();
        fleet.network().heal();
        fleet.runFor(ofSeconds(60));
        for (Machine machine : fleet.machines()) {
            assertTrue(machine.shown().containsAll(saved), () -> machine + " is behind in " + fleet);
            assertTrue(machine.status().outbox().outboxBytes() < OUTBOX_BYTES / 2, machine + " keeps its outbox");
        }
    }
}
