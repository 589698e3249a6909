package tideline.client;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.client.ChangeFeed.Change;
import tideline.client.ChangeFeed.Reset;
import tideline.client.ScriptedReplica.Request;
import tideline.client.TidelineException.NoAnswer;
import tideline.client.TidelineException.Refused;

@Timeout(30)
class TidelineTest {
    record Defect(String kind, int severity) {}

    @AutoClose
    private final ScriptedReplica replica;

    private final Records<Defect> defects;

    TidelineTest() throws IOException {
        replica = new ScriptedReplica();
        defects = replica.client.records("defects", Defect.class);
    }

    @Test
    void numbersKeepTheirSpellingAndTextStaysOnOneLine() {
        String numbers = "[1.10,-0.0,1e400,123456789012345678901234567890]";
        assertEquals(
                "{\"n\":" + numbers + "}",
                Json.parse("{\n \"n\": " + numbers + "\n}").toString());
    }

    @Test
    void aViewThatWaitsIsNotGivenAnotherWaitInItsPlace() {
        Duration second = Duration.ofSeconds(1);
        Tideline waiting = replica.client.after(new Tag("train-1:0a:1"), second).allowingPartial();

        assertThrows(IllegalStateException.class, () -> waiting.after(new Tag("train-2:0b:1"), second));
        assertThrows(IllegalStateException.class, () -> waiting.whenCurrent(second));
    }

    @Test
    void aPutWithMoreNullsThanOneWriteTakesKeepsThemAll() {
        String nulls =
                IntStream.range(0, 100_000).mapToObj(n -> "\"f" + n + "\":null").collect(joining(",", "{", "}"));

        List<Edit> parts = Edit.put("defects", "D1", Json.parse(nulls)).split();

        assertEquals(2, parts.size());
        assertEquals(
                100_000,
                parts.getFirst().body().members().size()
                        + parts.getLast().nulls().size());
    }

    @Test
    void halfASurrogatePairSurvivesAsAnEscape() {
        String text = "[\"\\uD800x\",\"\\uDC00\",\"\uD83D\uDE86\"]";
        assertEquals(text, Json.parse(text).toString());
    }

    @Test
    void aRestoringReplicaIsNotMistakenForAMissingRecord() {
        replica.answers(404, "{}");
        replica.answers(503, "{\"detail\":\"still restoring\"}");

        assertEquals(Optional.empty(), defects.get("D1"));
        Refused refused = assertThrows(Refused.class, () -> defects.get("D1"));
        assertEquals("still restoring", refused.getMessage());
        assertTrue(refused.isTemporary());
    }

    @Test
    void anETagThatAProxyHasMarkedAsWeakIsGivenAsTheReplicaMadeIt() {
        replica.etagPrefix = "W/";
        replica.answers(200, "{\"id\":\"D1\",\"body\":{\"severity\":2},\"tag\":\"a:1:2\",\"conflicts\":{}}");

        assertEquals("e1", defects.get("D1").orElseThrow().etag());
    }

    @Test
    void resolvingNamesTheConflictsThatWereSeenOnThatField() {
        String record = """
                {"id":"../a b","body":{"severity":2,"crew":7},"tag":"a:1:2","conflicts":{
                  "severity":[{"value":5,"tag":"b:2:9"}],"crew":[{"value":8,"tag":"c:3:1"}]}}""";
        replica.answers(200, record);
        replica.answers(200, record);
        replica.answers(200, "{\"tags\":[\"a:1:3\"]}");

        Stored<Defect> seen = defects.get("../a b").orElseThrow();
        assertEquals(new Tag("a:1:3"), defects.resolve(seen, "severity", 5));

        assertEquals(
                "/v1/records/defects/%2E%2E%2Fa%20b",
                replica.requests.getFirst().target());
        assertEquals("""
                {"op":"patch","collection":"defects","id":"../a b","body":{"severity":5},\
                "merge":"keep","resolves":["b:2:9"],"if_match":"e2"}
                """, replica.requests.getLast().body());
    }

