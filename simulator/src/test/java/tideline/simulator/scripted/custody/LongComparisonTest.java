package tideline.simulator.scripted.custody;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Revert;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message.CompareWrites;

/** A neighbour has delivered many of a train's writes, which the train then compares with its depot's. */
class LongComparisonTest extends BadLinkScript {
    @RepeatedTest(1)
    void eachQuestionCoversTwiceAsMuchAsTheLast() {
        Runnable exit = writePagesInATunnel(15);
        Runnable back = letTheNeighbourDeliver(exit);
        save(depot, 1);
        int[] questions = {0};
        fleet.network().eavesdrop((_, _, message) -> questions[0] += message instanceof CompareWrites ? 1 : 0);

        back.run();
        runUntilCaughtUp(writer);

        assertEquals(4, questions[0]);
    }

    @RepeatedTest(1)
    void aForkIsFoundInAnyPageOfAQuestion() {
        for (int samePages : new int[] {1, 2}) {
            startAfresh();
            keepLogsForLong();
            Runnable exit = writePagesInATunnel(0);
            var revert = new Revert(fleet, writer, samePages * CompareWrites.MOST_HASHES + 5);
            revert.write("first", CompareWrites.MOST_HASHES + 5);
            fleet.runUntil(revert::areAllAnswered);
            Runnable back = letTheNeighbourDeliver(exit);
            revert.revert();
            revert.write("second", CompareWrites.MOST_HASHES + 5);
            fleet.runUntil(revert::areAllAnswered);

            back.run();

            finish();
            assertTrue(wasReported(ReplicaEvent.ForkFound.class));
        }
    }

    private Runnable writePagesInATunnel(int pages) {
        fleet.tune(SyncTuning.DEFAULT);
        fleet.clients().use(5_000, 4);
        Runnable exit = putTwoNeighboursInATunnel();
        for (int i = 0; i < pages; i++) {
            save(writer, CompareWrites.MOST_HASHES);
        }
        return exit;
    }

    private Runnable letTheNeighbourDeliver(Runnable exit) {
        fleet.runUntil(() -> carrier.shown().containsAll(writer.held()));
        fleet.network().separate(writer, carrier);
        Runnable back = fleet.network().isolate(writer);
        exit.run();
        fleet.runUntil(() -> depot.shown().containsAll(writer.held()));
        return back;
    }
}
