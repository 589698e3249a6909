package tideline.simulator.scripted.scope;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.Scope;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.SyncTuning;

/** A depot's index of its log by key. The audits compare every slice with the writes that it should have. */
class RangeIndexTest extends Script {
    private static final int MISSED = 200;

    private Machine depot;
    private Machine other;
    private Machine train;
    private int saved;

    @BeforeEach
    void link() {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        fleet.tune(new SyncTuning(10, 4_000, 4_000, 0, 8, 2, 45_000, 0)
                .withLongGap(new SyncTuning.LongGap(2 * MISSED, 60_000)));
        List<Machine> depots = addDepots(2);
        depot = depots.getFirst();
        other = depots.getLast();
        train = fleet.addScopedTrain("train-1", Scope.parse(List.of("notes/0")), "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        fleet.runFor(ofSeconds(11));
    }

    @RepeatedTest(SEEDS)
    void aBacklogComesFromTheIndexThoughNoScopedTrainWasLinked() {
        write(MISSED);
        long decodedBefore = depot.status().sent().repackedWrites();
        comeBack();

        assertTrue(depot.replica().writesFromIndex() > MISSED * 0.75);
        assertTrue(depot.status().sent().repackedWrites() - decodedBefore < MISSED * 0.25);
        assertEquals(List.of(), filesOf(other), "a depot with no scoped trains keeps no index");
    }

    @RepeatedTest(SEEDS)
    void aRestartedDepotUsesItsIndexAndGoesOnWithIt() {
        write(MISSED / 2);
        depot.kill();
        depot.start();
        write(MISSED / 2);
        comeBack();

        assertTrue(depot.replica().writesFromIndex() > MISSED * 0.75);
    }

    @RepeatedTest(SEEDS)
    void aStretchWithADamagedHeadComesFromTheLog() {
        comeBackAfter(file -> depot.disk().flipBit(file, 20));
    }

    @RepeatedTest(SEEDS)
    void aStretchWithDamagedRowsComesFromTheLog() {
        comeBackAfter(file -> {
            // The scope's keys sort first, and so their rows follow the head.
            int headBytes = ByteBuffer.wrap(depot.disk().readAll(file)).getInt();
            depot.disk().flipBit(file, 2 * Integer.BYTES + headBytes);
        });
    }

    @RepeatedTest(SEEDS)
    void aStretchThatIsMissingComesFromTheLog() {
        comeBackAfter(depot.disk()::delete);
    }

    @RepeatedTest(SEEDS)
    void aStretchThatTheDiskRefusesComesFromTheLog() {
        comeBackAfter(file -> depot.disk().refuseReadsAt(file, 10));
    }

    @RepeatedTest(SEEDS)
    void anIndexOfAnotherLogIsNotUsed() {
        Machine second = fleet.addScopedTrain("train-2", Scope.parse(List.of("notes/0")), "depot-2");
        fleet.runFor(ofSeconds(3));
        fleet.network().isolate(second);
        fleet.network().separate(depot, other);
        fleet.runFor(ofSeconds(11));
        // The logs get blocks of the same sizes at the same positions, with other writes.
        write(MISSED / 2);
        for (int write = 0; write < MISSED / 2; write++) {
            save(other, Op.PUT, Merge.LATEST, write % 10 + "-" + write, Field.of("v", "" + write));
        }
        fleet.runFor(ofSeconds(3));
        assertEquals(filesOf(depot), filesOf(other));
        assertFalse(filesOf(other).isEmpty());

        other.kill();
        filesOf(depot).forEach(name -> other.disk().replace(name, depot.disk().readAll(name)));
        other.start();
        fleet.runFor(ofSeconds(2));

        assertEquals(List.of(), filesOf(other));
        fleet.network().heal();
        finish();
        assertNotNull(read(second, "0-10"));
    }

    @RepeatedTest(SEEDS)
    void theIndexKeepsOnlyWhatAShortGapNeeds() {
        write(MISSED);
        List<String> early = filesOf(depot);
        fleet.runFor(ofSeconds(61));
        assertEquals(early, filesOf(depot));

        write(2 * MISSED + 1);

        assertFalse(filesOf(depot).isEmpty());
        assertTrue(filesOf(depot).stream().noneMatch(early::contains));
    }

    @RepeatedTest(SEEDS)
    void theIndexGivesWayWellBeforeTheDiskIsFull() {
        write(MISSED);
        assertFalse(filesOf(depot).isEmpty());

        depot.leaveRoomFor(1 << 29);
        fleet.runFor(ofSeconds(6));
        write(MISSED / 2);

        assertEquals(List.of(), filesOf(depot));
        comeBack();
    }

    private void write(int writes) {
        for (int write = 0; write < writes; write++, saved++) {
            save(depot, Op.PUT, Merge.LATEST, saved % 10 + "." + saved, Field.of("v", "" + saved));
        }
        fleet.runFor(ofSeconds(3));
    }

    private void comeBackAfter(Consumer<String> damage) {
        write(MISSED);
        String file = filesOf(depot).stream()
                .sorted(Comparator.comparingLong(RangeIndexTest::startOf))
                .toList()
                .get(2);
        damage.accept(file);
        comeBack();
        fleet.runFor(ofSeconds(1));

        assertFalse(filesOf(depot).contains(file));
        assertTrue(depot.replica().writesFromIndex() > MISSED / 4);
    }

    private void comeBack() {
        fleet.network().heal();
        runUntilCaughtUp(train);
        for (int write = 0; write < saved; write += 10) {
            assertNotNull(read(train, "0." + write));
        }
        finish();
    }

    private static long startOf(String name) {
        return Long.parseLong(name.replaceAll("[^0-9]", ""));
    }

    private static List<String> filesOf(Machine machine) {
        return machine.disk().list().stream()
                .filter(name -> name.startsWith(DiskImage.RANGE_INDEX))
                .toList();
    }
}
