package tideline.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.clock.Lineage;
import tideline.log.LineageCopy;
import tideline.record.range.Scope;
import tideline.server.Config.Security;
import tideline.server.disk.Quarantine;
import tideline.server.disk.SavedScope;
import tideline.sync.model.Role;

/** A train is restarted with other {@code --scope} flags. Each collection has a record {@code old} from the start. */
class ScopeChangeTest {
    private static final List<String> COLLECTIONS = List.of("a", "b", "c");

    @TempDir
    Path dir;

    private Tunnel tunnel;
    private TestServer depot;
    private TestServer train;

    @BeforeEach
    void start() throws Exception {
        depot = TestServer.depot(dir, "depot-1");
        for (String collection : COLLECTIONS) {
            depot.put(old(collection), "{\"n\":1}").expect(200);
            depot.put("/v1/indexes/" + collection + "/by-n", "{\"fields\":[\"n\"]}")
                    .expect(200);
        }
        tunnel = new Tunnel(depot.listenAddress());
    }

    @AfterEach
    void stop() throws Exception {
        train.close();
        depot.close();
        tunnel.close();
    }

    @ParameterizedTest
    @CsvSource({"a b, b c", "a, c", "a b, a", "a, a b", "*, a", "a, *"})
    void inATunnelItServesWhatItStillHoldsAndLaterHasTheNewScopeAndEveryWrite(String from, String to) throws Exception {
        startCurrent(from);
        tunnel.enter();
        writeToEach("before");
        restart(to);

        for (String collection : COLLECTIONS) {
            int status = !has(to, collection) ? 421 : has(from, collection) ? 200 : 503;
            train.get(old(collection)).expect(status);
            train.get("/v1/records/" + collection).expect(status);
            train.call("PATCH", old(collection), "{}", "If-Match", "*").expect(status);
            depot.call("PATCH", old(collection), "{\"n\":2}").expect(200);
        }
        writeToEach("after");
        tunnel.leave();

        awaitCurrent(to);
        for (String collection : COLLECTIONS) {
            eventually("the train's writes", () -> count(depot, collection) == 3);
            if (has(to, collection)) {
                assertEquals(3, count(train, collection));
            }
        }
        assertAgreesWithDepot(to);
        assertFalse(Files.exists(dir.resolve("train-1/salvage")) || Files.exists(dir.resolve("train-1/log.retired")));
        restart(to);
        assertAgreesWithDepot(to);
    }

    @Test
    void aNewStoreTakesNoWriteThatWouldReplaceValuesOfANewRangeAndKeepsItsKeys() throws Exception {
        startCurrent("a b");
        tunnel.enter();
        String[] key = {"Idempotency-Key", "once", "If-Match", "*"};
        String unsent = train.call("PATCH", old("a"), "{\"n\":5}", key).tag();
        restart("b c");
        assertEquals(unsent, train.call("PATCH", old("a"), "{\"n\":5}", key).tag());
        assertEquals(List.of("depot", "scope"), status().get("waiting_for").findValuesAsText("reason"));
        train.close();
        // As if the link had failed just as the train gave up its store.
        new SavedScope(scope("b"), scope("b"), true).save(dir.resolve("train-1"));
        train = start("b c");

        assertEquals("restoring", status().get("state").asText());
        assertFalse(status().get("waiting_for").findValuesAsText("reason").contains("roll-call"));
        assertEquals("[\"b\"]", status().at("/scope/held").toString());
        train.get("/v1/records/c?allow_partial=true").expect(503);
        train.put(old("c"), "{\"n\":6}").expect(503);
        train.put(old("b"), "{\"n\":6}").expect(200);
        train.put("/v1/records/c/new?merge=latest", "{\"n\":6}").expect(200);
        tunnel.leave();

        awaitCurrent("b c");
        assertEquals(unsent, train.call("PATCH", old("a"), "{\"n\":5}", key).tag());
        assertAgreesWithDepot("b c");
        assertEquals(
                "{\"n\":5}",
                depot.get(old("a") + "?wait_for=" + unsent).json().get("body").toString());
        assertEquals(2, count(train, "c"));
        assertEquals(
                0, train.get("/v1/conflicts?within=scope").json().get("records").size());
    }

