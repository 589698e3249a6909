package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.outbox.Parcel;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Seal;
import tideline.server.Config.Security;
import tideline.server.certs.CertificateAuthority;
import tideline.server.certs.CertificateTerms;
import tideline.sync.host.FeatureLevel;
import tideline.sync.model.Role;

/** The guards against a stolen train, with real certificates and signatures. The simulator tries many more forgeries. */
class StolenKeyTest {
    private static final String CONFIRMED = "?wait_for=peer&timeout=60s";

    @TempDir
    Path dir;

    private CertificateAuthority authority;

    @BeforeEach
    void makeAuthority() throws Exception {
        authority = CertificateAuthority.create(dir.resolve("certs"), "fleet");
    }

    @Test
    void aThiefsOwnWriteIsTakenAndOneUnderAnotherTrainsNextTagIsNot() throws Exception {
        try (var depot = start("depot-1", Role.DEPOT);
                var train = start("train-1", Role.TRAIN, depot.listenAddress())) {
            Tag last = Lineage.parse(train.put(note("before") + CONFIRMED, "{}").tag());
            awaitLevel(depot, FeatureLevel.NEWEST);
            try (var thief = new Forger(depot, issue("stolen"))) {
                assertTrue(thief.upload(Forger.opening(clockOfThief(1), "own")));
            }
            try (var thief = new Forger(depot, issue("stolen"))) {
                thief.push(List.of(thief.blockOf(List.of(Forger.put(last.clock(), last.tick() + 1, 1, "forged")))
                        .bytes()));
                thief.requireHeldBack();

                train.put(note("after") + CONFIRMED, "{}").expect(200);
            }

            eventually("the real write is shown", () -> depot.get(note("after")).status() == 200);
            depot.get(note("own")).expect(200);
            assertNotEquals(200, depot.get(note("forged")).status());
        }
    }

    @Test
    void aCutOffDepotLetsNoThiefOpenTheClockOfATrainThatItHasNeverHeardOf() throws Exception {
        try (var depot = start("depot-1", Role.DEPOT);
                var tunnel = new Tunnel(depot.listenAddress());
                var cutOff = start("depot-2", Role.DEPOT, tunnel.address())) {
            awaitLevel(cutOff, FeatureLevel.NEWEST);
            cutOff.get("/v1/status?wait_for=current&timeout=60s").expect(200);
            tunnel.enter();
            eventually(
                    "it is cut off",
                    () -> cutOff.get("/v1/status").json().get("state").asText().equals("offline"));
            var fromAnOldRelease = new Clock(7, "stolen", List.of());

            try (var train = start("train-1", Role.TRAIN, depot.listenAddress())) {
                String real = train.put(note("real") + CONFIRMED, "{}").tag();
                try (var thief = new Forger(cutOff, issue("stolen"))) {
                    thief.push(List.of(
                            Forger.opening(new Clock(Lineage.parse(real).clock(), "stolen", List.of()), "forged")));
                    thief.requireHeldBack();
                }
                try (var upgraded = new Forger(cutOff, issue("stolen"))) {
                    var parcel =
                            Parcel.of(ClockMap.EMPTY, List.of(Block.parse(Forger.opening(fromAnOldRelease, "old"))));
                    assertFalse(upgraded.offer(parcel));
                    tunnel.leave();
                    eventually("the old clock fits no member", () -> upgraded.offer(parcel));
                }

                cutOff.get(note("real") + "?timeout=60s&wait_for=" + real).expect(200);
                cutOff.get(note("forged")).expect(404);
            }
        }
    }

    @Test
    void aDepotThatLacksAWriteTakesItFromAThiefOnlyAsItWasSealed() throws Exception {
        Forger.Loot loot;
        try (var depot = start("depot-1", Role.DEPOT)) {
            awaitLevel(depot, FeatureLevel.NEWEST);
            depot.put(note("a"), "{\"by\":\"depot\"}").expect(200);
            try (var thief = new Forger(depot, issue("stolen"))) {
                loot = thief.fetchFirstBlock();
            }
        }
        Block real = loot.block();
        Seal seal = real.seals().getFirst();
        Block forged = Block.parse(Forger.opening(real.ranges().openings().getFirst(), "a"));
        var asPart = new Seal(seal.key(), seal.signature(), seal.needs(), real.unsealed());

        try (var cutOff = start("depot-2", Role.DEPOT)) {
            awaitLevel(cutOff, FeatureLevel.NEWEST);
            for (Block altered : List.of(forged, forged.withSeal(seal), forged.withSeal(asPart))) {
                try (var thief = new Forger(cutOff, issue("stolen"))) {
                    thief.show(loot.certificate());
                    thief.push(List.of(altered.bytes()));
                    thief.requireHeldBack();
                    assertFalse(thief.offer(Parcel.of(ClockMap.EMPTY, List.of(altered))));
                }
            }
            try (var carrier = new Forger(cutOff, issue("stolen"))) {
                assertTrue(carrier.upload(real.bytes()));
            }
            eventually("it is shown", () -> cutOff.get(note("a")).status() == 200);
            assertEquals("depot", cutOff.get(note("a")).json().at("/body/by").asText());
        }
    }

