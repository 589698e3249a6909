package tideline.lab.rig.report;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.api.Test;
import tideline.lab.rig.history.Entry.Footprint;
import tideline.lab.rig.history.Entry.Outbox;
import tideline.lab.rig.history.Entry.Received;
import tideline.lab.rig.history.Entry.Sampled;
import tideline.lab.rig.history.Entry.Served;
import tideline.lab.rig.report.TrainReturn.Way;

class TrainReturnTest {
    @Test
    void theWayBackIsToldByTheCounterThatRose() {
        Sampled before = sample(1, 1);

        assertEquals(Way.BY_DELTA, TrainReturn.wayBetween(before, sample(1, 1)));
        assertEquals(Way.COMPACTED, TrainReturn.wayBetween(before, sample(1, 2)));
        assertEquals(Way.BY_SNAPSHOT, TrainReturn.wayBetween(before, sample(2, 1)));
    }

    private static Sampled sample(long snapshots, long compacted) {
        Received received = new Received(0, 0, snapshots, compacted);
        return new Sampled(
                "train-1",
                0,
                0,
                new Footprint(0, 0, 0),
                new Served(0, 0, 0, 0),
                new Outbox(0, 0),
                received,
                Map.of(),
                Map.of());
    }
}
