package tideline.simulator.scripted.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

/** A link that is up for three seconds in six, and carries less in that time than one message holds. */
class FlappingLinkTest extends Script {
    private static final NetworkRoute RADIO = NetworkRoute.slow(4);
    private static final int LARGE_VALUE_BYTES = 15_000;

    private Machine depot;
    private Machine train;

    @BeforeEach
    void keepLogsForLong() {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
    }

    @RepeatedTest(SEEDS)
    void anUploadKeepsWhatCrossed() {
        link();
        whileApart(() -> saveLargeValues(train));
        flap();
        assertMostBytesAreProgress(train, depot);
    }

    @RepeatedTest(SEEDS)
    void aDeltaKeepsWhatCrossed() {
        link();
        whileApart(() -> saveLargeValues(depot));
        flap();
        assertMostBytesAreProgress(depot, train);
    }

    /** Small blocks are joined for the wire, and a join that took in the newer writes would never be the same twice. */
    @RepeatedTest(SEEDS)
    void smallWritesCrossThoughTheirSendersGoOnWriting() {
        fleet.tune(SyncTuning.DEFAULT);
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 1 << 20));
        link();
        whileApart(() -> {
            for (int i = 0; i < 60; i++) {
                saveValue(train, "up" + i, 500);
                saveValue(depot, "down" + i, 500);
            }
        });
        WriteSet saved = fleet.clients().saved();
        writeEvery(ofSeconds(6));
        keepWriting(train, depot);
        flap();

        fleet.runFor(ofSeconds(60));

        assertTrue(train.shown().containsAll(saved), fleet::toString);
        assertTrue(depot.shown().containsAll(saved), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aSnapshotKeepsWhatCrossed() {
        fleet.limitLogs(new LogLimits(RETENTION.toMillis(), 1 << 30, 2_000));
        link();
        whileApart(() -> {
            saveLargeValues(depot);
            fleet.runFor(BEYOND_RETENTION);
        });
        flap();
        runUntilCaughtUp(train);
        finish();

        assertEquals(1, snapshotsInstalled());
        assertTrue(wasReported(ReplicaEvent.PayloadResumed.class));
    }

    @RepeatedTest(SEEDS)
    void aDeltaStillSwitchesToCompactedThoughNoAnswerGetsPastItsMessagesInTime() {
        fleet.tune(new SyncTuning(10, 8_000, 8_000, 0, 8, 2, 10_000, 0));
        link();
        whileApart(() -> {
            for (int i = 0; i < 200; i++) {
                saveValue(depot, "hot", 1_000);
            }
        });
        flap();
        runUntilCaughtUp(train);
        finish();

        assertEquals(1, train.status().received().compacted());
        assertTrue(train.status().received().writes() < 100);
    }

    @RepeatedTest(SEEDS)
    void aMessageThatArrivedWholeButWasCutOffBeforeItWasLoggedIsNotSentAgain() {
        link();
        whileApart(() -> saveValue(depot, "large", LARGE_VALUE_BYTES));
        train.slowDown(Lane.LIVE, 500);
        runUntilReceived(
                train,
                1,
                message -> message instanceof Message.Writes writes
                        && !writes.blocks().isEmpty());
        long before = train.status().received().bytes();
        List.copyOf(train.sockets()).forEach(Socket::reset);
        fleet.runFor(ofMillis(1));
        assertEquals(0, train.status().received().writes());
        runUntilCaughtUp(train);

        assertTrue(train.status().received().bytes() - before < LARGE_VALUE_BYTES / 4);
        finish();
    }

    private void link() {
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
    }

    private void whileApart(Runnable action) {
        Runnable exit = fleet.network().isolate(train);
        fleet.runFor(ofSeconds(11));
        action.run();
        exit.run();
    }

    private void flap() {
        fleet.network().setRoute(train, depot, RADIO);
        fleet.network().flap(train, depot, ofSeconds(3), ofSeconds(3));
    }

    private void saveLargeValues(Machine machine) {
        for (int i = 0; i < 4; i++) {
            saveValue(machine, machine.settings().name() + i, LARGE_VALUE_BYTES);
        }
    }

    private void saveValue(Machine machine, String id, int incompressibleBytes) {
        byte[] noise = new byte[incompressibleBytes];
        fleet.random().nextBytes(noise);
        save(
                machine,
                Op.PUT,
                Merge.LATEST,
                id,
                Field.of("noise", "\"" + HexFormat.of().formatHex(noise) + "\""));
    }

    private void assertMostBytesAreProgress(Machine sender, Machine receiver) {
        long before = receiver.status().received().bytes();
        long logged = sender.status().log().bytes() - receiver.status().log().bytes();
        runUntilCaughtUp(receiver);
        long crossed = receiver.status().received().bytes() - before;

        assertTrue(logged > 0.7 * crossed, () -> crossed + " bytes crossed for " + logged);
        finish();
    }
}
