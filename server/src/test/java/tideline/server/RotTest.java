package tideline.server;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.Config.Security.LOOPBACK_ONLY;
import static tideline.server.TestServer.ANY_PORT;
import static tideline.server.TestServer.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileDisk;
import tideline.clock.Lineage;
import tideline.log.LogInspection;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Blocks;
import tideline.store.RocksStore;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.model.SyncTuning;

/** Real stores rot, and no client reads the bad part. */
class RotTest {
    private final Random random = new Random(1);

    @TempDir
    Path dir;

    @Test
    void aDamagedStoreIsKeptWhileTheTrainIsAloneAndReplacedOnceItIsNot() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            try (var train = train(depot.listenAddress())) {
                write(train);
                eventually("the log is cut", () -> !Files.exists(file("log/000000000001.log")));
            }
            RecoveryFromDamageTest.spoil(RecoveryFromDamageTest.largestTable(file("store")), 1);

            try (var train = train("127.0.0.1:1")) {
                eventually(
                        "it is found", () -> scrubOf(train).get("store_damaged").asBoolean());
                assertTrue(train.get("/metrics").text().contains("tideline_store_damaged 1"));
                train.put("/v1/records/notes/unsent?merge=latest", "{}").expect(200);
                assertEquals(
                        "offline", train.get("/v1/records/notes/0").expect(200).header("Tideline-State"));
                assertFalse(Files.exists(file("salvage")));
            }

            try (var train = train(depot.listenAddress())) {
                eventually("the depot has refilled it", () -> writesReceived(train) >= 2_000);
                eventually("the two agree", () -> export(train).equals(export(depot)));
                train.get("/v1/records/notes/unsent?allow_partial=true").expect(200);
            }
        }
    }

    @Test
    void aValueThatPassesItsChecksumsAndIsWrongIsFoundByComparing() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            try (var train = train(depot.listenAddress())) {
                write(train);
                String large = "{\"text\":\"" + "x".repeat(700_000) + "\"}";
                train.put("/v1/records/notes/large?wait_for=peer&timeout=60s", large)
                        .expect(200);
                eventually(
                        "all is compared",
                        () -> scrubOf(train).get("compared_records").asInt() > 2_000);
                assertEquals(0, scrubOf(train).get("divergences").asInt());
            }
            plantField(new Key("notes", "large"));

            try (var train = train(depot.listenAddress())) {
                eventually(
                        "the depot is told",
                        () -> scrubOf(depot).get("divergences").asInt() > 0);
                assertEquals("depot", scrubOf(train).at("/last_divergence/peer").asText());
                assertFalse(depot.get("/metrics").text().contains("tideline_divergences_total 0"));
            }
        }
    }

    /** As a bug in merging might: the store gains a field, under a tag that it already holds. */
    private void plantField(Key key) {
        var lineage = new Lineage();
        LogInspection.extentOf(new FileDisk(file("log")), lineage);
        try (var store = RocksStore.open(file("store"), lineage)) {
            var tag = store.applied().heads().getFirst();
            var write = new Write(tag, 1, Op.PATCH, Merge.KEEP, key, List.of(Field.of("ghost", "1")), List.of());
            store.apply(Blocks.encode(List.of(write), lineage));
            store.flush();
        }
    }

    private void write(TestServer replica) throws Exception {
        String lines = IntStream.range(0, 2_000)
                .mapToObj(id -> "{\"op\":\"put\",\"collection\":\"notes\",\"id\":\"%d\",\"body\":{\"n\":\"%x%x\"}}\n"
                        .formatted(id, random.nextLong(), random.nextLong()))
                .collect(joining());
        replica.call("POST", "/v1/batch?wait_for=peer&timeout=60s", lines).expect(200);
    }

    /** It keeps no log that it need not, and scrubs as fast as it can. */
    private TestServer train(String depot) throws StartupException {
        ReplicaSettings settings = new ReplicaSettings("train", Role.TRAIN, null, List.of(depot), null)
                .withTuning(SyncTuning.DEFAULT.withScrubRate(1L << 30));
        return new TestServer(
                new Config(settings, file(""), ANY_PORT, null, Duration.ofMillis(10), 1L << 30, LOOPBACK_ONLY));
    }

    /** It does not answer while it starts again. */
    private static int writesReceived(TestServer replica) throws Exception {
        try {
            return replica.get("/v1/status").json().at("/received/writes").asInt();
        } catch (IOException _) {
            return 0;
        }
    }

    private static JsonNode scrubOf(TestServer replica) throws Exception {
        return replica.get("/v1/status").json().get("scrub");
    }

    private static String export(TestServer replica) throws Exception {
        return replica.get("/v1/export?allow_partial=true").expect(200).text();
    }

    private Path file(String name) {
        return dir.resolve("train").resolve(name);
    }
}
