package tideline.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileDisk;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Blocks;
import tideline.server.TestServer;
import tideline.server.TestServer.Answer;

/** A train with a new disk, which cannot reach a depot. */
class RestoringTest {
    private static final String NOBODY = "127.0.0.1:1";
    private static final String DEFECT = "/v1/records/defects/D1";
    private static final String PARTIAL = "?allow_partial=true";

    @TempDir
    Path dir;

    @Test
    void listsAreRefusedUnlessAPartialOneWillDo() throws Exception {
        try (var train = TestServer.train(dir, "train-1", NOBODY)) {
            train.put(DEFECT, "{}").tag();
            for (String list : List.of("records/defects", "conflicts", "collections", "indexes", "export", "backup")) {
                assertWithheld(train.get("/v1/" + list));
                assertWithheld(train.get("/v1/" + list + "?allow_partial=false"));
                train.get("/v1/" + list + PARTIAL).expect(200);
            }
            String count = "{\"collection\":\"defects\",\"count\":true}";
            assertWithheld(train.call("POST", "/v1/query", count));
            assertEquals(
                    1,
                    train.call("POST", "/v1/query" + PARTIAL, count)
                            .json()
                            .path("count")
                            .asInt());
            assertWithheld(train.get("/v1/query/live?q=%7B%22collection%22:%22defects%22%7D"));
            for (String report : List.of("/v1/status", "/v1/clocks", "/v1/digest", "/metrics")) {
                train.get(report).expect(200);
            }
            train.get("/v1/export?allow_partial=yes").expect(400);
        }
    }

    @Test
    void aConditionIsNeitherMetNorFailedForWantOfData() throws Exception {
        try (var train = TestServer.train(dir, "train-1", NOBODY)) {
            assertWithheld(train.call("PUT", DEFECT, "{}", "If-None-Match", "*"));
            assertWithheld(train.call("PATCH", DEFECT, "{}", "If-Match", "*"));
            assertWithheld(train.call("POST", "/v1/batch", """
                    {"op":"put","collection":"defects","id":"D2","body":{}}
                    {"op":"put","collection":"defects","id":"D1","body":{},"if_none_match":"*"}"""));
            assertEquals(0, train.get("/v1/digest").json().get("records").asInt());

            train.call("PUT", DEFECT + PARTIAL, "{}", "If-None-Match", "*").expect(200);
            train.call("PUT", DEFECT + PARTIAL, "{}", "If-None-Match", "*").expect(412);
        }
    }

    @Test
    void aRecordIsShownOnlyIfItWasPutHere() throws Exception {
        try (var train = TestServer.train(dir, "train-1", NOBODY)) {
            assertWithheld(train.get(DEFECT + PARTIAL));
            train.call("PATCH", DEFECT, "{\"severity\":1}").tag();
            assertWithheld(train.get(DEFECT));
            train.get(DEFECT + PARTIAL).expect(200);

            String large = "{\"note\":\"" + "x".repeat(900_000) + "\"}";
            for (String body : List.of("{\"severity\":2}", large)) {
                assertEquals(train.put(DEFECT, body).tag(), train.get(DEFECT).tag());
                assertEquals(
                        train.call("PATCH", DEFECT, "{\"severity\":3}").tag(),
                        train.get(DEFECT).tag());
            }
            train.call("DELETE", DEFECT, "").tag();
            assertWithheld(train.get(DEFECT));
        }
    }

    /** The last 10,000 are remembered. */
    @Test
    void aRecordThatIsPutAgainIsNotTheNextToBeForgotten() throws Exception {
        String others = IntStream.range(0, 9_999)
                .mapToObj("{\"op\":\"put\",\"collection\":\"notes\",\"id\":\"%d\",\"body\":{}}\n"::formatted)
                .collect(joining());
        try (var train = TestServer.train(dir, "train-1", NOBODY)) {
            train.put(DEFECT, "{}").tag();
            train.call("POST", "/v1/batch", others).expect(200);
            String tag = train.put(DEFECT, "{}").tag();
            train.put("/v1/records/defects/D2", "{}").tag();

            assertEquals(tag, train.get(DEFECT).tag());
        }
    }