    @Test
    void acceptingALossBeforeTheRevocationAdmitsNoDeleteOfUnusedTicks() throws Exception {
        try (var depot = start("depot-1", Role.DEPOT);
                var tunnel = new Tunnel(depot.listenAddress());
                var train = new TestServer(config("train-1", Role.TRAIN, issue("train-1"), tunnel.address()))) {
            Tag last = Lineage.parse(train.put(note("a") + CONFIRMED, "{}").tag());
            awaitLevel(depot, FeatureLevel.NEWEST);
            tunnel.enter();
            var unused = new Replaced(new Tag(last.clock(), last.tick() + 1), List.of(), true);
            try (var thief = new Forger(depot, issue("stolen"))) {
                Block delete = thief.blockOf(List.of(deleteOf(unused, clockOfThief(1))));
                assertTrue(thief.offer(Parcel.of(ClockMap.EMPTY, List.of(delete))));
            }

            depot.call("POST", "/v1/accept-loss?force=true", "").expect(200);
            assertEquals(
                    unused.tag(),
                    Lineage.parse(train.put(note("a"), "{\"n\":1}").tag()));
            tunnel.leave();

            eventually(
                    "the write arrives",
                    () -> depot.get(note("a")).json().at("/body/n").asInt() == 1);
            assertEquals(
                    1, depot.get("/v1/status").json().findValue("parked_writes").asInt());
        }
    }

    @Test
    void aDeleteOfUnusedTicksRemovesNothingThatATrainSavesInATunnelAfterTheRevocation() throws Exception {
        // The authority puts its list in the folders that it has issued, and this train must not hear of it.
        Path ownFolder = Files.move(issue("train-1"), dir.resolve("tls of train-1"));
        try (var depot = start("depot-1", Role.DEPOT);
                var tunnel = new Tunnel(depot.listenAddress());
                var train = new TestServer(config("train-1", Role.TRAIN, ownFolder, tunnel.address()))) {
            Tag last = Lineage.parse(train.put(note("a") + CONFIRMED, "{}").tag());
            awaitLevel(depot, FeatureLevel.NEWEST);
            tunnel.enter();

            var unused = new Replaced(new Tag(last.clock(), last.tick() + 1), List.of(), true);
            try (var thief = new Forger(depot, issue("stolen"))) {
                Block streamed = thief.blockOf(List.of(deleteOf(unused, clockOfThief(1))));
                thief.push(List.of(streamed.bytes()));
                thief.requireHeldBack();
                assertTrue(thief.offer(Parcel.of(ClockMap.EMPTY, List.of(streamed))));
                Block needing = thief.blockOf(List.of(deleteOf(unused, clockOfThief(2))));
                assertTrue(thief.offer(Parcel.of(ClockMap.of(List.of(unused.tag())), List.of(needing))));
            }
            try (var thief = new Forger(depot, issue("stolen"))) {
                Block blind = thief.blockOf(List.of(deleteOf(new Replaced(last, List.of(), false), clockOfThief(3))));
                assertTrue(thief.offer(
                        Parcel.ofCommit(ClockMap.of(List.of(unused.tag())), List.of(blind), Parcel.NO_HASH, true)));
            }
            revokeThiefAt(depot);
            assertEquals(
                    unused.tag(),
                    Lineage.parse(train.put(note("a"), "{\"n\":1}").tag()));
            tunnel.leave();

            eventually(
                    "the write arrives",
                    () -> depot.get(note("a")).json().at("/body/n").asInt() == 1);
            // Several passes over the parked parcels.
            Thread.sleep(2_000);
            depot.get(note("a")).expect(200);
            train.get(note("a")).expect(200);
            assertEquals(
                    3, depot.get("/v1/status").json().findValue("parked_writes").asInt());

            depot.call("POST", "/v1/accept-loss?force=true", "").expect(200);
            depot.call("POST", "/v1/accept-loss?trust=train-1", "").expect(200);
            depot.call("POST", "/v1/accept-loss?trust=stolen&force=true", "").expect(400);
            depot.call("POST", "/v1/accept-loss?trust=", "").expect(400);
            Thread.sleep(2_000);
            depot.get(note("a")).expect(200);

            // The control, and the way out if the train was honest.
            depot.call("POST", "/v1/accept-loss?trust=stolen", "").expect(200);
            eventually("the deletes are admitted", () -> depot.get(note("a")).status() == 404);
        }
    }

