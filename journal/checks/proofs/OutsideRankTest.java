package tideline.simulator.scripted.scope;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** One stamp is a day ahead. A second clock, 50 s fast, follows it. The scoped train covers both writes. */
class OutsideRankTest extends Script {
    @RepeatedTest(SEEDS)
    void aWriteWithinTheScopeOutranksWhatItCovers() {
        overwrite("in");
    }

    @RepeatedTest(SEEDS)
    void aWriteOutsideTheScopeOutranksWhatItCovers() {
        overwrite("out");
    }

    private void overwrite(String id) {
        Machine depot = addDepots(2).getFirst();
        Machine fast = fleet.addTrain("fast", "depot-1");
        Machine second = fleet.addTrain("second", "depot-1");
        Machine scoped = fleet.addScopedTrain("scoped", RangeSet.parse(List.of("notes/in")), "depot-1");
        fleet.converge();
        Runnable back = fleet.network().isolate(fast);
        fleet.runFor(ofSeconds(15));
        fast.jumpWallClock(ofDays(1).toMillis());
        save(fast, Op.PUT, Merge.LATEST, id, Field.of("a", "1"));
        fast.jumpWallClock(-ofDays(1).toMillis());
        back.run();
        fleet.runUntil(() -> second.shown().containsAll(fast.shown()));
        second.jumpWallClock(ofSeconds(50).toMillis());
        save(second, Op.PUT, Merge.LATEST, id, Field.of("a", "2"));
        fleet.runUntil(() -> scoped.shown().containsAll(second.shown()));

        save(scoped, Op.PUT, Merge.LATEST, id, Field.of("a", "3"));
        finish();

        assertEquals(List.of(Field.of("a", "3")), read(depot, id).body());
    }
}