    @ParameterizedTest
    @ValueSource(strings = {"sound", "damaged", "lost"})
    void aLogThatHasLostItsStoreIsNotTakenForOneOfTheNewScope(String scopeFile) throws Exception {
        startCurrent("a");
        train.close();
        FileTrees.delete(dir.resolve("train-1/store"));
        if (scopeFile.equals("damaged")) {
            Files.writeString(dir.resolve("train-1/scope"), "rotten");
        } else if (scopeFile.equals("lost")) {
            Files.delete(dir.resolve("train-1/scope"));
        }
        tunnel.enter();
        train = start("a b");

        train.get(old("b")).expect(503);
        tunnel.leave();
        awaitCurrent("a b");
        assertAgreesWithDepot("a b");
    }

    @ParameterizedTest
    @CsvSource({"a b, 200, 200", "a, 200, 421", "a b c, 503, 503"})
    void aLogThatWasSetAsideGivesBackItsPartsOfBlocksUnlessTheScopeHasGrown(String to, int ofA, int ofB)
            throws Exception {
        startCurrent("a b");
        String lines = COLLECTIONS.stream()
                .map("{\"op\":\"put\",\"collection\":\"%s\",\"id\":\"old\",\"body\":{\"n\":2}}\n"::formatted)
                .collect(Collectors.joining());
        String last =
                depot.call("POST", "/v1/batch", lines).json().at("/tags/2").asText();
        train.get(old("a") + "?timeout=60s&wait_for=" + last).expect(200);
        train.put("/v1/records/a/own", "{}").expect(200);
        tunnel.enter();
        train.close();
        // As after a crash, the store lacks writes that the log has.
        FileTrees.delete(dir.resolve("train-1/store"));
        new Quarantine(dir.resolve("train-1/salvage")).takeLog(dir.resolve("train-1/log"));
        train = start(to);

        train.get(old("a")).expect(ofA);
        train.get("/v1/records/a/own").expect(ofA);
        train.get(old("b")).expect(ofB);
        tunnel.leave();
        awaitCurrent(to);
        assertAgreesWithDepot(to);
    }