    @Test
    void aThiefAddsAtMost64HeadsToTheMapAndKeepsNoHonestWriterOut() throws Exception {
        try (var depot = start("depot-1", Role.DEPOT)) {
            awaitLevel(depot, FeatureLevel.NEWEST);
            try (var thief = new Forger(depot, issue("stolen"))) {
                for (int number = 1; number <= 64; number++) {
                    assertTrue(thief.upload(Forger.opening(clockOfThief(number), "n" + number)));
                }
            }
            for (Clock more : List.of(clockOfThief(65), new Clock(Clock.idFor("x", 1), "x", List.of()))) {
                try (var thief = new Forger(depot, issue("stolen"))) {
                    thief.push(List.of(Forger.opening(more, "more")));
                    thief.requireHeldBack();
                }
            }

            try (var train = start("train-1", Role.TRAIN, depot.listenAddress())) {
                train.put(note("honest") + CONFIRMED, "{}").expect(200);
                eventually("it is shown", () -> depot.get(note("honest")).status() == 200);
            }
            assertEquals(
                    65, depot.get("/v1/status").json().get("clock_map_entries").asInt());
        }
    }

    @Test
    void aFloodOfForgedListsDelaysNeitherARevocationNorATokensRemovalNorAnHonestWrite() throws Exception {
        String kept = "h".repeat(24);
        String withdrawn = "s".repeat(24);
        Path tokens = Files.write(dir.resolve("tokens"), List.of("admin " + kept, "admin " + withdrawn));
        // The authority puts its list in the folders that it has issued, and the depot must get it only after the
        // flood.
        Path tls = Files.move(issue("depot-1"), dir.resolve("tls of depot-1"));
        Path trainsTls = Files.move(issue("train-1"), dir.resolve("tls of train-1"));
        Path stolen = Files.move(issue("stolen"), dir.resolve("stolen tls"));
        try (var depot = new TestServer(
                        TestServer.config(dir, "depot-1", Role.DEPOT, new Security(tls, false, tokens, false)));
                var train = new TestServer(
                        withoutNewFleet(config("train-1", Role.TRAIN, trainsTls, depot.listenAddress())));
                var links = new ResourceStack()) {
            train.put(note("before") + CONFIRMED, "{}").expect(200);
            authority.revoke(List.of("stolen"));
            List<byte[]> forged = forgedLists(dir.resolve("certs/revoked.pem"));
            for (int link = 0; link < 150; link++) {
                Forger thief = links.add(new Forger(depot, stolen));
                thief.tellOfRevocations(forged);
                thief.tellOfRevocations(forged);
            }

            long startNanos = System.nanoTime();
            Files.copy(
                    dir.resolve("certs/revoked.pem"), tls.resolve("revoked.pem"), StandardCopyOption.REPLACE_EXISTING);
            Files.write(tokens, List.of("admin " + kept));

            train.put(note("after") + CONFIRMED, "{}").expect(200);
            eventually(
                    "the token is refused",
                    () -> depot.call("GET", "/v1/status", "", "Authorization", "Bearer " + withdrawn)
                                    .status()
                            == 401);
            eventually("the key is refused", () -> !canLink(depot, stolen));
            assertTrue(System.nanoTime() - startNanos < Duration.ofSeconds(45).toNanos());
        }
    }

