package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.record.Merge.KEEP;
import static tideline.record.Merge.LATEST;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Socket;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.WriteOutcome;

/** What grew without bound for others. */
class BoundsTest extends Script {
    /** Qdrant 8105: clocks that never went away. */
    @RepeatedTest(1)
    void fiveHundredRestartsLeaveTheHandshakeAsSmallAsOneDoes() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, 1);
        long bytesAfterOne = bytesToRejoin(train);

        for (int restart = 0; restart < 500; restart++) {
            train.kill();
            train.start();
            save(train, 1);
        }

        assertTrue(bytesToRejoin(train) < bytesAfterOne * 1.2);
        assertEquals(1, depot.status().clockMapEntries());
    }

    /** MariaDB 4991: each connection scanned up to a gigabyte of log. */
    @RepeatedTest(1)
    void sevenHundredHandshakesReadNoLog() {
        fleet.limitLogs(new LogLimits(Long.MAX_VALUE / 4, 1 << 30, 2_000));
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        keepWriting(depot, train);
        fleet.runFor(ofSeconds(60));
        finish();
        fleet.runFor(ofSeconds(2));
        long readBefore = depot.disk().bytesRead();

        for (int handshake = 0; handshake < 700; handshake++) {
            List.copyOf(train.sockets()).forEach(Socket::reset);
            fleet.runUntil(() -> train.state() == ReplicaState.CURRENT);
        }

        assertEquals(readBefore, depot.disk().bytesRead());
    }

    @RepeatedTest(1)
    void aRequestThatCannotBeMadeIntoWritesFailsAloneAndSavesNothing() {
        Machine depot = addDepotWithWitness();
        fleet.converge();
        save(depot, 1);
        List<Edit> faulty = List.of(
                new Edit(Op.PUT, KEEP, new Key("notes", "sound"), List.of(Field.of("a", "1")), List.of()),
                new Edit(Op.PUT, KEEP, new Key("notes", "unsound"), List.of(Field.of("a", "{")), List.of()));
        List<WriteOutcome> outcomes = new ArrayList<>();

        // The first starts a commit, so the other three share the next.
        fleet.clients().write(depot, 1);
        fleet.clients().write(depot, 2);
        depot.process().loop().run(() -> depot.replica().write(faulty, outcomes::add));
        fleet.clients().write(depot, 3);
        fleet.runFor(ofSeconds(1));
        finish();

        assertTrue(outcomes.size() == 1 && outcomes.getFirst() instanceof WriteOutcome.Failed);
        assertEquals(7, fleet.clients().saved().size());
        assertNull(read(depot, "sound"));
    }

    /** Ceph 53729: a side structure that nothing trimmed. */
    @RepeatedTest(1)
    void afterASoakOfTunnelsAndSnapshotsNothingIsLeftBehind() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        writeEvery(ofSeconds(1));
        keepWriting(depots.get(1), train);
        for (int round = 0; round < 12; round++) {
            fleet.runFor(ofSeconds(1 + round % 3));
            keepInTunnel(ofSeconds(10 * round), train);
        }
        finish();

        fleet.runFor(BEYOND_RETENTION.plusSeconds(60));

        assertTrue(snapshotsInstalled() > 3);
        for (Machine machine : fleet.machines()) {
            assertEquals(0, machine.status().log().writes());
            assertEquals(0, machine.status().log().leases());
            assertEquals(0, machine.process().store().openSnapshots());
            assertTrue(machine.sockets().size() <= 2);
            List<String> files = new ArrayList<>(machine.disk().list());
            if (depots.contains(machine)) {
                // A depot also keeps its view of the fleet, which must not have grown with the tunnels.
                assertTrue(files.remove("fleet") && machine.disk().readAll("fleet").length < 300);
            }
            // Two copies each of the root and of one segment.
            List<String> outbox = files.stream()
                    .filter(name -> name.startsWith(DiskImage.OUTBOX))
                    .toList();
            assertTrue(outbox.size() == 4
                    && outbox.stream().allMatch(name -> machine.disk().sizeOf(name) < 20_000));
            files.removeAll(outbox);
            assertTrue(files.remove("open-spans") && machine.disk().sizeOf("open-spans") < 2_000);
            assertTrue(files.remove("memo-room") && machine.disk().sizeOf("memo-room") <= 8_192);
            assertTrue(files.size() <= 4, files::toString);
        }
    }

    /** CouchDB 1507: conflict trees grew with every write. */
    @RepeatedTest(1)
    void aHotRecordGrowsWithItsWritersAndNotWithItsWrites() {
        Machine depot = fleet.addDepot("depot-1");
        List<Machine> trains = IntStream.range(0, 10)
                .mapToObj(i -> fleet.addTrain("train-" + i, "depot-1"))
                .toList();
        fleet.converge();
        trains.forEach(fleet.network()::isolate);

        for (int round = 0; round < 30; round++) {
            for (Machine train : trains) {
                save(train, Op.PATCH, KEEP, "hot", Field.of("status", Integer.toString(round)));
                save(train, Op.PATCH, LATEST, "hot", Field.of("wear", Integer.toString(round)));
            }
        }

        finish();
        assertEquals(9, read(depot, "hot").conflicts().size());
        assertTrue(
                depot.process().store().shown().stateOf(new Key("notes", "hot")).bytes().length < 10 * 60);
    }

    private long bytesToRejoin(Machine train) {
        finish();
        runUntilOutboxIsEmpty(train);
        train.kill();
        train.start();
        fleet.runUntil(() -> train.state() == ReplicaState.CURRENT);
        fleet.runFor(ofSeconds(2));
        return train.status().received().bytes() + train.status().sent().bytes();
    }
}
