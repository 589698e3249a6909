package tideline.server.upgrade;

import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.server.TestServer;
import tideline.server.backup.BackupReader;
import tideline.server.offline.Restore;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Family;
import tideline.sync.wire.Message;

/** This build reads what 0.2.0 was the first to write. */
class NewerFormatsTest {
    /** The frames that 0.4.0 sent only to the one before it. */
    private static final String ONLY_OF_VERSION_6 = "(28|29|5b|5d|3c|476f|4761|4766|4777|476c).*";

    private Release release;

    @BeforeEach
    void unpack(@TempDir Path dir) throws IOException {
        release = Release.unpack("0.2.0", dir);
    }

    @Test
    void aFolderKeepsItsOverflowAndItsReclaimedMap() throws Exception {
        try (var depot = release.serve("aged/depot-1")) {
            assertIsTheAgedDepot(depot);
            assertFalse(Files.exists(release.root().resolve("aged/depot-1/salvage")));
        }
    }

    @Test
    void aBackupKeepsItsOverflowAndItsReclaimedMap() throws Exception {
        try (var in = Files.newInputStream(release.root().resolve("aged/backup"))) {
            Restore.run(new BackupReader(in, _ -> {}), release.root().resolve("restored/depot-1"), "depot-1");
        }
        try (var depot = release.serve("restored/depot-1")) {
            depot.call("POST", "/v1/accept-loss", "").expect(200);
            assertIsTheAgedDepot(depot);
        }
    }

    @Test
    void aDepotStillKnowsItsTrains() throws Exception {
        try (var depot = release.serve("aged/depot-1")) {
            String fleet = depot.get("/v1/fleet").text();
            assertTrue(fleet.contains("train-1") && fleet.contains("train-2"), fleet);
        }
    }

    @Test
    void anIndexAnswersWithoutBeingBuiltAgain() throws Exception {
        Path segment;
        try (var files = Files.walk(release.root().resolve("aged/depot-1/indexes"))) {
            segment = files.filter(file -> file.toString().endsWith(".segment"))
                    .findAny()
                    .orElseThrow();
        }
        FileTime longAgo = FileTime.fromMillis(0);
        Files.setLastModifiedTime(segment, longAgo);

        try (var depot = release.serve("aged/depot-1")) {
            TestServer.eventually(
                    "the index is ready", () -> depot.get("/v1/indexes").text().contains("\"ready\""));
            var answer =
                    depot.call("POST", "/v1/query", release.text("aged/query")).json();

            var recorded = TestServer.JSON.readTree(release.text("aged/answer"));
            assertEquals(recorded.findValues("id"), answer.findValues("id"));
            assertEquals("by-mm", answer.get("index").asText());
            assertEquals(longAgo, Files.getLastModifiedTime(segment));
        }
    }

    @Test
    void aStagedTransferGoesOnFromWhereItWas() throws Exception {
        try (var depot = release.serve("aged/depot-1");
                var train = release.serve("staged/train-3", depot.listenAddress())) {
            String expected = release.text("aged/depot-1.export");
            TestServer.eventually(
                    "the recorded export", () -> train.get("/v1/export").text().equals(expected));

            long whole = Files.size(release.root().resolve("aged/backup"));
            long received = train.get("/v1/status").json().at("/received/bytes").asLong();
            assertTrue(received < whole * 2 / 3, received + " bytes came, of " + whole);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.4.0", "0.5.0"})
    void everyKindOfMessageKeepsItsBytes(String name, @TempDir Path dir) throws IOException {
        List<String> recorded = Release.unpack(name, dir)
                .text("messages")
                .lines()
                .filter(frame -> !frame.matches(ONLY_OF_VERSION_6))
                .toList();
        // The first is a greeting, which names the versions that its release spoke.
        for (int i = 1; i < recorded.size(); i++) {
            Message specimen = MessageSpecimens.ALL.get(i);
            Message read = new Codec().decode(HexFormat.of().parseHex(recorded.get(i)));
            assertEquals(recorded.get(i), MessageSpecimens.inHex(specimen), specimen.toString());
            assertEquals(recorded.get(i), MessageSpecimens.inHex(read), read.toString());
        }
    }

    @Test
    void noKindOfMessageWillBeLeftOutOfTheNextRecording() {
        assertEquals(
                kindsOf(Message.class).collect(toSet()),
                MessageSpecimens.ALL.stream().map(Message::getClass).collect(toSet()));
    }

    private static Stream<Class<?>> kindsOf(Class<?> type) {
        if (type == Message.Tagged.class) {
            return Family.ALL.stream().flatMap(family -> kindsOf(family.type()));
        }
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(NewerFormatsTest::kindsOf)
                : Stream.of(type);
    }

    private void assertIsTheAgedDepot(TestServer depot) throws Exception {
        assertEquals(
                release.text("aged/depot-1.export"), depot.get("/v1/export").text());
        assertEquals(
                TestServer.JSON.readTree(release.text("aged/depot-1.clocks")).get("reclaimed"),
                depot.get("/v1/clocks").json().get("reclaimed"));
    }
}
