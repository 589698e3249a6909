package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.Config.Security;
import tideline.server.net.Address;
import tideline.sync.model.Role;

class TwoReplicasTest {
    private static final String NOBODY = "127.0.0.1:1";
    private static final String DEFECT = "/v1/records/defects/D1";

    @TempDir
    Path dir;

    @Test
    void aRestoringReplicaNeverSaysThatARecordDoesNotExist() throws Exception {
        try (var train = TestServer.train(dir, "train-1", NOBODY)) {
            assertEquals("restoring", train.get(DEFECT).expect(503).header("Tideline-State"));
            String tag = train.put(DEFECT, "{}").tag();
            assertEquals(tag, train.get(DEFECT).tag());
            train.get(DEFECT + "?wait_for=current&timeout=20ms").expect(503);
        }
    }

    @Test
    void editsMadeInATunnelConflictAndAreResolved() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            String atDepot = depot.put(DEFECT, "{\"status\":\"open\"}").tag();
            String onTrain;
            try (var train = TestServer.train(dir, "train-1", NOBODY)) {
                onTrain = train.put(DEFECT, "{\"status\":\"fixed\"}").tag();
            }
            try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
                JsonNode record = train.get(DEFECT + "?wait_for=current&timeout=60s")
                        .expect(200)
                        .json();
                String loser = record.at("/conflicts/status/0/tag").asText();
                assertEquals(Set.of(atDepot, onTrain), Set.of(record.get("tag").asText(), loser));
                JsonNode listed = depot.get("/v1/conflicts?timeout=60s&wait_for=" + onTrain)
                        .json();
                assertEquals(record.get("conflicts"), listed.at("/records/0/conflicts"));

                train.call("PATCH", DEFECT + "?wait_for=peer&timeout=60s&resolves=" + loser, "{\"status\":\"closed\"}")
                        .expect(200);
                String last = train.get(DEFECT).tag();
                assertTrue(depot.get("/v1/conflicts?timeout=60s&wait_for=" + last)
                        .json()
                        .get("records")
                        .isEmpty());
                assertEquals(
                        depot.get("/v1/digest").text(), train.get("/v1/digest").text());
            }
        }
    }

    @Test
    void aConflictSaysWhoWroteEachValueAndWhenButAnExportDoesNot() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            JsonNode lost;
            try (var train = TestServer.train(dir, "train-1", NOBODY)) {
                train.put(DEFECT, "{\"severity\":5}").expect(200);
                lost = train.get(DEFECT).json();
            }
            Thread.sleep(2); // Only the wall clock can rank two writes that know nothing of each other.
            depot.put(DEFECT, "{\"severity\":1}").expect(200);
            JsonNode won = depot.get(DEFECT).json();
            Thread.sleep(2);
            String newest = depot.call("PATCH", DEFECT, "{\"km\":4}").tag();
            try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
                JsonNode record =
                        train.get(DEFECT + "?wait_for=current&timeout=60s").json();
                String origin = "\"tag\":%s,\"written_at_millis\":%s";
                assertEquals(
                        "{\"severity\":[{\"value\":5,"
                                + origin.formatted(lost.get("tag"), lost.get("written_at_millis")) + "}]}",
                        record.get("conflicts").toString());
                assertEquals(
                        "{\"severity\":{" + origin.formatted(won.get("tag"), won.get("written_at_millis")) + "}}",
                        record.get("winners").toString());
                assertEquals(
                        """
                        {"collection":"defects","id":"D1","body":{"km":4,"severity":1},"tag":"%s",\
                        "conflicts":{"severity":[{"value":5,"tag":%s}]}}
                        """.formatted(newest, lost.get("tag")),
                        train.get("/v1/export").text());
            }
        }
    }

    @Test
    void anIsolatedReplicaNeitherDialsNorListensAndKeepsWhatItHad() throws Exception {
        try (var peerDepot = TestServer.depot(dir, "depot-2")) {
            String saved;
            try (var depot = new TestServer(
                    TestServer.config(dir, "depot-1", Role.DEPOT, Security.LOOPBACK_ONLY, peerDepot.listenAddress()))) {
                saved = depot.put(DEFECT + "?wait_for=peer&timeout=60s", "{}").tag();
            }
            peerDepot.get(DEFECT + "?timeout=60s&wait_for=" + saved).expect(200);
            peerDepot.call("DELETE", DEFECT, "").expect(200);

            var isolated = new Security(null, false, null, false, List.of(), List.of(), true, null);
            Config config = TestServer.config(dir, "depot-1", Role.DEPOT, isolated, peerDepot.listenAddress());
            try (var copy = Server.start(config)) {
                assertNull(copy.listenAddress());
            }
            try (var copy = new TestServer(config)) {
                TestServer.eventually(
                        "it says why it has no link",
                        () -> copy.get("/v1/status").text().contains("--isolated"));
                assertEquals(saved, copy.get(DEFECT + "?allow_partial=true").tag());
                assertNotEquals("current", copy.get(DEFECT).header("Tideline-State"));
            }
        }
    }

    @Test
    void noiseOnThePeerPortCostsThatConnectionOnly() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1");
                var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
            Address address = Address.parse(depot.listenAddress());
            var random = new Random(1);
            List<Callable<Integer>> strangers = new ArrayList<>();
            for (int i = 0; i < 100; i++) {
                byte[] noise = new byte[5_000];
                random.nextBytes(noise);
                strangers.add(() -> bytesUntilClosed(address, noise));
            }
            // All at once, since noise that looks like the start of a long greeting is given ten seconds to end it.
            try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (Future<Integer> stranger : threads.invokeAll(strangers)) {
                    stranger.get();
                }
            }
            train.put(DEFECT + "?wait_for=peer&timeout=60s", "{}").expect(200);
        }
    }

    private static int bytesUntilClosed(Address address, byte[] noise) throws IOException {
        try (var stranger = new Socket(address.host(), address.port())) {
            stranger.getOutputStream().write(noise);
            return stranger.getInputStream().readAllBytes().length;
        } catch (SocketException _) {
            // A reset is as good as a close.
            return 0;
        }
    }
}
