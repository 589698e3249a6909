package tideline.server;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.clock.Lineage;
import tideline.log.SalvagedLog;
import tideline.log.outbox.Outbox;
import tideline.server.offline.UnplacedWrites;

/**
 * Damage has destroyed every copy of one of a train's unsent writes, and three intact ones follow it. Whatever the order of
 * salvage, accept-loss and import, and however often each is run, those three are saved once.
 */
class RecoveryOrderTest {
    private static final String PATH = "/v1/records/c/";
    private static final List<String> IDS = List.of("deleted", "changed", "untouched");

    @TempDir
    Path dir;

    private final Map<String, String> originals = new HashMap<>();
    private TestServer depot;
    private TestServer train;

    @BeforeEach
    void destroyAnUnsentWrite() throws Exception {
        depot = TestServer.depot(dir, "depot");
        try (var linked = TestServer.train(dir, "train", depot.listenAddress())) {
            linked.get("/v1/status?wait_for=current&timeout=60s").expect(200);
        }
        String destroyed;
        try (var apart = TestServer.train(dir, "train", "127.0.0.1:1")) {
            apart.put(PATH + "first", "{}").expect(200);
            String noise =
                    new Random(1).longs(50_000).mapToObj(Long::toHexString).collect(joining());
            destroyed =
                    apart.put(PATH + "destroyed", "{\"v\":\"" + noise + "\"}").tag();
            for (String id : IDS) {
                originals.put(id, apart.put(PATH + id, "{\"v\":\"old\"}").tag());
            }
        }
        try (var outbox = Outbox.open(new FileDisk(dir.resolve("train/outbox")), new Lineage(), Integer.MAX_VALUE)) {
            outbox.discard(entry -> entry.parcel().lastTags().heads().contains(Lineage.parse(destroyed)));
        }
        RecoveryFromDamageTest.spoil(dir.resolve("train/log/000000000001.log"), 50);
        FileTrees.delete(dir.resolve("train/store"));
        startTrain();
    }

    @AfterEach
    void stop() {
        train.close();
        depot.close();
    }

    @Test
    void salvagePrintsNothingThatAcceptLossHasReissued() throws Exception {
        acceptLoss();

        assertEquals("", salvage());
        assertShown("untouched", "old");
    }

    @Test
    void norWhatItWillReissue() throws Exception {
        assertEquals("", salvage());

        acceptLoss();

        for (String id : IDS) {
            assertShown(id, "old");
        }
    }

    @Test
    void linesThatAnEarlierReleasePrintedAreNotSavedBesideTheReissuedWrites() throws Exception {
        String lines =
                IDS.stream().map(id -> line(id, "old", originals.get(id))).collect(joining());
        train.call("POST", "/v1/batch", lines).expect(409);
        acceptLoss();
        deleteOneAndChangeOne();

        train.call("POST", "/v1/batch", lines).expect(200);
        depot.call("POST", "/v1/batch", lines).expect(200);

        assertOneDeletedAndOneChanged();
    }

    @Test
    void aLineReplacesTheReissuedCopyOfWhatItsOriginalReplaced() throws Exception {
        acceptLossOfLaterWritesToo();

        train.call("POST", "/v1/batch", line("changed", "later", originals.get("changed") + "0"))
                .expect(200);

        assertShown("changed", "later");
    }

    @Test
    void aSecondImportChangesNothingEvenAfterARestart() throws Exception {
        acceptLossOfLaterWritesToo();
        String lines =
                IDS.stream().map(id -> line(id, "old", originals.get(id) + "0")).collect(joining());
        train.call("POST", "/v1/batch", lines).expect(200);
        deleteOneAndChangeOne();

        train.call("POST", "/v1/batch", lines).expect(200);
        train.close();
        startTrain();
        train.call("POST", "/v1/batch", lines).expect(200);

        assertOneDeletedAndOneChanged();
    }

    @Test
    void anImportThatCouldNotBeNotedIsSavedByTheNextAttempt() throws Exception {
        acceptLossOfLaterWritesToo();
        String line = line("changed", "later", originals.get("changed") + "0");
        Path notes = Files.writeString(dir.resolve("train/imported"), "in the way");
        train.call("POST", "/v1/batch", line).expect(503);
        Files.delete(notes);

        train.call("POST", "/v1/batch", line).expect(200);

        assertShown("changed", "later");
    }

    @Test
    void aLineThatNoSalvageHereHoldsIsRefused() throws Exception {
        acceptLoss();
        String line = line("changed", "later", originals.get("changed") + "0");

        train.call("POST", "/v1/batch", line).expect(409);
        depot.call("POST", "/v1/batch", line).expect(409);

        assertShown("changed", "old");
    }

    private void startTrain() throws StartupException {
        train = TestServer.train(dir, "train", depot.listenAddress());
    }

    private void acceptLoss() throws Exception {
        eventually(
                "it is accepted",
                () -> train.call("POST", "/v1/accept-loss", "").status() == 200);
        train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
    }

    private void acceptLossOfLaterWritesToo() throws Exception {
        acceptLoss();
        train.close();
        TestServer.giveUpUnknownWrites(dir, "train");
        startTrain();
    }

    private String salvage() throws Exception {
        train.close();
        var lines = new StringWriter();
        try (DataFolder folder = DataFolder.open(dir.resolve("train"), "train")) {
            UnplacedWrites.print(folder, lines);
            folder.quarantine().logs().forEach(SalvagedLog::markPrinted);
        }
        startTrain();
        return lines.toString();
    }

    private void deleteOneAndChangeOne() throws Exception {
        train.call("DELETE", PATH + "deleted", "").expect(200);
        train.put(PATH + "changed", "{\"v\":\"new\"}").expect(200);
        eventually(
                "the depot has that", () -> depot.get(PATH + "changed").text().contains("\"new\""));
    }

    private void assertOneDeletedAndOneChanged() throws Exception {
        depot.get(PATH + "deleted").expect(404);
        train.get(PATH + "deleted").expect(404);
        assertShown("changed", "new");
        assertShown("untouched", "old");
    }

    private void assertShown(String id, String value) throws Exception {
        var record = train.get(PATH + id).expect(200).json();
        assertEquals(value, record.at("/body/v").asText());
        assertTrue(record.path("conflicts").isEmpty(), record::toString);
    }

    private static String line(String id, String value, String tag) {
        return """
                {"op":"salvaged-patch","collection":"c","id":"%s","body":{"v":"%s"},"salvaged":{"tag":"%s","stamp":"5"}}
                """.formatted(id, value, tag);
    }
}