    @Test
    void aTrainRefillsTheOnlyDepotWithWritesThatItsRevokedKeySignedFor() throws Exception {
        try (var depot = start("depot-1", Role.DEPOT);
                var train = start("train-1", Role.TRAIN, depot.listenAddress())) {
            awaitLevel(train, FeatureLevel.NEWEST);
            depot.put(note("last") + CONFIRMED, "{}").expect(200);
        }
        Files.move(dir.resolve("depot-1"), dir.resolve("lost disk"));
        authority.revoke(List.of("depot-1"));
        Config usual = config("depot-1", Role.DEPOT, issue("depot-1"));

        try (var depot = new TestServer(withoutNewFleet(usual));
                var _ = start("train-1", Role.TRAIN, depot.listenAddress())) {
            eventually("the write is back", () -> depot.get(note("last")).status() == 200);
        }
    }

    @Test
    void theFeatureLevelWaitsForEveryDepotsRoleAndThenRisesWithNoRestart() throws Exception {
        // As an authority of the previous release, which gave no roles, would have it.
        Files.writeString(dir.resolve("certs/issued.txt"), "1f york\n", StandardOpenOption.APPEND);
        try (var york = start("york", Role.DEPOT);
                var depot = start("depot-1", Role.DEPOT, york.listenAddress());
                var train = start("train-1", Role.TRAIN, depot.listenAddress())) {
            eventually(
                    "it says whom it waits for",
                    () -> depot.get("/v1/fleet")
                            .json()
                            .get("feature_level_awaits")
                            .toString()
                            .equals("[\"york\"]"));
            awaitLevel(train, 0);
            assertTrue(depot.put("/v1/users/ann", "{}").expect(409).text().contains("awaits york"));

            authority.issue("york", new CertificateTerms.Request(Role.DEPOT, null, null));

            awaitLevel(train, FeatureLevel.NEWEST);
            depot.put("/v1/users/ann", "{}").expect(200);
            eventually(
                    "the train has the user",
                    () -> train.get("/v1/users").text().contains("\"ann\""));
            york.put(note("after"), "{}").expect(200);
            eventually("the depots still link", () -> train.get(note("after")).status() == 200);
        }
    }

    /** A thousand copies of a real list, each with another wrong signature. */
    private static List<byte[]> forgedLists(Path pem) throws IOException {
        byte[] real = Base64.getMimeDecoder().decode(Files.readString(pem).replaceAll("-----.*-----", ""));
        return IntStream.range(0, 1_000)
                .mapToObj(number -> ByteBuffer.allocate(real.length)
                        .put(real)
                        .putInt(real.length - Integer.BYTES, number)
                        .array())
                .toList();
    }

    private static boolean canLink(TestServer depot, Path tls) {
        try (var _ = new Forger(depot, tls)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private void revokeThiefAt(TestServer depot) throws Exception {
        authority.revoke(List.of("stolen"));
        Files.copy(
                dir.resolve("certs/revoked.pem"),
                dir.resolve("certs/depot-1/revoked.pem"),
                StandardCopyOption.REPLACE_EXISTING);
        eventually(
                "it has heard",
                () -> depot.get("/v1/status")
                                .json()
                                .findValue("revoked_certificates")
                                .asInt()
                        > 0);
    }

    private static Write deleteOf(Replaced values, Clock clock) {
        return new Write(
                new Tag(clock.id(), 1), 1, Op.DELETE, Merge.KEEP, new Key("notes", "a"), List.of(), List.of(values));
    }

    private static Clock clockOfThief(long number) {
        return new Clock(Clock.idFor("stolen", number * 0x9E3779B97F4A7C15L), "stolen", List.of());
    }

    private static void awaitLevel(TestServer replica, int level) throws Exception {
        eventually(
                "it is at level " + level,
                () -> replica.get("/v1/status").json().get("feature_level").asInt() == level);
    }

    private Path issue(String name) throws Exception {
        return authority.issue(name, List.of(), Duration.ofDays(1));
    }

    private TestServer start(String name, Role role, String... peers) throws Exception {
        Config config = config(name, role, issue(name), peers);
        return new TestServer(peers.length == 0 ? config : withoutNewFleet(config));
    }

    private Config config(String name, Role role, Path tls, String... peers) {
        return TestServer.config(dir, name, role, new Security(tls, false, null, false), peers);
    }

    private static Config withoutNewFleet(Config usual) {
        return new Config(
                usual.replica().withNewFleet(false),
                usual.data(),
                usual.http(),
                usual.listen(),
                Duration.ofHours(6),
                1L << 30,
                usual.security());
    }

    private static String note(String id) {
        return "/v1/records/notes/" + id;
    }
}
