package tideline.lab.rig.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tideline.testkit.link.LinkShape;

class ScenarioTest {
    private static final Path SCENARIOS = Path.of("..", "scenarios");

    @Test
    void trainsWithGapsStartCutOffAndTheOthersMakeTheLoad() {
        Scenario scenario = ScenarioText.parse("trains 5\ngaps train-3..5 from 60m to 540m", 1);

        assertEquals(Map.of("train-3", 60, "train-4", 300, "train-5", 540), scenario.gapMinutes());
        assertEquals(List.of("depot-1", "train-1", "train-2"), scenario.undisturbed());
        assertEquals((1 - 3 * 0.5 / 2_160) / 2, scenario.shareOfRate("train-1"), 1e-12);
        assertEquals(0.5 / 2_160, scenario.shareOfRate("train-3"));
    }

    @Test
    void eachGroupOfGapsIsSpreadByItself() {
        Scenario scenario = ScenarioText.parse("trains 5\ngaps train-1..2 from 9m to 11m and train-5 from 1m to 1m", 1);

        assertEquals(Map.of("train-1", 9, "train-2", 11, "train-5", 1), scenario.gapMinutes());
    }

    @Test
    void everyScenarioInTheRepositoryParsesAlikeOnEveryHost() throws IOException {
        try (Stream<Path> files = Files.list(SCENARIOS)) {
            List<Path> scenarios =
                    files.filter(file -> file.toString().endsWith(".rig")).toList();
            assertFalse(scenarios.isEmpty());
            for (Path file : scenarios) {
                assertEquals(
                        ScenarioText.parse(Files.readString(file), 7), ScenarioText.parse(Files.readString(file), 7));
            }
        }
    }

    @Test
    void theStormBringsSevenHundredTrainsToEighteenDepotsAfterTenMinutesEach() throws IOException {
        Scenario storm = ScenarioText.parse(Files.readString(SCENARIOS.resolve("storm.rig")), 7);
        List<Step> cuts = steps(storm, Action.CUT);
        List<Step> heals = steps(storm, Action.HEAL);

        assertEquals(700, heals.size());
        assertEquals(60_000, heals.getLast().atMillis() - heals.getFirst().atMillis());
        assertEquals(
                cuts.stream()
                        .map(cut -> Step.of(cut.atMillis() + 600_000, Action.HEAL, cut.replica()))
                        .toList(),
                heals);
        assertEquals(
                18,
                heals.stream()
                        .flatMap(heal -> storm.layout().peersOf(heal.replica()).stream())
                        .distinct()
                        .count());
        assertEquals(2400 - 700 - 1, storm.undisturbed().size());
    }

    @Test
    void everyFifthTrainCanBeGivenALinkThatIsSlowerOutward() {
        Scenario scenario = ScenarioText.parse("trains 11\nat 0s shape train-2..11/5 to 5/1.5Mbit 60ms", 1);

        assertEquals(
                List.of("train-2", "train-7"),
                scenario.steps().stream().map(Step::replica).sorted().toList());
        Step shape = scenario.shapeOf("train-7", 0).orElseThrow();
        assertEquals(List.of(new LinkShape(5, 60), new LinkShape(1.5, 60)), List.of(shape.inward(), shape.outward()));
    }

    @Test
    void everyScopedTrainIsComparedWithOneFullReplicaThatSurvives() {
        Scenario scenario =
                ScenarioText.parse("depots 2\ntrains 4\nscoped train-1 train-2 train-3\nat 1s kill depot-1", 1);

        assertEquals(List.of(), scenario.comparedWith("depot-1"));
        assertEquals(List.of("train-1", "train-3"), scenario.comparedWith("depot-2"));
        assertEquals(List.of("train-2"), scenario.comparedWith("train-4"));
    }

    @Test
    void everyReplicaIsOnExactlyOneHost() {
        Layout layout = new Layout(60, 2340);
        List<String> placed =
                layout.shareOut(149, false).stream().flatMap(List::stream).toList();

        assertEquals(2400, placed.size());
        assertEquals(Set.copyOf(layout.replicas()), Set.copyOf(placed));
    }

    @Test
    void aMistakeIsReportedWithItsLine() {
        for (String line : List.of("at 1s cut train-3", "at 1h cut train-1", "at 1s melt train-1", "trams 4")) {
            var error = assertThrows(IllegalArgumentException.class, () -> ScenarioText.parse("trains 2\n" + line, 7));
            assertTrue(error.getMessage().contains(line), error.getMessage());
        }
    }

    private static List<Step> steps(Scenario scenario, Action action) {
        return scenario.steps().stream().filter(step -> step.action() == action).toList();
    }
}
