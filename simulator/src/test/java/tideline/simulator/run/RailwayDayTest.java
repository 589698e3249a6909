package tideline.simulator.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class RailwayDayTest {
    @Test
    void aStormTakesNoSnapshotsAndANineHourOutageOneForEachTrain() {
        RailwayDay.Report report = new RailwayDay(1, 100, _ -> {}).run(48);

        assertEquals(0, report.storm().snapshots());
        assertEquals(14, report.evening().snapshots());
        assertTrue(report.evening().slowestMillis() < 60_000);
    }
}