    @Test
    void aRecordWithAFieldThatReadsAsNanCanStillBeResolved() {
        record Reading(int severity, double wear) {}
        String record = "{\"id\":\"R1\",\"body\":{\"severity\":2,\"wear\":\"NaN\"},\"tag\":\"a:1:2\",\"conflicts\":{}}";
        replica.answers(200, record);
        replica.answers(200, record);
        replica.answers(200, "{\"tags\":[\"a:1:3\"]}");
        Records<Reading> readings = replica.client.records("readings", Reading.class);

        assertEquals(new Tag("a:1:3"), readings.resolve(readings.get("R1").orElseThrow(), "severity", 5));
    }

    @Test
    void resolvingReplacesNoMemberThatAQueryLeftOut() {
        String record = """
                {"id":"A1","body":{"site":{"km":1%s}},"tag":"a:1:2","winners":{"site":{"tag":"a:1:2","written_at_millis":1}},
                 "conflicts":{"site":[{"value":{"km":2%s},"tag":"b:2:9"}]}}""";
        Records<Json> assets = replica.client.records("assets", Json.class);
        for (String whole : List.of(record.formatted(",\"hazard\":1", ""), record.formatted("", ",\"hazard\":1"))) {
            replica.answers(200, "{\"records\":[" + record.formatted("", "") + "]}");
            replica.answers(200, whole);
            Stored<Json> seen =
                    assets.query(Query.ALL.only(List.of("site.km"))).findFirst().orElseThrow();

            Refused refused = assertThrows(Refused.class, () -> assets.resolve(seen, "site", 1));

            assertTrue(refused.getMessage().contains("only part"), refused.getMessage());
        }
    }

    @Test
    void resolvingReplacesNoChangeToACounterOrASetThatCameLateUnderTheSameTag() {
        String record = """
                {"id":"S1","body":{"left":%s},"tag":"a:1:2","winners":{"left":{"tag":"a:1:2","written_at_millis":1}},
                 "conflicts":{"left":[{"value":%s,"tag":"b:2:9"}]}}""";
        Records<Json> stock = replica.client.records("stock", Json.class);
        for (String later : List.of(record.formatted(70, "[1]"), record.formatted(100, "[1,2]"))) {
            replica.answers(200, record.formatted(100, "[1]"));
            replica.answers(200, later);
            Stored<Json> seen = stock.get("S1").orElseThrow();

            assertTrue(assertThrows(Refused.class, () -> stock.resolve(seen, "left", 1))
                    .isPreconditionFailure());
        }
    }

    @Test
    void resolvingReplacesNoValueThatWonSinceTheRecordWasListed() {
        replica.answers(200, "{\"records\":[" + disputed(2, "a:1:2") + "]}");
        replica.answers(200, disputed(2, "a:1:2"));
        replica.answers(412, "{}");
        replica.answers(200, disputed(5, "c:3:1"));
        Stored<Defect> seen = defects.query(Query.ALL).findFirst().orElseThrow();

        Refused refused = assertThrows(Refused.class, () -> defects.resolve(seen, "severity", 1));

        assertTrue(refused.isPreconditionFailure());
        assertEquals(4, replica.requests.size());
        assertTrue(replica.requests.get(2).body().contains("\"if_match\":\"e2\""));
    }

    @Test
    void anUpdateRemovesNoConflictingValueThatItDidNotShow() {
        replica.answers(200, disputed(2, "a:1:2"));
        replica.answers(200, "{\"tags\":[\"a:1:3\"]}");

        Refused refused = assertThrows(
                Refused.class, () -> defects.update("D1", seen -> Collections.singletonMap("severity", null)));

        assertEquals(409, refused.status());
        assertEquals(1, replica.requests.size());
    }

