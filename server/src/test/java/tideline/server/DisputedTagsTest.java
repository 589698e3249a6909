package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static tideline.server.TestServer.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.server.Config.Security;
import tideline.server.certs.CertificateAuthority;
import tideline.sync.model.Role;

/**
 * A train has just entered a tunnel, and its depot comes to hold ticks of its clock. The train cannot tell a thief's from
 * those that it used itself before it was reverted, so a forger stands for both.
 */
class DisputedTagsTest {
    @TempDir
    Path dir;

    private TestServer depot;
    private Tunnel tunnel;
    private TestServer train;
    private Tag lastSent;

    @BeforeEach
    void enterTunnel() throws Exception {
        depot = TestServer.depot(dir, "depot-1");
        tunnel = new Tunnel(depot.listenAddress());
        train = TestServer.train(dir, "train-1", tunnel.address());
        eventually("the train links", () -> stateOf(train).equals("current"));
        lastSent =
                Lineage.parse(train.put(note("before") + "?wait_for=peer", "{}").tag());
        tunnel.enter();
        eventually("the train is cut off", () -> stateOf(train).equals("offline"));
    }

    @AfterEach
    void stop() throws Exception {
        train.close();
        tunnel.close();
        depot.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10, 30})
    void bothSetsOfWritesEndUpEverywhere(int otherWrites) throws Exception {
        forge(otherWrites);
        saveTen();

        tunnel.leave();

        awaitBothHold(1 + otherWrites + 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 30})
    void evenIfTheTrainRestartsFirst(int otherWrites) throws Exception {
        forge(otherWrites);
        saveTen();
        restartTrain();

        tunnel.leave();

        awaitBothHold(1 + otherWrites + 10);
    }

    /** The depot then goes by its records, and the train needs a new store to get the other set. */
    @ParameterizedTest
    @ValueSource(ints = {3, 30})
    void evenIfTheOtherSetHasLeftTheDepotsLog(int otherWrites) throws Exception {
        train.close();
        depot.close();
        tunnel.close();
        depot = startWithShortLog("depot-1", Role.DEPOT);
        tunnel = new Tunnel(depot.listenAddress());
        train = startWithShortLog("train-1", Role.TRAIN, tunnel.address());
        lastSent =
                Lineage.parse(train.put(note("before") + "?wait_for=peer", "{}").tag());
        awaitCutOf(train, lastSent);
        tunnel.enter();
        forge(otherWrites);
        awaitCutOf(depot, new Tag(lastSent.clock(), lastSent.tick() + otherWrites));
        saveTen();

        tunnel.leave();

        awaitBothHold(1 + otherWrites + 10);
    }

    @ParameterizedTest
    @ValueSource(longs = {3, 1L << 43})
    void writesOutliveAForgedSnapshotAndARestartOnceTheThiefIsRevoked(long forgedTicks) throws Exception {
        try (var thief = new Forger(depot, ClockMap.EMPTY)) {
            thief.installSnapshotOf(ClockMap.of(List.of(new Tag(lastSent.clock(), lastSent.tick() + forgedTicks))));
        }
        saveTen();

        restartBothWithARevocation();

        for (int i = 0; i < 10; i++) {
            String saved = note("saved-" + i);
            eventually(
                    "both have it",
                    () -> depot.get(saved).status() == 200 && train.get(saved).status() == 200);
        }
    }

    /** No state of its disk ever had such ticks. */
    @Test
    void afterACleanStopAClaimBeyondTheLastTickNeedsNoRevocation() throws Exception {
        try (var thief = new Forger(depot, ClockMap.EMPTY)) {
            thief.installSnapshotOf(ClockMap.of(List.of(new Tag(lastSent.clock(), 1L << 43))));
        }
        saveTen();
        restartTrain();
        restartTrain();

        tunnel.leave();

        eventually("the depot has the last", () -> depot.get(note("saved-9")).status() == 200);
    }

    @Test
    void aDiskThatWasRolledBackBringsBackNothingThatHasBeenDeleted() throws Exception {
        saveTen();
        train.close();
        Path image = dir.resolve("image");
        copy(dir.resolve("train-1"), image);
        train = TestServer.train(dir, "train-1", tunnel.address());
        tunnel.leave();
        awaitBothHold(11);
        depot.call("DELETE", note("saved-3"), "").expect(200);
        String kept = depot.get(note("saved-4")).tag();
        train.close();
        Files.move(dir.resolve("train-1"), dir.resolve("later"));
        Files.move(image, dir.resolve("train-1"));

        restartBothWithARevocation();

        awaitBothHold(10);
        assertEquals(kept, train.get(note("saved-4")).tag());
    }

    @Test
    void aClientThatWaitsForAPeerIsNotToldOfOneThatHoldsOnlyItsTag() throws Exception {
        forge(100);
        byte[] noise = new byte[300_000];
        for (int i = 0; i < 40; i++) {
            new Random(i).nextBytes(noise);
            train.put(
                            note("photo-" + i),
                            "{\"jpeg\":\"%s\"}".formatted(Base64.getEncoder().encodeToString(noise)))
                    .expect(200);
        }
        var client = new FutureTask<>(() -> train.put(note("crack") + "?wait_for=peer&timeout=60s", "{}"));
        Thread.startVirtualThread(client);
        eventually("it is saved", () -> train.get(note("crack")).status() == 200);

        tunnel.leave();
        client.get().expect(200);
        tunnel.enter();

        eventually("the depot has it", () -> depot.get(note("crack")).status() == 200);
    }

    /** A peer of an older release cannot show its writes, so the copies wait for all that it says that it holds. */
    @Test
    void aCleanStopDoesNotLeaveTheCopiesUnmade() throws Exception {
        Tag saved = Lineage.parse(depot.put(note("crack"), "{}").tag());
        try (var peer = new Forger(depot, ClockMap.of(List.of(new Tag(saved.clock(), 400))))) {
            peer.upload(peer.blockOf(List.of(Forger.put(7, 1, 1, "other"))).bytes());
            depot.close();
        }
        depot = TestServer.depot(dir, "depot-1");

        assertNotEquals(
                saved,
                Lineage.parse(depot.get(note("crack") + "?allow_partial=true").tag()));
    }

    private void forge(int writes) throws Exception {
        try (var thief = new Forger(depot, ClockMap.EMPTY)) {
            thief.upload(thief.blockOf(LongStream.rangeClosed(1, writes)
                            .mapToObj(n -> Forger.put(lastSent.clock(), lastSent.tick() + n, n, "other-" + n))
                            .toList())
                    .bytes());
        }
    }

    private void saveTen() throws Exception {
        for (int i = 0; i < 10; i++) {
            train.put(note("saved-" + i), "{\"n\":1}").expect(200);
        }
    }

    private TestServer startWithShortLog(String name, Role role, String... peers) throws Exception {
        Config usual = TestServer.config(dir, name, role, Security.LOOPBACK_ONLY, peers);
        return new TestServer(new Config(
                usual.replica(),
                usual.data(),
                usual.http(),
                usual.listen(),
                Duration.ofSeconds(1),
                1 << 30,
                usual.security()));
    }

    private static void awaitCutOf(TestServer replica, Tag tag) throws Exception {
        eventually(
                "it leaves the log",
                () -> replica.storage().log().extent().oldest().headTick(tag.clock()) >= tag.tick());
    }

    private void restartTrain() throws Exception {
        train.close();
        train = TestServer.train(dir, "train-1", tunnel.address());
    }

    /** The forger speaks no TLS, so the fleet gets its certificates only now. */
    private void restartBothWithARevocation() throws Exception {
        train.close();
        depot.close();
        var authority = CertificateAuthority.create(dir.resolve("authority"), "fleet");
        var trains = new Security(authority.issue("train-1", List.of(), Duration.ofDays(1)), false, null, false);
        authority.issue("stolen", List.of(), Duration.ofDays(1));
        authority.revoke(List.of("stolen"));
        var depots = new Security(authority.issue("depot-1", List.of(), Duration.ofDays(1)), false, null, false);
        depot = new TestServer(TestServer.config(dir, "depot-1", Role.DEPOT, depots));
        train = new TestServer(TestServer.config(dir, "train-1", Role.TRAIN, trains, depot.listenAddress()));
    }

    private void awaitBothHold(int records) throws Exception {
        eventually("both hold the same " + records, () -> {
            try {
                var digest = depot.get("/v1/digest").json();
                return stateOf(train).equals("current")
                        && train.get("/v1/status").json().get("unsent_writes").asInt() == 0
                        && digest.get("records").asInt() == records
                        && digest.get("digest")
                                .equals(train.get("/v1/digest").json().get("digest"));
            } catch (IOException _) {
                // The train is starting again on a new store.
                return false;
            }
        });
    }

    private static void copy(Path from, Path to) throws Exception {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }

    private static String note(String id) {
        return "/v1/records/notes/" + id;
    }

    private static String stateOf(TestServer replica) throws Exception {
        return replica.get("/v1/status").json().path("state").asText();
    }
}
