package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTimeout;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.block.Blocks;

/** Nothing that a member sends may outlast it, but for the ordinary writes that it forges. */
class ForgeryTest {
    private static final long HIGHEST_OF_EARLIER_RELEASES = (3L << 61) - 1;

    @TempDir
    Path dir;

    private TestServer depot;

    @BeforeEach
    void start() throws Exception {
        depot = TestServer.depot(dir, "depot-1");
        eventually("it founds the fleet", () -> isCurrent(depot));
    }

    @AfterEach
    void stop() {
        depot.close();
    }

    @Test
    void writesThatWereSavedInATunnelOutliveASnapshotThatClaimsTheirTags() throws Exception {
        try (var tunnel = new Tunnel(depot.listenAddress());
                var train = TestServer.train(dir, "train-1", tunnel.address())) {
            eventually("the train links", () -> isCurrent(train));
            train.put(note("before") + "?wait_for=peer", "{}").expect(200);
            tunnel.enter();
            try (var thief = new Forger(depot, ClockMap.EMPTY)) {
                thief.installSnapshotOf(
                        ClockMap.of(List.of(new Tag(thief.victimsMap().clock(0), 1L << 43))));
            }
            train.put(note("kept"), "{\"n\":1}").expect(200);
            train.call("PATCH", note("kept"), "{\"n\":2}").expect(200);
            train.put(note("reading") + "?merge=latest", "{\"n\":3}").expect(200);
            train.put(note("deleted"), "{}").expect(200);
            train.call("DELETE", note("deleted"), "").expect(200);

            tunnel.leave();

            eventually(
                    "the train takes the snapshot",
                    () -> train.get("/v1/status")
                                    .json()
                                    .at("/received/snapshots")
                                    .asInt()
                            > 0);
            train.put(note("after") + "?wait_for=peer", "{}").expect(200);
            eventually(
                    "they converge",
                    () -> train.get("/v1/digest")
                            .json()
                            .get("digest")
                            .equals(depot.get("/v1/digest").json().get("digest")));
            assertEquals(2, depot.get(note("kept")).json().at("/body/n").asInt());
            assertTrue(depot.get(note("kept")).json().get("conflicts").isEmpty());
            assertEquals(3, depot.get(note("reading")).json().at("/body/n").asInt());
            assertNotEquals(200, depot.get(note("deleted")).status());
        }
    }

    /** Which is also what a machine hears that was reverted together with its memory. */
    @Test
    void aReplicaThatHearsOfTicksThatItHasYetToUseNeverUsesThem() throws Exception {
        Tag first = Lineage.parse(depot.put(note("a"), "{}").tag());
        try (var peer = new Forger(depot, ClockMap.of(List.of(new Tag(first.clock(), 20))))) {
            assertTrue(
                    peer.upload(peer.blockOf(List.of(Forger.put(7, 1, 1, "b"))).bytes()));
            assertNotEquals(
                    first.clock(),
                    Lineage.parse(depot.put(note("c"), "{}").tag()).clock());
        }
    }