    /** A removal takes every value. */
    @Test
    void resolvingReplacesNoValueThatArrivedSinceAndLost() {
        replica.answers(200, disputed(2, "a:1:2"));
        replica.answers(200, disputed(2, "a:1:2").replace("[{", "[{\"value\":5,\"tag\":\"c:3:1\"},{"));
        replica.answers(200, "{\"tags\":[\"a:1:3\"]}");
        Stored<Defect> seen = defects.get("D1").orElseThrow();

        assertTrue(assertThrows(Refused.class, () -> defects.resolve(seen, "severity", null))
                .isPreconditionFailure());
        assertEquals(2, replica.requests.size());
    }

    @Test
    void choosingNullKeepsItIfItIsOneOfTheValuesAndOtherwiseRemovesTheField() {
        for (String record :
                List.of(disputed(2, "a:1:2").replaceFirst("\"value\":\\d", "\"value\":null"), disputed(2, "a:1:2"))) {
            replica.answers(200, record);
            replica.answers(200, record);
            replica.answers(200, "{\"tags\":[\"a:1:3\"]}");

            defects.resolve(defects.get("D1").orElseThrow(), "severity", null);

            String sent = replica.requests.getLast().body();
            assertEquals(record.contains("null"), sent.contains("\"nulls\":[\"severity\"]"), sent);
        }
    }

    @Test
    void aKeyThatWouldNotMakeARetrySafeIsRefused() {
        Records<Defect> keyed = replica.client.withIdempotencyKey("k").records("defects", Defect.class);

        assertThrows(IllegalStateException.class, () -> keyed.update("D1", _ -> Map.of()));
        for (String key : List.of("", " ", "a\r\nb", "clé")) {
            assertThrows(IllegalArgumentException.class, () -> replica.client.withIdempotencyKey(key));
        }
        assertEquals(List.of(), replica.requests);
    }

    @Test
    void resolvingReplacesNoMemberThatArrivedSinceAndThatTheClassLacks() {
        record Site(int km) {}
        record Job(Site site) {}
        String record =
                "{\"id\":\"J1\",\"body\":{\"site\":{\"km\":3,\"hazard\":\"none\"}},\"tag\":\"a:1:2\",\"conflicts\":{}}";
        replica.answers(200, record);
        replica.answers(200, record);
        replica.answers(200, "{\"tags\":[\"a:1:3\"]}");
        replica.answers(200, record.replace("none", "live rail"));
        replica.answers(200, "{\"tags\":[\"a:1:4\"]}");
        Records<Job> jobs = replica.client.records("jobs", Job.class);
        Stored<Job> seen = jobs.get("J1").orElseThrow();

        assertEquals(new Tag("a:1:3"), jobs.resolve(seen, "site", new Site(4)));
        assertTrue(assertThrows(Refused.class, () -> jobs.resolve(seen, "site", new Site(4)))
                .isPreconditionFailure());
    }

    @Test
    void aRecordThatWasKeptAsJsonCanStillBeResolved() throws Exception {
        record Site(int km) {}
        record Job(Site site) {}
        String record =
                "{\"id\":\"J1\",\"body\":{\"site\":{\"km\":3,\"hazard\":\"none\"}},\"tag\":\"a:1:2\",\"conflicts\":{}}";
        replica.extraHeaders.put("ETag", "unchanged");
        replica.answers(200, record);
        replica.answers(200, record);
        replica.answers(200, "{\"tags\":[\"a:1:3\"]}");
        replica.answers(200, record.replace("none", "live rail"));
        Records<Job> jobs = replica.client.records("jobs", Job.class);
        var mapper = new ObjectMapper();
        Stored<Job> seen =
                mapper.readValue(mapper.writeValueAsString(jobs.get("J1").orElseThrow()), new TypeReference<>() {});

        assertEquals(new Tag("a:1:3"), jobs.resolve(seen, "site", new Site(4)));
        replica.extraHeaders.put("ETag", "changed");
        assertTrue(assertThrows(Refused.class, () -> jobs.resolve(seen, "site", new Site(4)))
                .isPreconditionFailure());
    }