    @Test
    void theOldStoreMakesRoomBeforeTheNewLogTakesAny() throws Exception {
        startCurrent("a");
        train.close();
        Path folder = dir.resolve("train-1");
        new SavedScope(scope("a"), scope("a"), true).save(folder);
        // It is as if the disk had no room for the new log.
        Files.move(folder.resolve("log"), folder.resolve("log.retired"));
        Files.createDirectories(folder.resolve("log/memo/in-the-way"));

        assertThrows(StartupException.class, () -> start("a b"));
        assertFalse(Files.exists(folder.resolve("store/CURRENT")));
        FileTrees.delete(folder.resolve("log"));
        startCurrent("a b");
        assertAgreesWithDepot("a b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"log.retired", "salvage/0001-log"})
    void aNewLogInheritsTheLineageWithNoRoomForACopy(String predecessor) throws Exception {
        startCurrent("a");
        tunnel.enter();
        String unsent = train.put("/v1/records/a/unsent", "{}").tag();
        train.close();
        Path data = dir.resolve("train-1");
        new SavedScope(scope("a"), scope("a"), predecessor.equals("log.retired")).save(data);
        Files.createDirectories(data.resolve(predecessor).getParent());
        Files.move(data.resolve("log"), data.resolve(predecessor));
        Path log = Files.createDirectory(data.resolve("log"));
        Files.createSymbolicLink(log.resolve("lineage.new"), Path.of("/dev/full"));

        Quarantine.bequeath(data.resolve(predecessor), log);
        // The start does it again, as it would after a crash.
        train = start("a b");
        var lineage = new Lineage();
        LineageCopy.load(new FileDisk(log), lineage);
        assertTrue(lineage.writers().contains("depot-1"));

        tunnel.leave();
        awaitCurrent("a b");
        depot.get("/v1/records/a/unsent?timeout=60s&wait_for=" + unsent).expect(200);
        assertAgreesWithDepot("a b");
    }

    @Test
    void aScopeFileThatTheDiskWillNotReadStopsNothing() throws Exception {
        startCurrent("a");
        train.close();
        // Every read of a folder fails, as that of a bad sector does.
        Files.delete(dir.resolve("train-1/scope"));
        Files.createSymbolicLink(dir.resolve("train-1/scope"), dir);
        tunnel.enter();
        train = start("a");

        train.get(old("a")).expect(200);
        train.get(old("b")).expect(421);
        assertEquals(scope("a"), SavedScope.load(dir.resolve("train-1")).logged());
    }

    @Test
    void aTrainThatGoesOnWithANewStoreDoesNotSayThatItHasHandedOver() throws Exception {
        startCurrent("a");
        train.close();
        PrintStream before = System.err;
        var log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            startCurrent("a b");
            assertFalse(log.toString(UTF_8).contains("handed over"), log.toString(UTF_8));
            restart("a b");
            assertTrue(log.toString(UTF_8).contains("handed over"), log.toString(UTF_8));
        } finally {
            System.setErr(before);
        }
    }

    @Test
    void aReadThatWaitsForCurrentOutlastsTheChangeOfStore() throws Exception {
        startCurrent("a");
        tunnel.enter();
        restart("b");
        var read = HttpRequest.newBuilder(train.uri(old("b") + "?wait_for=current&timeout=80s"));
        var answer = TestServer.HTTP.sendAsync(read.build(), BodyHandlers.ofString());
        train.get(old("b") + "?wait_for=current&timeout=200ms").expect(503);
        tunnel.leave();

        assertEquals(200, answer.get().statusCode(), answer.get().body());
    }

    @Test
    void aScopedFolderCannotServeAsADepotOrANeighbour() throws Exception {
        startCurrent("a");
        train.close();
        Config asDepot = TestServer.config(dir, "train-1", Role.DEPOT, Security.LOOPBACK_ONLY);
        Config asTrain = config("*");
        Config asNeighbour = new Config(
                asTrain.replica().withNeighbours(List.of("127.0.0.1:1")),
                asTrain.data(),
                asTrain.http(),
                null,
                asTrain.logRetention(),
                asTrain.logMaxBytes(),
                asTrain.security());

        for (Config config : List.of(asDepot, asNeighbour)) {
            String refusal = assertThrows(StartupException.class, () -> new TestServer(config))
                    .getMessage();
            assertTrue(refusal.contains("only the scope [a]"), refusal);
        }
        tunnel.enter();
        train = start("a");
        train.get(old("a")).expect(200);
    }

    private void assertAgreesWithDepot(String ranges) throws Exception {
        String own = train.put("/v1/records/a/last?merge=latest", "{}").tag();
        String last = depot.put("/v1/records/z/last", "{}").tag();
        depot.get("/v1/me?timeout=60s&wait_for=" + own).expect(200);
        String digest = "/v1/digest?timeout=60s&wait_for=" + last + "&scope=" + ranges.replace(" ", "&scope=");
        assertEquals(
                depot.get(digest).expect(200).text(),
                train.get(digest).expect(200).text());
    }

    private void writeToEach(String id) throws Exception {
        for (String collection : COLLECTIONS) {
            train.put("/v1/records/" + collection + "/" + id, "{\"n\":3}").expect(200);
        }
    }

    /** By an index. */
    private static int count(TestServer replica, String collection) throws Exception {
        String query = "{\"collection\":\"" + collection + "\",\"count\":true,\"selector\":{\"n\":{\"$gt\":0}}}";
        return replica.call("POST", "/v1/query", query)
                .expect(200)
                .json()
                .get("count")
                .asInt();
    }

    private void startCurrent(String ranges) throws Exception {
        train = start(ranges);
        awaitCurrent(ranges);
    }

    private void awaitCurrent(String ranges) throws Exception {
        eventually("current", () -> status().get("state").asText().equals("current"));
        assertEquals(TestServer.JSON.valueToTree(scope(ranges).texts()), status().at("/scope/held"));
    }

    private JsonNode status() throws Exception {
        return train.get("/v1/status").json();
    }

    private void restart(String ranges) throws Exception {
        train.close();
        train = start(ranges);
    }

    private TestServer start(String ranges) throws StartupException {
        return new TestServer(config(ranges));
    }

    private Config config(String ranges) {
        return TestServer.config(dir, "train-1", Role.TRAIN, Security.LOOPBACK_ONLY, tunnel.address())
                .withScope(scope(ranges));
    }

    private static Scope scope(String ranges) {
        return Scope.parse(List.of(ranges.split(" ")));
    }

    private static boolean has(String ranges, String collection) {
        return ranges.equals("*") || ranges.contains(collection);
    }

    private static String old(String collection) {
        return "/v1/records/" + collection + "/old";
    }
}
