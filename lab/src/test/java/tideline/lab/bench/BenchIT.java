package tideline.lab.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs the benchmarks small, so that a change to a format or to the protocol cannot break them unnoticed. */
class BenchIT {
    @TempDir
    Path dir;

    @Test
    void catchUpEndsWithItsFigures() throws IOException {
        JsonNode report = bench("catch-up", "--writes=50000");

        assertEquals(0, report.path("snapshots").asInt(-1));
        assertEquals(0, report.path("compacted").asInt(-1));
        assertTrue(report.path("records_modelled").asInt() > 100);
        // Heartbeats and live writes add bytes for as long as it lasts. BacklogSizeTest bounds the encoding alone.
        double most = 12.4 + 0.4 * report.required("seconds").asDouble();
        double bytesPerWrite = report.path("link_bytes_per_write").asDouble();
        assertTrue(bytesPerWrite > 5 && bytesPerWrite < most, report::toString);
    }

    @Test
    void aGapIsSetAgainstItsTrimmedSnapshot() throws IOException {
        JsonNode trial = bench("gaps", "--gaps=1h", "--mbit=0").at("/trials/0");

        assertEquals("delta", trial.path("came").asText());
        assertTrue(trial.path("writes_logged").asInt() >= 3_600);
        assertTrue(trial.path("trimmed_snapshot_mb").asDouble() > 0);
    }

    @Test
    void aStoreThatReclaimsShowsTheSameInLessSpace() throws IOException {
        JsonNode lastDay = bench("reclaim", "--days=2").at("/days/1");

        assertTrue(lastDay.at("/reclaiming/snapshot_kb").asInt()
                < lastDay.at("/keeping/snapshot_kb").asInt());
    }

    @Test
    void aStormOutlivesItsDepotAndNoTrainBeatsItsFloor() throws IOException {
        JsonNode report = bench("storm", "--trains=3", "--outage=1m", "--within=2s", "--fault=KILL", "--give-up=2m");

        assertEquals(3, report.path("trains").size());
        for (JsonNode train : report.path("trains")) {
            assertTrue(train.path("floor_seconds").asDouble() > 0);
            assertTrue(train.path("seconds").asDouble()
                    > train.path("floor_seconds").asDouble());
            if (train.path("returned_at").asDouble() == 2) {
                assertEquals("depot-1", train.path("from").asText());
            }
        }
        assertTrue(report.at("/classes/0/lag_seconds/p50").asDouble()
                >= report.at("/classes/0/lag_floor_seconds").asDouble());
        assertTrue(report.at("/depots/1/shipping_cpu_seconds").asDouble() > 0);
    }

    @Test
    void inTheEveningOnlyTheTrainThatIsBeyondTheRetentionTakesASnapshot() throws IOException {
        JsonNode report = bench("evening", "--trains=2", "--scale=0.2", "--within=1s", "--shape=LINES", "--give-up=2m");

        assertEquals("snapshot", report.at("/trains/0/came").asText());
        assertEquals("delta", report.at("/trains/1/came").asText());
        assertTrue(report.path("scaled").asText().contains("links at 0.2"));
    }

    @Test
    void aStubTrainFetchesTheOneWriteThatItLacks() throws IOException {
        assertTrue(bench("verdicts", "--writes=6000", "--asks=50").has("one_old_write_read_mb"));
    }

    @Test
    void stubTrainsFeedADepotTheWritesOfTheWholeFleet() throws IOException {
        JsonNode report = bench("steady", "--held=6000", "--trains=3", "--seconds=2", "--bursts=1");

        assertTrue(report.path("link_bytes_per_write").asDouble() > 0);
        assertTrue(report.path("verified").asBoolean());
    }

    @Test
    void everydayCallsAreTimedBesideAnotherDatabase() throws IOException {
        JsonNode report =
                run("interfaces", "--records=500", "--seconds=0.02", "--subscribers=3", "--on=TIDELINE,SQLITE");

        assertTrue(report.at("/tideline/write_on_peer_ms").asDouble() > 0);
        assertTrue(report.at("/sqlite/patch_16_clients_per_s").asDouble() > 0);
    }

    private JsonNode bench(String... args) throws IOException {
        List<String> small = List.of("--assets=10000", "--rate=200", "--dir=" + dir);
        return run(Stream.concat(Stream.of(args), small.stream()).toArray(String[]::new));
    }

    private static JsonNode run(String... args) throws IOException {
        StringWriter out = new StringWriter();
        int exitCode = new CommandLine(new BenchCommand())
                .setOut(new PrintWriter(out, true))
                .execute(args);

        assertEquals(0, exitCode, out::toString);
        return new ObjectMapper().readTree(out.toString());
    }
}
