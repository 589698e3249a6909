package tideline.simulator.scripted.counters;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;

/** A train that has seen a counter at 10 and a set of 1, 2 and 3 loses its store in a tunnel, and goes on writing. */
class BlindCountersTest extends CounterScript {
    private Machine depot;
    private Machine train;
    private Runnable leaveTunnel;

    @RepeatedTest(SEEDS)
    void aResetCancelsJustWhatTheTrainHadSeenThoughTheSourceHasGoneOn() {
        for (Merge merge : Merge.values()) {
            for (Op op : Op.values()) {
                loseTheStore();
                Field[] fields = {Field.of("n", "0"), Field.of("s", "[]")};
                save(train, op, merge, ID, op == Op.DELETE ? new Field[0] : fields);
                assertEquals(ReplicaState.RESTORING, train.state());
                fleet.runFor(ofSeconds(1));
                update(depot, inc(1));
                update(depot, inc(2), add(4));

                finish();

                requireEverywhere("n", "3");
                requireEverywhere("s", "[4]");
            }
        }
    }

    @RepeatedTest(SEEDS)
    void aDeleteLeavesNoRecordAndLaterRemovalsLeaveItsMarks() {
        loseTheStore();
        Machine witness = fleet.at("witness");
        Runnable witnessIsBack = fleet.network().isolate(witness);
        update(train, Field.of("n", "0"));
        update(train, Field.of("note", "2"));
        save(train, Op.DELETE, Merge.KEEP, ID);
        update(witness, inc(1));
        update(witness, inc(1));
        leaveTunnel.run();
        runUntilShownAtDepot();
        assertNull(read(depot, ID));

        witnessIsBack.run();
        finish();

        requireEverywhere("n", "2");
    }

    @RepeatedTest(SEEDS)
    void aResetKeepsItsMarksThroughTheRemovalForAnotherField() {
        loseTheStore();
        update(train, Field.of("n", "0"));
        update(train, Field.of("note", "2"));
        update(depot, inc(1));

        finish();

        requireEverywhere("n", "1");
        requireEverywhere("note", "2");
    }

    @RepeatedTest(SEEDS)
    void blindChangesCountOnceOnBothSidesOfABlindResetAndARestart() {
        loseTheStore();
        update(train, inc(100), pull(1));
        update(train, inc(100), pull(3));
        update(train, Field.of("n", "1000"));
        update(train, inc(20), add(5));
        update(train, inc(20));
        train.cutPower();
        train.start();
        update(train, inc(300));

        finish();

        requireEverywhere("n", "1340");
        requireEverywhere("s", "[2,5]");
    }

    @RepeatedTest(SEEDS)
    void aPullLeavesAnArrayThatWasPutMeanwhile() {
        loseTheStore();
        update(depot, Field.of("s", "[1,7]"));
        update(train, pull(1));

        finish();

        requireEverywhere("s", "[1,7]");
    }

    @RepeatedTest(SEEDS)
    void withoutALogNoIncrementIsLostAndAConflictSaysSoUntilTheCounterIsSet() {
        loseTheStore();
        update(train, Field.of("n", "0"));
        update(depot, inc(1));
        update(depot, inc(2));
        outlastTheLogs(depot);

        finish();
        requireEverywhere("n", "9", "2");

        update(depot, Field.of("n", "3"));
        finish();
        requireEverywhere("n", "3");
    }

    private void runUntilShownAtDepot() {
        fleet.runUntil(() -> train.status().unsentWrites() == 0 && train.state() == ReplicaState.CURRENT);
        fleet.runFor(ofSeconds(1));
    }

    /** The depot has added 6 of the 10, and the witness 4. */
    private void loseTheStore() {
        startAfresh();
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        update(depot, Field.of("s", "[1,2]"), Field.of("note", "1"));
        for (Machine writer : List.of(depot, depot, depot, fleet.at("witness"), fleet.at("witness"))) {
            update(writer, inc(2));
        }
        update(depot, add(3));
        outlastTheLogs(depot);
        finish();
        leaveTunnel = fleet.network().isolate(train);
        train.loseStore();
        train.start();
    }
}
