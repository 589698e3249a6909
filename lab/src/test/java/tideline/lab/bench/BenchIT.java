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
        // It was 10.3 when this bound was set.
        double bytesPerWrite = report.path("link_bytes_per_write").asDouble();
        assertTrue(bytesPerWrite > 5 && bytesPerWrite < 13, bytesPerWrite + " bytes a write");
    }

    @Test
    void filesEndWithTheirFiguresAndACutCostsUnderAMegabyte() throws IOException {
        JsonNode report = bench("files", "--megabytes=40", "--mbit=200", "--small-files=40", "--backlog=20000");

        assertTrue(report.at("/upload/times_its_bytes").asDouble() >= 1);
        assertTrue(report.path("extra_bytes_per_cut").asLong(Long.MAX_VALUE) < 1_000_000);
    }

    @Test
    void liveSyncsEndWithTheirLagAndWithCheckedCopies() throws IOException {
        JsonNode report = bench("sync", "--tablets=20", "--held=20000", "--warm-up=1", "--seconds=5");

        assertTrue(report.path("lag_samples").asInt() > 0);
        assertTrue(report.path("tablet_records_checked").asInt() > 0);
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
    void scopedTrainsReturnBySnapshotAndByDeltaWithTheDepotsDigests() throws IOException {
        JsonNode report = bench("evening", "--trains=2", "--scale=0.2", "--within=1s", "--scoped", "--give-up=2m");

        assertEquals("snapshot", report.at("/trains/0/came").asText());
        assertEquals("delta", report.at("/trains/1/came").asText());
        assertEquals(3, report.path("scopes_digested").asInt());
    }

    @Test
    void stubTrainsTakeLiveSlicesAndAScopedStoreIsSmall() throws IOException {
        JsonNode report = bench("scopes", "--trains=3", "--seconds=3", "--held=50000");

        assertTrue(report.path("median_mbit").asDouble() > 0);
        assertTrue(report.path("train_percent_of_store").asDouble(100) < 50);
    }

    @Test
    void aStubTrainFetchesTheOneWriteThatItLacks() throws IOException {
        assertTrue(bench("verdicts", "--writes=6000", "--asks=50").has("one_old_write_read_mb"));
    }

    @Test
    void aSliceOfARunHasOnlyItsScopesWrites() throws IOException {
        JsonNode report = bench("runs", "--writes=3000", "--scope=defects");

        assertEquals(18_000, report.at("/joined/writes").asInt());
        assertEquals(0.15 * 18_000, report.at("/joined_slice/writes").asInt(), 500);
    }

    private JsonNode bench(String... args) throws IOException {
        List<String> small = List.of("--assets=10000", "--rate=200", "--dir=" + dir);
        StringWriter out = new StringWriter();
        int exitCode = new CommandLine(new BenchCommand())
                .setOut(new PrintWriter(out, true))
                .execute(Stream.concat(Stream.of(args), small.stream()).toArray(String[]::new));

        assertEquals(0, exitCode, out::toString);
        return new ObjectMapper().readTree(out.toString());
    }
}
