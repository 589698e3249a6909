package tideline.simulator.scripted.scope;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import org.junit.jupiter.api.RepeatedTest;
import tideline.record.range.RangeSet;
import tideline.sync.host.Lane;

class BecomingScopedTest extends RangeScript {
    /** The outbox's audit demands a parcel for each unsettled write, at every step. */
    @RepeatedTest(SEEDS)
    void unsettledWritesThatAreBeingLoggedAsTheScopeBeginsKeepTheirParcels() {
        startDepots();
        train = fleet.addTrain("train-1", "depot-1");
        runUntilCurrentWith(RangeSet.ALL);
        fleet.runFor(ofSeconds(5));
        fleet.network().isolate(otherDepot);
        train.slowDown(Lane.COMMIT, 200, 201);
        writeEvery(ofMillis(50));
        keepWriting(depot);
        fleet.runFor(ofSeconds(2));

        changeScope(NARROW);
        fleet.runUntil(() -> held().equals(NARROW));

        finishWith(NARROW);
    }
}
