package tideline.simulator.scripted.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;

/** A depot dies, and only its trains have its last writes. No other depot can check what those trains bring. */
class DeadDepotTest extends Script {
    private static final int DEPOTS = 4;

    private Machine dead;
    private Machine survivor;
    private List<Machine> orphans;
    private List<Machine> bystanders;
    private WriteSet lastWrites;

    @BeforeEach
    void loseADepot() {
        fleet.issueCertificates();
        List<Machine> depots = addDepots(DEPOTS);
        dead = depots.getLast();
        survivor = depots.getFirst();
        orphans = IntStream.rangeClosed(1, 3)
                .mapToObj(i -> fleet.addTrain("orphan-" + i, dead.toString(), "depot-" + i))
                .toList();
        bystanders = IntStream.range(1, DEPOTS)
                .mapToObj(i -> fleet.addTrain("train-" + i, "depot-" + i))
                .toList();
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        depots.subList(0, DEPOTS - 1).forEach(other -> fleet.network().separate(dead, other));
        save(dead, 5);
        orphans.forEach(this::runUntilCaughtUp);
        lastWrites = fleet.clients().saved();
        dead.kill();
    }

    @RepeatedTest(SEEDS)
    void itsTrainsWritesAreSafeWithinFiveSecondsAndOtherTrainsStayCurrent() {
        keepWriting(bystanders.getFirst(), survivor);
        long slowestMillis = 0;

        for (int round = 0; round < 10; round++) {
            long beganMillis = fleet.nowMillis();
            orphans.forEach(train -> fleet.clients().write(train, 1));
            for (int tenth = 1; tenth <= 50; tenth++) {
                fleet.runFor(ofMillis(100));
                bystanders.forEach(train -> assertEquals(ReplicaState.CURRENT, train.state(), fleet::toString));
                if (orphans.stream().anyMatch(train -> train.status().unsentWrites() > 0)) {
                    slowestMillis = Math.max(slowestMillis, fleet.nowMillis() - beganMillis);
                }
            }
        }

        assertTrue(slowestMillis < 5_000, fleet::toString);
    }

    @RepeatedTest(SEEDS)
    void itsLastWritesAndThoseThatFollowThemAreShownOnceItIsRetired() {
        holdBackWhatAnOrphanWrites();

        fleet.retire(dead.toString(), survivor);

        fleet.runUntil(() -> survivor.shown().containsAll(fleet.clients().saved()));
    }

    @RepeatedTest(SEEDS)
    void itsLastWritesAndThoseThatFollowThemAreShownOnceItIsBack() {
        holdBackWhatAnOrphanWrites();

        finish();

        assertEquals(List.of(), survivor.status().waitingFor());
    }

    private void holdBackWhatAnOrphanWrites() {
        save(orphans.getFirst(), 3);
        fleet.runFor(ofSeconds(45));
        assertFalse(survivor.held().containsAll(lastWrites));
        assertEquals(
                List.of(Wait.forDepotWithCarriedWrites(dead.toString())),
                survivor.status().waitingFor());
    }
}
