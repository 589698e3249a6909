package tideline.lab.rig.report;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.lab.rig.check.FaultPeriods.Period;
import tideline.lab.rig.history.Entry.Joined;
import tideline.lab.rig.history.Entry.Loaded;
import tideline.lab.rig.history.Entry.Received;
import tideline.lab.rig.history.Entry.Run;
import tideline.lab.rig.history.Entry.Stage;
import tideline.lab.rig.history.Entry.Traced;
import tideline.lab.rig.history.Entry.Usage;
import tideline.lab.rig.history.History;

class TimeSpentTest {
    @Test
    void theStagesOfAReturnAddUpToItsTimeAndLeaveOutOtherReturns() {
        var history = new History(List.of(
                new Joined("host-0", 0, new Run("test", "trains 1", 1, 0, 1), ""),
                new Loaded("host-0", 19_000, 8, 8, 0, 8, 0),
                new Loaded("host-0", 25_000, 8, 6, 0, 2, 0),
                traced(5_000, Stage.TAKING_ITS_BACKLOG, "depot-3", 0),
                traced(20_100, Stage.DIALLING, null, 1_000),
                traced(21_000, Stage.TAKING_ITS_BACKLOG, "depot-1", 1_500),
                traced(24_000, Stage.DIALLING, null, 5_000),
                traced(26_000, Stage.TAKING_ITS_BACKLOG, "depot-2", 6_000),
                traced(29_000, Stage.WAITING_FOR_ITS_DEPOT, "depot-2", 9_000)));
        var back = new TrainReturn(
                "train-1",
                new Period(8_000, 20_000),
                TrainReturn.Way.BY_DELTA,
                30_000,
                true,
                22_000,
                0,
                Received.NOTHING,
                4,
                0,
                0);

        TimeSpent spent = TimeSpent.of(history, List.of(back));

        assertEquals(
                List.of(1.0, 2.0, 9.0, 10.0),
                List.of(
                        spent.linked().all(),
                        spent.ownWritesSafe().all(),
                        spent.backlogTaken().all(),
                        spent.current().all()));
        ReturnCost cost = spent.slowest();
        assertEquals(
                List.of(3.0, 0.0, 6.0, 1.0, 0.0),
                List.copyOf(cost.secondsByStage().values()));
        assertEquals(
                List.of(8.0, 0.75, 0.25), List.of(cost.cpuSeconds(), cost.hostBusyShare(), cost.hostStolenShare()));
        assertEquals(List.of("depot-1", "depot-2"), spent.last().getFirst().depots());
    }

    private static Traced traced(long at, Stage stage, String depot, long cpuMillis) {
        return new Traced("train-1", at, "host-0", stage, depot, new Usage(cpuMillis, 0, 0));
    }
}
