package tideline.simulator.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.simulator.load.ControlPlaneLoad.Period;
import tideline.simulator.load.ControlPlaneLoad.Rates;

/** These runs charge no processor time and read none, so they unfold alike on every machine. */
class ControlPlaneLoadTest {
    private static final String REQUEST = "R";

    @ParameterizedTest
    @ValueSource(strings = {"step:2:2:99:40", "step:0:2:99:40", "disk:0:2:99:2000"})
    void theTreeIsRoutedAroundASlowDepot(String fault) {
        List<Period> periods = run("--depots=16 --writers=64 --seconds=16 --faults=" + fault);

        assertTrue(periods.getLast().lagSeconds() < 1, periods::toString);
    }

    /** Each budget is about half as much again as was measured. A visit to every link after each commit breaks the second. */
    @Test
    void aCalmDepotStaysWithinItsBudgets() {
        Rates calm = run("--depots=30 --writers=300 --upload-millis=500 --trains=2 --seconds=4 --every=2")
                .getLast()
                .depot();

        assertTrue(calm.steps() < 700, calm::toString);
        assertTrue(calm.clockReadings() < 28_000, calm::toString);
        assertTrue(calm.messages() < 120, calm::toString);
        assertTrue(calm.bytes() < 40_000, calm::toString);
    }

    @Test
    void aCalmReplicaSeldomSavesALargeRoster() {
        Period calm = run("--depots=4 --writers=2400 --upload-millis=100000000 --trains=2 --seconds=16 --every=8")
                .getLast();

        assertTrue(calm.depot().savedBytes() < 50_000 && calm.train().savedBytes() < 50_000, calm::toString);
    }

    @ParameterizedTest
    @ValueSource(strings = {"flap:1:2:99:5", "step:2:2:99:200"})
    void oneBadDepotTakesNoOtherDepotsTrainOutOfCurrent(String fault) {
        List<Period> periods = run("--depots=12 --writers=48 --trains=4 --seconds=24 --faults=" + fault);

        assertTrue(periods.stream().allMatch(period -> period.trainsCurrent() == 1), periods::toString);
    }

    @Test
    void anOverloadOfAllDepotsMakesFewMoreMessagesAndEndsByItself() {
        List<Period> periods = run("--depots=16 --writers=64 --trains=4 --seconds=28 --faults=step:all:4:20:40");

        double calm = periods.getFirst().depot().messages();
        assertTrue(periods.stream().anyMatch(period -> period.depotsCurrent() == 0), periods::toString);
        assertTrue(periods.stream().allMatch(period -> period.depot().messages() < 3 * calm), periods::toString);
        assertEquals(1, periods.getLast().trainsCurrent(), periods::toString);
    }

    @Test
    void shortPausesMakeNoStragglersAndMoveNoStreams() {
        Period period = run("--depots=12 --writers=48 --trains=0 --seconds=12 --every=12 --faults=hiccup:all:0:99:700")
                .getLast();

        assertEquals(0, period.stragglersChanged());
        assertEquals(0, period.messages().getOrDefault(REQUEST, 0.0), period::toString);
    }

    /** Its heartbeats are punctual, so its far peers cannot tell that the fault is its own. */
    @Test
    void fewDepotsGraftOneThatIsLateWithItsWrites() {
        Period period =
                run("--depots=24 --writers=24 --own-writes=0 --trains=0 --seconds=8 --every=8 --faults=read:20:0:99:6000")
                        .getLast();

        double requests = period.messages().getOrDefault(REQUEST, 0.0) * 23 * 8;
        assertTrue(requests > 0 && requests < 10, period::toString);
    }

    /** Every link used to carry most of the roster, each way. */
    @Test
    void depotsThatStartTogetherSendFewCopiesOfTheRoster() {
        var load = new ControlPlaneLoad(LoadSettings.parse("--depots=40 --writers=400 --trains=0"));

        Rates founding = load.form();

        assertTrue(founding.bytes() < 450_000, founding::toString);
    }

    private static List<Period> run(String arguments) {
        List<Period> periods = new ArrayList<>();
        var load = new ControlPlaneLoad(LoadSettings.parse(arguments));
        load.form();
        load.run(periods::add);
        return periods;
    }
}