    @Test
    void aRetryIsNotSaidToBeRefusedIfItsFirstRequestMayHaveBeenSaved() {
        // The process remembers keys, so one that another test has sent would be a retry from the start.
        Tideline keyed = replica.client.withIdempotencyKey(UUID.randomUUID().toString());
        replica.answers(503, "{}");
        replica.answers(503, "{}");

        replica.extraHeaders.put("Tideline-Keys-Kept-Millis", "1");
        assertThrows(Refused.class, () -> keyed.write(Edit.delete("defects", "D1")));
        replica.extraHeaders.put("Tideline-Keys-Kept-Millis", "0");
        assertThrows(NoAnswer.class, () -> keyed.write(Edit.delete("defects", "D1")));
    }

    @Test
    void anIndexIsDefinedAndDroppedUnderTheViewsKey() {
        replica.answers(200, "{\"tag\":\"a:1:1\"}");
        replica.answers(200, "{\"tag\":\"a:1:2\"}");

        replica.client.withIdempotencyKey("k1").records("defects", Json.class).putIndex("i", List.of("line"));
        replica.client.withIdempotencyKey("k2").records("defects", Json.class).deleteIndex("i");

        assertEquals("k1", replica.requests.getFirst().headers().getFirst("Idempotency-Key"));
        assertEquals("k2", replica.requests.getLast().headers().getFirst("Idempotency-Key"));
    }

    @Test
    void openStreamsHoldUpNoWrite() {
        IntStream.range(0, 256).forEach(_ -> replica.answers(200, change(1)));
        replica.answers(200, "{\"tags\":[\"a:1:2\"]}");
        List<ChangeFeed> feeds = IntStream.range(0, 256)
                .mapToObj(_ -> replica.client.changes("0"))
                .toList();

        assertEquals(new Tag("a:1:2"), defects.delete("D1"));
        feeds.forEach(ChangeFeed::close);
    }

    @Test
    void noConditionIsDropped() {
        Edit edit = Edit.delete("defects", "D1");

        assertThrows(IllegalArgumentException.class, () -> edit.ifUnchanged(null));
        assertThrows(
                IllegalArgumentException.class, () -> edit.ifUnchanged("e1").ifAbsent());
        assertThrows(IllegalArgumentException.class, () -> edit.ifAbsent().ifUnchanged("e1"));
    }

    @Test
    void aWriteThatNoPeerConfirmedIsSavedAllTheSame() {
        replica.answers(202, "{\"tags\":[\"a:1:1\"]}");

        Saved saved = replica.client.writeThrough(List.of(Edit.delete("defects", "D1")), Duration.ofSeconds(1));

        assertEquals(new Tag("a:1:1"), saved.last());
        assertFalse(saved.onPeer());
    }

    @Test
    void aWriteWhoseAnswerIsLostIsNotSentAgain() {
        replica.diesAfterSending("{\"tags\":");

        assertThrows(NoAnswer.class, () -> defects.delete("D1"));
        assertEquals(1, replica.requests.size());
    }

    @Test
    void aProxysAnswerSaysNothingOfAWriteOrARecord() {
        for (int status : List.of(200, 502, 504)) {
            replica.aProxyAnswers(status);
            assertThrows(NoAnswer.class, () -> defects.delete("D1"));
        }
        replica.aProxyAnswers(200);
        assertThrows(NoAnswer.class, replica.client::export);
        replica.aProxyAnswers(404);
        assertThrows(NoAnswer.class, () -> defects.get("D1"));
    }

    @Test
    void aPathThatAProxyHasSpoiltIsNotTakenForAMissingRecord() {
        replica.answers(404, "{\"detail\":\"There is no such call. /openapi.json lists them.\"}");

        assertThrows(Refused.class, () -> defects.get("D1"));
    }

    @Test
    void halfASurrogatePairDoesNotNameAnotherRecord() {
        replica.answers(400, "{}");

        assertThrows(Refused.class, () -> defects.delete("D\uD800"));
        assertTrue(replica.requests.getLast().body().contains("\"D\\uD800\""));
        assertThrows(IllegalArgumentException.class, () -> defects.get("D\uD800"));
    }

