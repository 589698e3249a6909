package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaEvent;

class LossBehindAFreshParcelTest extends Script {
    /** The depot in between does not hold the earlier write yet, and has no reason to say that it is behind. */
    @RepeatedTest(SEEDS)
    void aParcelThatHasJustOvertakenALiveWriteIsNotFreedFromIt() {
        Machine near = fleet.addDepot("depot-1", "depot-2");
        Machine between = fleet.addDepot("depot-2", "depot-3");
        Machine far = fleet.addDepot("depot-3");
        addSettlingDepot("depot-3");
        Machine train = fleet.addTrain("train-1", "depot-3", "depot-1");
        fleet.converge();
        Runnable resume = fleet.network().block(far, between);
        save(far, Op.PUT, Merge.KEEP, "cause", Field.of("status", "1"));
        runUntilCaughtUp(train);
        runUntilOutboxIsEmpty(train);
        fleet.network().separate(train, far);
        train.loseStore();
        train.salvage()
                .forEach(log -> log.list().stream()
                        .filter(name -> name.matches("[0-9].*"))
                        .forEach(log::delete));
        train.start();
        save(train, Op.PUT, Merge.KEEP, "effect", Field.of("status", "1"));
        fleet.runUntil(() -> near.status().outbox().parkedWrites() == 1);

        near.acceptLoss();
        fleet.runFor(ofSeconds(2));

        assertNull(read(near, "cause"));
        assertNull(read(near, "effect"));
        resume.run();
        finish();
        fleet.runUntil(() -> wasReported(ReplicaEvent.ParcelsRescued.class));
        assertEquals(fleet.clients().saved(), near.held());
    }
}