    @Test
    void aDeleteThatNamesUnusedTicksKillsNoLaterWrite() throws Exception {
        try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
            eventually("the train links", () -> isCurrent(train));
            Tag honest =
                    Lineage.parse(train.put(note("a") + "?wait_for=peer", "{}").tag());
            var future = new Replaced(new Tag(honest.clock(), 1L << 43), List.of(), true);
            var delete = new Write(
                    new Tag(7, 1), 1, Op.DELETE, Merge.KEEP, new Key("notes", "a"), List.of(), List.of(future));
            try (var thief = new Forger(depot, ClockMap.EMPTY)) {
                assertTrue(thief.upload(thief.blockOf(List.of(delete)).bytes()));
            }
            eventually("the train shows it", () -> train.get(note("a")).status() == 404);

            train.put(note("a") + "?merge=latest&wait_for=peer", "{}").expect(200);

            train.get(note("a")).expect(200);
        }
    }

    @Test
    void theHighestStampThatIsTakenCanBeOutrankedOnEveryReplica() throws Exception {
        try (var thief = new Forger(depot, ClockMap.EMPTY)) {
            assertTrue(thief.upload(thief.blockOf(List.of(Forger.put(7, 1, HIGHEST_OF_EARLIER_RELEASES, "a")))
                    .bytes()));
        }
        eventually("it is shown", () -> depot.get(note("a")).status() == 200);
        depot.put(note("b"), "{}").expect(200);
        long tick = 1;
        for (long stamp :
                new long[] {Long.MAX_VALUE - 1, HIGHEST_OF_EARLIER_RELEASES + 4, HIGHEST_OF_EARLIER_RELEASES + 3}) {
            try (var thief = new Forger(depot, ClockMap.EMPTY)) {
                tick += thief.upload(thief.blockOf(List.of(Forger.put(7, tick + 1, stamp, "a")))
                                .bytes())
                        ? 1
                        : 0;
            }
        }
        assertEquals(2, tick);
        eventually(
                "it is shown",
                () -> depot.get(note("a")).json().path("tag").asText().endsWith(":2"));

        depot.put(note("a") + "?merge=latest", "{\"by\":\"depot\"}").expect(200);

        try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
            eventually("a train takes it all", () -> isCurrent(train));
            assertEquals("depot", train.get(note("a")).json().at("/body/by").asText());
            train.put(note("a") + "?merge=latest&wait_for=peer", "{\"by\":\"train\"}")
                    .expect(200);
            assertEquals("train", train.get(note("a")).json().at("/body/by").asText());
        }
    }

    @Test
    void aBlockIsRefusedIfAClockOpensBeforeItsParentsWrite() throws Exception {
        var lineage = new Lineage();
        lineage.add(new Clock(8, "x", List.of()));
        lineage.add(new Clock(9, "x", List.of(new Tag(8, 2))));
        List<Write> rows = List.of(Forger.put(8, 1, 1, "a"), Forger.put(9, 1, 3, "a"), Forger.put(8, 2, 2, "a"));
        try (var thief = new Forger(depot, ClockMap.EMPTY)) {
            assertFalse(thief.upload(Blocks.encode(rows, lineage).getFirst().bytes()));
        }
    }

    /** Each message is a few megabytes, and takes minutes to check. */
    @Test
    void blocksThatUnpackToGigabytesHoldUpNoOtherUpload() throws Exception {
        Write small = Forger.put(7, 1, 1, "a");
        var large = new Write(
                small.tag(),
                1,
                small.op(),
                small.merge(),
                small.key(),
                List.of(Field.of("by", '"' + "x".repeat(30_000_000) + '"')),
                List.of());
        try (var train = TestServer.train(dir, "train-1", depot.listenAddress());
                var first = new Forger(depot, ClockMap.EMPTY);
                var second = new Forger(depot, ClockMap.EMPTY);
                var third = new Forger(depot, ClockMap.EMPTY);
                var fourth = new Forger(depot, ClockMap.EMPTY)) {
            eventually("the train links", () -> isCurrent(train));
            List<byte[]> blocks =
                    Collections.nCopies(5_000, first.blockOf(List.of(large)).bytes());
            for (Forger thief : List.of(first, second, third, fourth)) {
                thief.push(blocks);
            }
            for (int round = 0; round < 10; round++) {
                train.put(note("b") + "?wait_for=peer&timeout=20s", "{\"text\":\"" + "y".repeat(20_000) + "\"}")
                        .expect(200);
                Thread.sleep(100);
            }
        }
    }

    /** Working out a map afresh for each block took minutes. */
    @Test
    void aMessageWhoseBlocksEachOpenAClockHoldsUpNoWriteForLong() throws Exception {
        List<byte[]> line = LongStream.rangeClosed(1, 40_000)
                .mapToObj(id -> new Clock(id, "x", id == 1 ? List.of() : List.of(new Tag(id - 1, 1))))
                .map(clock -> Forger.opening(clock, "n" + clock.id()))
                .toList();
        try (var thief = new Forger(depot, ClockMap.EMPTY)) {
            thief.push(line);

            assertTimeout(
                    Duration.ofSeconds(30),
                    () -> eventually(
                            "it is shown, and writes are still saved",
                            () -> depot.put(note("a"), "{}").status() == 200
                                    && depot.get(note("n40000")).status() == 200));
        }
    }

    private static String note(String id) {
        return "/v1/records/notes/" + id;
    }

    private static boolean isCurrent(TestServer replica) throws Exception {
        return replica.get("/v1/status").json().get("state").asText().equals("current");
    }
}
