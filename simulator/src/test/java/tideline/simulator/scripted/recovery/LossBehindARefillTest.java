package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message;

/**
 * Three depots in a chain lose their stores, and a train has the writes that have left their logs. A later write survives only
 * in the last depot's {@code salvage/}, and can be taken from there once that depot has been refilled.
 */
class LossBehindARefillTest extends Script {
    private Machine first;
    private Machine middle;
    private Machine last;
    private Machine train;

    @BeforeEach
    void loseEveryStore() {
        first = fleet.addDepot("depot-1", "depot-2");
        middle = fleet.addDepot("depot-2", "depot-1", "depot-3");
        last = fleet.addDepot("depot-3", "depot-2");
        train = fleet.addTrain("train-1", "depot-1");
        List<Machine> depots = List.of(first, middle, last);
        fleet.converge();
        save(first, 200);
        keepWriting(first);
        fleet.runFor(BEYOND_RETENTION);
        finish();
        fleet.network().isolate(train);
        save(first, Op.PUT, Merge.KEEP, "limit", Field.of("speed", "40"));
        depots.forEach(this::runUntilCaughtUp);
        depots.forEach(this::runUntilOutboxIsEmpty);
        List.of(first, middle)
                .forEach(depot -> depot.damageLog(log -> log.list().stream()
                        .filter(name -> name.matches("[0-9].*"))
                        .forEach(log::delete)));
        depots.forEach(Machine::loseStore);
        depots.forEach(Machine::start);
        fleet.runFor(ofSeconds(20));
    }

    @RepeatedTest(SEEDS)
    void itWaitsForWhatItsOwnWritesSetFreeAtADistantDepot() {
        fleet.network().heal();
        fleet.runUntil(() -> first.held().containsAll(train.held()));

        first.acceptLoss();

        assertNothingIsGivenUpAt(first);
    }

    @RepeatedTest(SEEDS)
    void andForThoseThatItFetchesMeanwhile() {
        linkTheTrain();

        first.acceptLoss();

        assertNothingIsGivenUpAt(first);
    }

    @RepeatedTest(SEEDS)
    void itTakesFromItsOwnSalvageWhatFollowsTheFetchedWrites() {
        linkTheTrain();

        last.acceptLoss();

        assertNothingIsGivenUpAt(last);
    }

    @RepeatedTest(SEEDS)
    void salvagedWritesThatCanFollowNothingDoNotHoldItUp() {
        retireAt(first, "train-1");
        first.acceptLoss();

        fleet.runFor(ofSeconds(10));
        assertEquals(ReplicaState.CURRENT, first.state());
        assertNull(read(first, "limit"));
    }

    @RepeatedTest(SEEDS)
    void commandsAtEveryDepotWaitForItToo() {
        keepWriting(first, train);
        fleet.listen((_, event) -> {
            if (event instanceof ReplicaEvent.ParcelsRescued rescued) {
                assertEquals(0, rescued.freed() + rescued.reissued());
            }
        });
        linkTheTrain();

        List.of(first, middle, last).forEach(Machine::acceptLoss);

        assertNothingIsGivenUpAt(first);
    }

    private void linkTheTrain() {
        fleet.network().heal();
        runUntilReceived(
                first,
                1,
                message -> message instanceof Message.VerdictReply reply
                        && reply.verdict().missingWrites() > 200);
    }

    private void assertNothingIsGivenUpAt(Machine depot) {
        fleet.runUntil(() -> depot.state() != ReplicaState.RESTORING);
        assertNotNull(read(depot, "limit"), "it denies a write that could be had");
        finish();
    }
}