    @Test
    void anyValueThatAReplicaTakesCanBeReadAndPrinted() {
        // "Ab" and "BA" have one hash in Jackson, and so have all names that are made of them.
        String colliding = IntStream.range(1 << 12, 1 << 13)
                .mapToObj(n -> Integer.toBinaryString(n).replace("0", "Ab").replace("1", "BA"))
                .collect(joining("\":0,\"", "{\"", "\":0}"));
        for (String value : List.of("{\"a\":".repeat(100_000) + "0" + "}".repeat(100_000), colliding)) {
            replica.answers(200, record("D1").replace("\"body\":{}", "\"body\":" + value) + "\n\n");

            Stored<Json> read = replica.client.export().toList().getFirst();

            assertTrue(Json.of(read).toString().contains(value));
            assertTrue(read.body().indented().length() < 2 * value.length());
            assertEquals(read.body(), Json.of(read.body().members()));
        }
    }

    @Test
    void theFeedDoesNotPassOverAChangeThatItCannotRead() {
        replica.answers(200, change(1).replace("delete", "unheard-of") + change(2));

        try (ChangeFeed feed = replica.client.changes("0")) {
            assertThrows(IllegalArgumentException.class, feed::next);
            assertThrows(IllegalArgumentException.class, feed::next);
            assertEquals("0", feed.cursor());
        }
    }

    @Test
    void aScanFollowsPagesAndFetchesNoMoreThanItNeeds() {
        replica.answers(200, "{\"records\":[" + record("D1") + "],\"next\":\"D1\"}");
        replica.answers(200, "{\"records\":[" + record("D2") + "],\"next\":\"D2\"}");

        assertEquals(
                List.of("D1", "D2"),
                replica.client
                        .records("defects", Json.class)
                        .scan(Range.ALL.atMost(2))
                        .map(Stored::id)
                        .toList());
        assertEquals(
                List.of("/v1/records/defects?limit=2", "/v1/records/defects?limit=2&after=D1"),
                replica.requests.stream().map(Request::target).toList());
    }

    @Test
    void anExportThatIsCutShortFailsInsteadOfEnding() {
        replica.diesAfterSending((record("D1") + "\n").repeat(200));

        assertThrows(NoAnswer.class, () -> replica.client.export().forEach(_ -> {}));
    }

    @Test
    void theFeedResumesAfterTheLastWholeEvent() {
        replica.answers(200, "id: 0\nevent: ready\ndata: {}\n\n: alive\n\n" + change(1) + "id: 2\nevent: change\n");
        replica.answers(503, "{}");
        replica.answers(200, change(2) + "id: 9\nevent: reset\ndata: {\"reason\":\"cut\"}\n\n");

        try (ChangeFeed feed = replica.client.changes(null)) {
            assertEquals("0", feed.cursor());
            assertEquals(Optional.of(deletion(1)), feed.next());
            assertEquals(Optional.of(deletion(2)), feed.next());
            assertEquals(Optional.of(new Reset("cut")), feed.next());
            assertEquals("9", feed.cursor());
        }
        assertEquals("1", replica.requests.getLast().lastEventId());
    }

    private static String disputed(int severity, String tag) {
        return """
                {"id":"D1","body":{"severity":%d},"tag":"%s","conflicts":{"severity":[{"value":1,"tag":"b:2:9"}]},
                 "winners":{"severity":{"tag":"%s","written_at_millis":1}}}""".formatted(severity, tag, tag);
    }

    private static String record(String id) {
        return "{\"collection\":\"defects\",\"id\":\"" + id + "\",\"body\":{},\"tag\":\"a:1:1\",\"conflicts\":{}}";
    }

    private static String change(int tick) {
        return """
                id: %d
                event: change
                data: {"op":"delete","collection":"defects","id":"D1","tag":"a:1:%d"}

                """.formatted(tick, tick);
    }

    private static Change deletion(int tick) {
        return new Change(Edit.Op.DELETE, "defects", "D1", null, new Tag("a:1:" + tick));
    }
}
