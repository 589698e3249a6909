package tideline.server.upgrade;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.server.TestServer;

/** This build takes over trains that a release left behind a backlog, without a store, or with a damaged log. */
@ParameterizedClass
@ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0"})
class OutstandingWorkTest {
    private static final String NOBODY = "127.0.0.1:1";

    @Parameter
    String name;

    private Release release;

    @BeforeEach
    void unpack(@TempDir Path dir) throws IOException {
        release = Release.unpack(name, dir);
    }

    @ParameterizedTest
    @ValueSource(strings = {"behind", "refilling", "salvaged"})
    void aTrainStillKnowsOfItsUnsentWritesAndThatItIsNotCurrent(String trouble) throws Exception {
        var recorded = TestServer.JSON.readTree(release.text(trouble + "/train-1.status"));
        try (var train = release.serve(trouble + "/train-1", NOBODY)) {
            var status = train.get("/v1/status").json();

            assertEquals(recorded.get("unsent_writes"), status.get("unsent_writes"));
            assertNotEquals("current", status.get("state").asText());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"behind", "refilling", "salvaged"})
    void aTrainAndItsDepotEndWithTheRecordsThatTheOldReleaseEndedWith(String trouble) throws Exception {
        String expected = release.text(trouble + "/after.export");
        try (var depot = release.serve(trouble + "/depot-1");
                var train = release.serve(trouble + "/train-1", depot.listenAddress())) {
            for (TestServer replica : new TestServer[] {train, depot}) {
                TestServer.eventually(
                        "the recorded export",
                        () -> replica.get("/v1/export").text().equals(expected));
            }
        }
    }
}
