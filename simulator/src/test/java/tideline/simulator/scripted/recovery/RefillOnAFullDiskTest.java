package tideline.simulator.scripted.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogExtent;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** A new log that has room for only a part of the old one gets a cutoff above the writes that it did take. */
class RefillOnAFullDiskTest extends Script {
    @RepeatedTest(SEEDS)
    void aLogThatWasRefilledInPartKeepsItsUnsentWrites() {
        int partialRefills = 0;
        for (int roomBytes = 1_000; roomBytes <= 64_000; roomBytes += roomBytes / 2) {
            startAfresh();
            fleet.addDepot("depot-1");
            Machine train = fleet.addTrain("train-1", "depot-1");
            fleet.converge();
            fleet.network().isolate(train);
            for (int i = 0; i < 40; i++) {
                save(train, 10);
            }
            train.process().store().flush();
            train.damageLog(_ -> {});
            train.leaveRoomFor(roomBytes);
            train.start();
            if (!train.isUp()) {
                continue;
            }
            LogExtent refilled = train.process().log().extent();
            partialRefills +=
                    refilled.end() > refilled.start() && !refilled.oldest().isEmpty() ? 1 : 0;
            train.freeDisk();

            fleet.runFor(BEYOND_RETENTION);

            assertEquals(refilled.start(), train.process().log().extent().start());
            finish();
        }
        assertTrue(partialRefills > 0, "the set-up has missed its case");
    }
}
