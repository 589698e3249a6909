package tideline.simulator.scripted.catchup;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.wire.Message;

/** A train's depot offers only a snapshot, and the signal fails while the train asks its other depot for a delta. */
class DeltaSearchTest extends Script {
    private Machine wholeLog;
    private Machine train;

    @RepeatedTest(SEEDS)
    void aSearchThatIsCutIsMadeAgain() {
        fallBehindTheShortLog();

        cutASearch();
        runUntilSnapshotIsOffered();

        finish();
        assertEquals(0, snapshotsInstalled(), "snapshots");
    }

    @RepeatedTest(SEEDS)
    void butALinkThatComesAndGoesGetsItsSnapshot() {
        fallBehindTheShortLog();
        cutASearch();
        cutASearch();
        long scansBefore = scans();

        runUntilSnapshotIsOffered();
        fleet.runFor(ofMillis(900));

        assertTrue(scans() > scansBefore);
        finish();
    }

    private void fallBehindTheShortLog() {
        Machine shortLog = fleet.addDepot("depot-1");
        fleet.limitLogs(new LogLimits(100 * RETENTION.toMillis(), 1 << 30, 2_000));
        wholeLog = fleet.addDepot("depot-2", "depot-1");
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        keepWriting(shortLog);
        fleet.runFor(ofSeconds(3));
        keepInTunnel(BEYOND_RETENTION.multipliedBy(2), train);
    }

    private void cutASearch() {
        runUntilSnapshotIsOffered();
        keepInTunnel(ofSeconds(20), train);
    }

    private void runUntilSnapshotIsOffered() {
        Runnable answers = fleet.network().separate(train, wholeLog);
        runUntilReceived(train, 1, Message.VerdictReply.class::isInstance);
        answers.run();
    }
}