    @Test
    void whatWasPutIsStillShownAfterARestartButNotOnAFalseWord() throws Exception {
        String patched = "/v1/records/defects/D2";
        try (var train = TestServer.train(dir, "train-1", NOBODY)) {
            train.put(DEFECT, "{\"kind\":\"crack\"}").tag();
            train.call("PATCH", patched, "{}").tag();
        }
        try (var train = TestServer.train(dir, "train-1", NOBODY)) {
            assertEquals(
                    train.call("PATCH", DEFECT, "{\"severity\":3}").tag(),
                    train.get(DEFECT).tag());
            assertWithheld(train.get(patched));
        }

        Path file = dir.resolve("train-1/own-puts");
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("D1", "D2"), ISO_8859_1);
        try (var train = TestServer.train(dir, "train-1", NOBODY)) {
            assertWithheld(train.get(patched));
        }
    }

    @Test
    void aRecordFromBeforeRestoringBeganIsNotShownUntilItIsPutAgain() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            depot.put(DEFECT, "{\"severity\":5}").tag();
            try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
                train.get(DEFECT + "?wait_for=current&timeout=60s").expect(200);
            }
        }
        Files.delete(dir.resolve("train-1/log/memo"));
        try (var train = TestServer.train(dir, "train-1", NOBODY)) {
            assertWithheld(train.get(DEFECT));
            train.call("PATCH", DEFECT, "{\"severity\":1}").tag();
            assertWithheld(train.get(DEFECT));
            assertEquals(
                    train.put(DEFECT, "{\"kind\":\"crack\"}").tag(),
                    train.get(DEFECT).tag());
        }
    }

    @Test
    void whatWasPutIsNotShownOnceABlindWriteMayHaveReplacedIt() throws Exception {
        try (var train = TestServer.train(dir, "train-1", NOBODY)) {
            train.put(DEFECT, "{\"kind\":\"crack\"}").tag();
        }
        parkAnEarlierWrite();

        try (var train = TestServer.train(dir, "train-1", NOBODY)) {
            train.call("DELETE", DEFECT, "").tag();

            assertWithheld(train.get(DEFECT));
        }
    }

    @Test
    void writesStopBeingBlindOnceTheParkedOneHasBeenDropped() throws Exception {
        TestServer.train(dir, "train-1", NOBODY).close();
        parkAnEarlierWrite();
        try (var train = TestServer.train(dir, "train-1", NOBODY)) {
            train.storage().outbox().discard(_ -> true);
            train.put(DEFECT, "{}").tag();

            train.get(DEFECT + PARTIAL + "&timeout=30s&wait_for="
                            + train.put(DEFECT, "{}").tag())
                    .expect(200);
        }
    }

    /** As if a neighbour had given back a write of this name's earlier disk, but not the one that it followed. */
    private void parkAnEarlierWrite() {
        var lineage = new Lineage();
        var clock = new Clock(Clock.idFor("train-1", 7), "train-1", List.of());
        lineage.add(clock);
        var write =
                new Write(new Tag(clock.id(), 1), 1, Op.PUT, Merge.LATEST, new Key("work", "1"), List.of(), List.of());
        try (var outbox = Outbox.open(new FileDisk(dir.resolve("train-1/outbox")), lineage, 1 << 20)) {
            outbox.keep(
                    List.of(Parcel.of(ClockMap.of(List.of(new Tag(8, 1))), Blocks.encode(List.of(write), lineage))));
        }
    }

    private static void assertWithheld(Answer answer) {
        assertEquals("restoring", answer.expect(503).header("Tideline-State"));
        assertNotNull(answer.header("Retry-After"));
    }
}
