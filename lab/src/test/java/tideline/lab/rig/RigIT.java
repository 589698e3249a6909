package tideline.lab.rig;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.lab.LabCommand;

@Tag("timeline")
class RigIT {
    @ParameterizedTest
    @ValueSource(strings = {"", "train-1..3"})
    void realProcessesKeepThePromisesThroughEveryKindOfFault(String scoped, @TempDir Path out) throws IOException {
        Path scenario = Path.of(System.getProperty("tideline.home"), "scenarios", "smoke.rig");

        assertEquals(
                0,
                LabCommand.run(
                        "rig",
                        scenario.toString(),
                        "--set",
                        "lines=" + (scoped.isEmpty() ? "no" : "yes"),
                        "--set",
                        "scoped=" + scoped,
                        "--out",
                        out.toString()));

        JsonNode summary =
                new ObjectMapper().readTree(out.resolve("summary.json").toFile());
        summary.required("findings")
                .forEach(finding -> assertTrue(finding.required("checked").asLong() > 0, finding::toString));
        assertEquals(1, summary.requiredAt("/returns/by_snapshot/count").asInt());
    }
}
