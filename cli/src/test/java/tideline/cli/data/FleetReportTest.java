package tideline.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.client.FleetStatus;
import tideline.client.FleetStatus.Entry;

class FleetReportTest {
    @Test
    void writesOnOneDiskComeFirstAndThenWhoCouldStillBeSparedASnapshot() {
        var fleet = new FleetStatus(
                "depot-1",
                List.of("depot-2"),
                0,
                List.of("train-3", "train-4"),
                List.of(
                        linked("train-1", "current", 0, "certificate-expiring", "disk-low"),
                        linked("train-2", "catching-up", 1_500, "disk-low"),
                        silent("train-3", 0, 0),
                        silent("train-4", 0, 90),
                        silent("train-5", 7, 0)),
                List.of("depot-3"));

        assertEquals("""
                As depot-1 sees the fleet: 3 silent, 1 behind, 1 current
                Releases: 3 on 0.1.0, 2 on 0.2.0
                WARNING: there is no news from depot-2, so any trains there may be missing or shown as last heard.
                WARNING: this depot does not wait for the writes of these stragglers, which answer late: depot-3.
                Feature level 2 waits for train-3, train-4. Upgrade each and let it link with a depot, or retire it.
                WARNING: certificate expiring on train-1
                WARNING: disk low on train-1, train-2

                REPLICA  STANDING  DEPOT    RELEASE  LAST HEARD  LACKS  UNSENT  FALLS OFF THE LOG
                train-5  silent    depot-1  0.1.0    30 s ago    -      7       needs a snapshot
                train-4  silent    depot-1  0.1.0    30 s ago    -      0       in 1 min 30 s
                train-3  silent    depot-1  0.1.0    30 s ago    -      0       needs a snapshot
                train-2  behind    depot-1  0.2.0    now         1,500  0       -
                and 1 more; --all lists them""", FleetReport.describe(fleet, 4));
    }

    private static Entry linked(String name, String state, long missing, String... warnings) {
        return new Entry(
                name,
                "train",
                "0.2.0",
                3,
                true,
                false,
                "depot-1",
                null,
                state,
                0,
                0,
                missing,
                null,
                null,
                List.of(warnings));
    }

    private static Entry silent(String name, long unsent, long secondsLeft) {
        return new Entry(
                name,
                "train",
                "0.1.0",
                2,
                false,
                false,
                "depot-1",
                null,
                "current",
                30,
                unsent,
                0L,
                secondsLeft,
                null,
                List.of());
    }
}
