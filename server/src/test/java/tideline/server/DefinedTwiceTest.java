package tideline.server;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.server.Config.Security;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;

/** While two depots are apart, a thief has one clock defined in two ways. In the end they hold the same, and go on. */
class DefinedTwiceTest {
    @TempDir
    Path dir;

    private TestServer one;
    private Tunnel tunnel;
    private TestServer two;

    @BeforeEach
    void startAndPart() throws Exception {
        one = TestServer.depot(dir, "depot-1");
        tunnel = new Tunnel(one.listenAddress());
        two = startSecond();
        eventually("they link", () -> isCurrent(one) && isCurrent(two));
        tunnel.enter();
    }

    @AfterEach
    void stop() throws Exception {
        tunnel.close();
        two.close();
        one.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void depotsConvergeThoughAClockIsDefinedUnderTwoWritersNames(boolean bySnapshot) throws Exception {
        give(one, new Clock(7, "x", List.of()));
        give(one, new Clock(8, "x", List.of(new Tag(7, 1))));
        give(two, new Clock(7, "y", List.of()));

        requireConvergence(bySnapshot);
    }

    /** Any rule that chose between two names would choose the thief's for some honest clocks, and change their tags for all. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "z"})
    void anHonestClockKeepsItsNameWhereItWasKnownFirst(String forgedName) throws Exception {
        String honest = one.put(note("honest"), "{}").tag();
        give(two, new Clock(Lineage.parse(honest).clock(), forgedName, List.of()));
        one.put(note("later"), "{}").expect(200);

        tunnel.leave();

        eventually("they link", () -> two.get(note("later")).status() == 200 && isCurrent(one) && isCurrent(two));
        one.get("/v1/status?timeout=60s&wait_for=" + two.put(note("last"), "{}").tag())
                .expect(200);
        // The writer finds other writes under its tags, and may reissue its own under a new clock.
        for (TestServer depot : List.of(one, two)) {
            for (String id : List.of("honest", "later")) {
                eventually(
                        id + " is shown under its writer's name",
                        () -> depot.get(note(id)).json().path("tag").asText().startsWith("depot-1:"));
            }
        }
    }

    /** No later write needs the ones that the second seems to hold, so nothing but the fingerprints shows it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void depotsConvergeThoughAClockHasAParentAtOnlyOneOfThem(boolean bySnapshot) throws Exception {
        give(one, new Clock(6, "x", List.of()));
        give(one, new Clock(7, "x", List.of(new Tag(6, 1))));
        give(two, new Clock(7, "x", List.of()));

        requireConvergence(bySnapshot);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void depotsConvergeThoughAClockIsDefinedAsTheSuccessorOfAnHonestClockThatGoesOn(boolean bySnapshot)
            throws Exception {
        Tag honest = Lineage.parse(one.put(note("honest"), "{}").tag());
        give(one, new Clock(7, "depot-1", List.of(honest)));
        give(two, new Clock(7, "depot-1", List.of()));
        one.put(note("later"), "{}").expect(200);

        requireConvergence(bySnapshot);
    }

    @Test
    void depotsConvergeThoughTwoClocksAreDefinedAsEachOthersParents() throws Exception {
        give(one, new Clock(7, "x", List.of()));
        give(one, new Clock(8, "x", List.of(new Tag(7, 1))));
        give(two, new Clock(8, "x", List.of()));
        give(two, new Clock(7, "x", List.of(new Tag(8, 1))));

        requireConvergence(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void depotsConvergeThoughAnHonestClockIsPlantedWithAParentThatWillNeverCome(boolean bySnapshot) throws Exception {
        Tag honest = Lineage.parse(one.put(note("honest"), "{}").tag());
        two.put(note("own"), "{}").expect(200);
        long sizeBytes = lineageBytes("depot-2");
        try (var thief = new Forger(two, ClockMap.EMPTY, Role.DEPOT)) {
            thief.plant(new Clock(6, "x", List.of()), new Clock(honest.clock(), "x", List.of(new Tag(6, 9))));
            eventually(
                    "it is saved",
                    () -> two.put(note("own"), "{}").status() == 200 && lineageBytes("depot-2") > sizeBytes);
        }

        requireConvergence(bySnapshot);
    }

    @Test
    void whatAPeerSaysOfItsAncestryIsNotKept() throws Exception {
        Tag honest = Lineage.parse(one.put(note("honest"), "{}").tag());
        two.put(note("own"), "{}").expect(200);
        try (var thief = new Forger(two, ClockMap.EMPTY)) {
            thief.explain(LongStream.concat(LongStream.range(1, 100_000), LongStream.of(honest.clock()))
                    .mapToObj(id -> new Clock(id, "depot-2", List.of()))
                    .toList());
        }
        two.put(note("own"), "{}").expect(200);

        assertTrue(lineageBytes("depot-2") < 100_000);
        requireConvergence(false);
    }

    /** An honest peer depot may find a hole just as it is asked about its ancestry. */
    @Test
    void aLinkOutlivesALackingThatCrossesAQuestion() throws Exception {
        give(one, new Clock(7, "x", List.of()));
        one.put(note("own"), "{}").expect(200);

        try (var peer = new Forger(one, ClockMap.EMPTY, Role.TRAIN, ProtocolVersions.NEWEST)) {
            assertDoesNotThrow(() -> peer.explainAfterLacking(new Tag(7, 1), new Clock(8, "y", List.of())));
        }
    }

    /** @param bySnapshot whether the first can give the second only a snapshot */
    private void requireConvergence(boolean bySnapshot) throws Exception {
        if (bySnapshot) {
            try (var thief = new Forger(one, ClockMap.EMPTY)) {
                assertTrue(thief.upload(Forger.opening(new Clock(99, "z", List.of()), "z")));
            }
            try (var thief = new Forger(one, ClockMap.EMPTY, Role.DEPOT)) {
                thief.raiseCutoffTo(thief.victimsMap().union(ClockMap.of(List.of(new Tag(99, 2)))));
            }
        }
        tunnel.leave();
        requireExchange("first");
        assertEquals(
                bySnapshot,
                two.get("/v1/status").json().at("/received/snapshots").asInt() > 0);

        two.close();
        two = startSecond();
        requireExchange("second");
        try (var train = TestServer.train(dir, "train-1", two.listenAddress())) {
            eventually("a new train takes it all", () -> isCurrent(train) && records(train) == records(one));
        }
    }

    private void requireExchange(String round) throws Exception {
        one.put(note(round + "-1"), "{}").expect(200);
        two.put(note(round + "-2"), "{}").expect(200);
        eventually(
                "they converge",
                () -> isCurrent(one) && isCurrent(two) && contents(one).equals(contents(two)));
    }

    private static void give(TestServer depot, Clock clock) throws Exception {
        try (var thief = new Forger(depot, ClockMap.EMPTY)) {
            assertTrue(thief.upload(Forger.opening(clock, "junk-" + clock.id())));
        }
    }

    private TestServer startSecond() throws StartupException {
        var settings = new ReplicaSettings("depot-2", Role.DEPOT, null, List.of(tunnel.address()), null);
        return new TestServer(new Config(
                settings,
                dir.resolve("depot-2"),
                TestServer.ANY_PORT,
                TestServer.ANY_PORT,
                Duration.ofHours(6),
                1L << 30,
                Security.LOOPBACK_ONLY));
    }

    private long lineageBytes(String name) throws Exception {
        byte[] bytes = Files.readAllBytes(dir.resolve(name).resolve("log").resolve("lineage"));
        int end = bytes.length;
        while (end > 0 && bytes[end - 1] == 0) {
            end--;
        }
        return end;
    }

    /** Without the writers' names in the tags, which each replica takes from its own definitions. */
    private static String contents(TestServer replica) throws Exception {
        return replica.get("/v1/export").text().replaceAll("[\\w-]+:([0-9a-f]{16}:)", "$1");
    }

    private static int records(TestServer replica) throws Exception {
        return replica.get("/v1/records/notes").json().path("records").size();
    }

    private static String note(String id) {
        return "/v1/records/notes/" + id;
    }

    private static boolean isCurrent(TestServer replica) throws Exception {
        return replica.get("/v1/status").json().get("state").asText().equals("current");
    }
}
