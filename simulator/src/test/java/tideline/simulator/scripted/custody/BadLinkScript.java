package tideline.simulator.scripted.custody;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** The words for cases in which a train carries others' writes over a bad link. */
abstract class BadLinkScript extends Script {
    Machine depot;
    Machine writer;
    Machine carrier;

    @BeforeEach
    void keepLogsForLong() {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 1 << 16));
    }

    /** Returns the tunnel's exit. */
    Runnable putTwoNeighboursInATunnel() {
        depot = addDepots(2).getFirst();
        fleet.neighbours(List.of("train-1", "train-2"));
        writer = fleet.addTrain("train-1", "depot-1");
        carrier = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        Runnable exit = fleet.cutOffFromDepots(List.of(writer, carrier));
        fleet.runFor(Duration.ofSeconds(11));
        return exit;
    }

    void saveNoise(Machine machine, String id, int incompressibleBytes) {
        byte[] noise = new byte[incompressibleBytes];
        fleet.random().nextBytes(noise);
        save(
                machine,
                Op.PUT,
                Merge.LATEST,
                id,
                Field.of("noise", "\"" + HexFormat.of().formatHex(noise) + "\""));
    }

    void assertCatchesUpWithin(Duration limit, Machine machine) {
        assertWithin(limit, () -> machine.shown().containsAll(fleet.clients().saved()));
    }

    void assertWithin(Duration limit, BooleanSupplier goal) {
        long deadline = fleet.nowMillis() + limit.toMillis();
        fleet.runUntil(() -> goal.getAsBoolean() || fleet.nowMillis() > deadline);
        assertTrue(goal.getAsBoolean(), () -> "not within " + limit + ": " + fleet);
    }
}
