package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.wire.Message;

/** Replays one history again and again, and cuts the power one step, or one disk operation, later each time. */
class CrashPointsTest extends Script {
    private Machine train;

    @RepeatedTest(1)
    void aSnapshotInstallSurvivesAPowerCutAtEveryStep() {
        cutAtEveryStep(this::reachInstall, () -> snapshotsInstalled() > 0);
    }

    @RepeatedTest(1)
    void aSnapshotInstallSurvivesAPowerCutAtEveryDiskOperation() {
        cutAtEveryDiskOperation(this::reachInstall, () -> snapshotsInstalled() > 0);
    }

    @RepeatedTest(1)
    void aBacklogSurvivesAPowerCutAtEveryStep() {
        cutAtEveryStep(this::reachBacklog, this::hasAppliedBacklog);
    }

    @RepeatedTest(1)
    void aBacklogSurvivesAPowerCutAtEveryDiskOperation() {
        cutAtEveryDiskOperation(this::reachBacklog, this::hasAppliedBacklog);
    }

    private void cutAtEveryStep(Runnable reachStart, BooleanSupplier isOver) {
        int steps = 0;
        for (boolean over = false; !over; steps++) {
            reachStart.run();
            runSteps(steps);
            over = isOver.getAsBoolean();
            train.cutPower();
            finish();
        }
        assertTrue(steps > 10, steps + " steps");
    }

    private void cutAtEveryDiskOperation(Runnable reachStart, BooleanSupplier isOver) {
        int operations = 0;
        for (boolean survived = false; !survived; operations++) {
            reachStart.run();
            train.cutPowerAfter(operations);
            fleet.runUntil(() -> !train.isUp() || isOver.getAsBoolean());
            survived = train.isUp();
            finish();
        }
        assertTrue(operations > 10, operations + " operations");
    }

    /** The train has writes that the snapshot lacks, and goes on making more. */
    private void reachInstall() {
        leaveTunnelAfterWrites(RETENTION.plusSeconds(10).toSeconds());
        runUntilReceived(train, 1, Message.SnapshotSent.class::isInstance);
        fleet.clients().write(train, 2);
    }

    private void reachBacklog() {
        leaveTunnelAfterWrites(12);
        train.slowDown(Lane.APPLY, 25, 50);
        // From the first message on, since a log that has just been repacked sends it all in one.
        runUntilReceived(train, 1, message -> message instanceof Message.Writes writes && writes.backlog());
        fleet.clients().write(train, 2);
    }

    private void leaveTunnelAfterWrites(long seconds) {
        startAfresh();
        Machine depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        writeEvery(ofMillis(seconds * 30));
        keepWriting(depot, train);
        keepInTunnel(ofSeconds(seconds), train);
        keepWriting();
    }

    private boolean hasAppliedBacklog() {
        return train.shown().containsAll(fleet.at("depot-1").held());
    }
}
