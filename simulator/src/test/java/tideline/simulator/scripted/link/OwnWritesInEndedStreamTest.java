package tideline.simulator.scripted.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;

class OwnWritesInEndedStreamTest extends Script {
    private static final int COMMIT_MILLIS = 200;

    private Machine depot;
    private Machine train;
    private long stream;

    /** The depot streams a blind write back while the train is admitting it, and the stream ends before that copy's commit. */
    @RepeatedTest(SEEDS)
    void anOwnWriteThatComesBackInAStreamWhichEndsBeforeLoggingItDoesNotCountAsUnsent() {
        for (int pauseMillis = 0; pauseMillis <= 3 * COMMIT_MILLIS; pauseMillis += COMMIT_MILLIS / 2) {
            startAfresh();
            WriteSet needs = startRefillWithABlindWrite();
            Runnable resume = holdStreamUntilShown(needs);
            fleet.runFor(ofMillis(pauseMillis));
            resume.run();
            WriteSet own = fleet.ledger().writtenBy("train-1", fleet.clients().saved());
            fleet.runUntil(() -> train.held().containsAll(own));

            depot.sockets().getLast().send(new Codec().encode(new Message.End(stream)));
            runUntilCaughtUp(train);
            fleet.runFor(ofSeconds(10));

            assertEquals(0, train.status().unsentWrites(), "after a pause of " + pauseMillis + " ms");
            finish();
        }
    }

    /** Returns what the write follows. In the depot's log, other writes lie between those and it. */
    private WriteSet startRefillWithABlindWrite() {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        // Messages that are not part of a backlog wait a moment for others to share their commit.
        fleet.tune(new SyncTuning(1_000, 100, 65_536, 0, 8, 2, 45_000, 0));
        depot = addDepots(2).getFirst();
        train = fleet.addTrain("train-1", "depot-1");
        keepWriting(depot);
        fleet.runFor(ofSeconds(5));
        finish();
        runUntilOutboxIsEmpty(train);
        WriteSet needs = train.shown();

        train.loseStore();
        train.salvage()
                .forEach(log -> log.list().stream()
                        .filter(name -> name.matches("[0-9].*"))
                        .forEach(log::delete));
        for (int write = 0; write < 30; write++) {
            save(depot, 1);
        }
        Runnable leaveTunnel = fleet.network().isolate(train);
        train.start();
        save(train, Op.PUT, Merge.KEEP, "crack", Field.of("limit", "80"));
        train.slowDown(Lane.COMMIT, COMMIT_MILLIS, COMMIT_MILLIS + 1);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(3));
        leaveTunnel.run();
        return needs;
    }

    private Runnable holdStreamUntilShown(WriteSet needs) {
        fleet.network().eavesdrop((_, to, message) -> {
            if (to == train && message instanceof Message.Writes writes) {
                stream = writes.stream();
            }
        });
        runUntilReceived(train, 1, sent -> sent instanceof Message.Writes writes && writes.through() >= needs.size());
        Runnable resume = fleet.network().block(depot, train);
        fleet.network().resetRoute(depot, train);
        fleet.runUntil(() -> train.shown().containsAll(needs));
        return resume;
    }
}
