package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.wire.Message;

/** A train has the only copies of some writes, and can give them only as a snapshot. */
class OnlyCopiesTest extends StateScript {
    private static final Field NEW = Field.of("limit", "80");

    private Machine depot;

    @RepeatedTest(SEEDS)
    void revokedHalfSnapshot() {
        revokeInMidSnapshotAfter(() -> {});
    }

    @RepeatedTest(SEEDS)
    void revokedHalfSnapshotOfAnEarlierRun() {
        revokeInMidSnapshotAfter(() -> depot.restartWith(depot.settings()));
    }

    private void revokeInMidSnapshotAfter(Runnable event) {
        depot = fleet.addDepot("depot-2");
        Machine train = fleet.addTrain("train-1", "depot-2");
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        wipe(depot);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        runUntilReceived(depot, 3, Message.Chunk.class::isInstance);
        fleet.network().isolate(train);
        event.run();
        fleet.runFor(ofSeconds(15));
        assertTrue(depot.disk().list().contains("incoming-snapshot"));

        fleet.revokeWithNewDigest(train.certificate());
        fleet.runFor(ofSeconds(5));

        assertFalse(depot.disk().list().contains("incoming-snapshot"));
    }

    @RepeatedTest(SEEDS)
    @ExpectedToFail(bug = "N72", saying = "expected: not <null>")
    void coachOnlyInStore() {
        fleet.loseOutboxesWithLogs();
        damageUncoupledCoach().run();
        fleet.runFor(ofSeconds(120));

        save(fleet.at("coach"), Op.PUT, Merge.KEEP, "later", NEW);
        fleet.runFor(ofSeconds(120));

        assertNotNull(read(depot, "later"));
    }

    @RepeatedTest(SEEDS)
    void trainOnlyInStore() {
        fleet.loseOutboxesWithLogs();
        addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(train);

        leaveAWriteOnlyInTheStoreOf(train, NEW);

        finish();
    }

    @RepeatedTest(SEEDS)
    void trainOnlyInStoreTls() {
        fleet.issueCertificates();
        trainOnlyInStore();
    }

    /** The coach lists no depot. Returns the way to couple it to its engine again. */
    private Runnable damageUncoupledCoach() {
        depot = addDepotWithWitness();
        fleet.neighbours(List.of("witness"));
        fleet.addTrain("engine", "depot-1");
        fleet.neighbours(List.of("engine"));
        Machine coach = fleet.addTrain("coach", "depot-1");
        fleet.converge();
        ReplicaSettings was = coach.settings();
        coach.restartWith(new ReplicaSettings(was.name(), was.role(), was.address(), List.of(), was.fleet())
                .withNeighbours(was.neighbours())
                .withTuning(was.tuning())
                .withLinkVersion(was.linkVersion()));
        Runnable couple = fleet.network().isolate(coach);
        leaveAWriteOnlyInTheStoreOf(coach, Field.of("v", "1"));
        return couple;
    }

    private void leaveAWriteOnlyInTheStoreOf(Machine train, Field field) {
        long offset = train.process().log().extent().sizeBytes();
        save(train, Op.PUT, Merge.KEEP, "crack", field);
        train.process().store().flush();
        train.damageLog(log -> log.open("000000000001.log").write(offset, new byte[16]));
        train.start();
    }
}
