package tideline.simulator.load;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.simulator.load.ControlPlaneLoad.Period;

/** These runs charge no processor time and read none, so they unfold alike on every machine. */
class ControlPlaneLoadTest {
    @ParameterizedTest
    @ValueSource(strings = {"step:2:2:99:40", "step:0:2:99:40", "disk:0:2:99:2000"})
    void theTreeIsRoutedAroundASlowDepot(String fault) {
        List<Period> periods = run("--depots=16 --writers=64 --seconds=16 --faults=" + fault);

        assertTrue(periods.getLast().lagSeconds() < 1, periods::toString);
    }

    private static List<Period> run(String arguments) {
        List<Period> periods = new ArrayList<>();
        new ControlPlaneLoad(LoadSettings.parse(arguments)).run(periods::add);
        return periods;
    }
}
