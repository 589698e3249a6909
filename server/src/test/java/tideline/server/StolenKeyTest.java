package tideline.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.log.outbox.Parcel;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.server.Config.Security;
import tideline.server.api.auth.Principal;
import tideline.server.api.auth.Rights;
import tideline.server.api.auth.UserToken;
import tideline.server.api.rules.CollectionRules;
import tideline.server.backup.BackupReader;
import tideline.server.certs.CertificateAuthority;
import tideline.server.certs.CertificateTerms;
import tideline.server.offline.Restore;
import tideline.store.api.View;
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
            awaitLevel(depot);
            try (var thief = new Forger(depot, issue("stolen"))) {
                assertTrue(thief.upload(Forger.opening(clockOfThief(1), "own")));
            }
            try (var thief = new Forger(depot, issue("stolen"))) {
                thief.push(List.of(thief.blockOf(List.of(Forger.put(last.clock(), last.tick() + 1, 1, "forged")))
                        .bytes()));
                thief.awaitRequestForSignature();

                train.put(note("after") + CONFIRMED, "{}").expect(200);
            }

            eventually("the real write is shown", () -> depot.get(note("after")).status() == 200);
            depot.get(note("own")).expect(200);
            assertNotEquals(200, depot.get(note("forged")).status());
        }
    }

    @Test
    void unsignedWritesAreTakenOnlyFromATrainThatTheOperatorNames() throws Exception {
        byte[] unsigned = Forger.opening(new Clock(Clock.idFor("x", 1), "x", List.of()), "unsigned");
        try (var depot = start("depot-1", Role.DEPOT)) {
            Path key = issue("stolen");
            try (var carrier = new Forger(depot, key)) {
                carrier.push(List.of(unsigned));
                carrier.awaitRequestForSignature();
                assertEquals(
                        "[]",
                        depot.call("POST", "/v1/accept-loss", "")
                                .json()
                                .get("given_up")
                                .toString());
            }
            depot.call("POST", "/v1/accept-loss?trust=train-1", "").expect(400);
            depot.call("POST", "/v1/accept-loss?trust=", "").expect(400);
            depot.call("POST", "/v1/accept-loss?trust=stolen&force=true", "").expect(400);
            assertNotEquals(200, depot.get(note("unsigned")).status());

            depot.call("POST", "/v1/accept-loss?trust=stolen", "").expect(200);
            try (var carrier = new Forger(depot, key)) {
                assertTrue(carrier.upload(unsigned));
            }
            eventually("it is shown", () -> depot.get(note("unsigned")).status() == 200);
        }
    }

    @Test
    void aTrainThatIsSeededFromAnOfflineTrainsBackupIsNotTakenForAThief() throws Exception {
        try (var train = start("train-1", Role.TRAIN, "127.0.0.1:1")) {
            train.put(note("unsent"), "{}").expect(200);
            try (var backup = train.uri("/v1/backup?allow_partial=true").toURL().openStream()) {
                Restore.run(new BackupReader(backup, _ -> {}), dir.resolve("train-2"), "train-2");
            }
        }
        try (var depot = start("depot-1", Role.DEPOT)) {
            awaitLevel(depot);
            try (var _ = start("train-2", Role.TRAIN, depot.listenAddress())) {
                eventually("it is shown", () -> depot.get(note("unsent")).status() == 200);
            }
        }
    }

    @Test
    void aThiefAddsAtMost64HeadsToTheMapAndKeepsNoHonestWriterOut() throws Exception {
        try (var depot = start("depot-1", Role.DEPOT)) {
            awaitLevel(depot);
            try (var thief = new Forger(depot, issue("stolen"))) {
                for (int number = 1; number <= 64; number++) {
                    assertTrue(thief.upload(Forger.opening(clockOfThief(number), "n" + number)));
                }
            }
            for (Clock more : List.of(clockOfThief(65), new Clock(Clock.idFor("x", 1), "x", List.of()))) {
                try (var thief = new Forger(depot, issue("stolen"))) {
                    thief.push(List.of(Forger.opening(more, "more")));
                    thief.awaitRequestForSignature();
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
    void aTrainRefillsTheOnlyDepotWithWritesThatItsRevokedKeySignedFor() throws Exception {
        try (var depot = start("depot-1", Role.DEPOT);
                var train = start("train-1", Role.TRAIN, depot.listenAddress())) {
            awaitLevel(train);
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
    void aSnapshotOfAThiefsOwnWritesErasesNothingAndClaimsNoOtherWritersClock() throws Exception {
        try (var depot = start("depot-1", Role.DEPOT)) {
            depot.put(note("kept"), "{}").expect(200);
            awaitLevel(depot);
            var taken = new Clock(Clock.idFor("depot-1", -1), "stolen", List.of());
            var heir = new Clock(clockOfThief(2).id(), "stolen", List.of(new Tag(taken.id(), 5)));

            sendSnapshot(depot, true, clockOfThief(1));
            sendSnapshot(depot, false, taken, heir);
            sendSnapshot(depot, false, new Clock(clockOfThief(3).id(), "depot-1", List.of()));
            // The control, which brings only writes that the thief could have made.
            sendSnapshot(depot, false, clockOfThief(4));

            eventually(
                    "the last is installed",
                    () -> depot.storage()
                                    .store()
                                    .applied()
                                    .headTick(clockOfThief(4).id())
                            == 1);
            assertEquals(2, depot.storage().store().applied().size());
            depot.get(note("kept")).expect(200);
        }
    }

    @Test
    void aDeleteOfTicksThatHaveYetToBeUsedIsNotLogged() throws Exception {
        try (var depot = start("depot-1", Role.DEPOT)) {
            Tag last = saveWhenCurrent(depot);
            try (var thief = new Forger(depot, issue("stolen"))) {
                thief.push(
                        List.of(thief.blockOf(List.of(delete(1, after(last)))).bytes()));
                thief.awaitRequestForSignature();
            }
            depot.get(note("a")).expect(200);

            try (var thief = new Forger(depot, issue("stolen"))) {
                assertTrue(thief.upload(thief.blockOf(List.of(delete(2, last))).bytes()));
            }
        }
    }

    @Test
    void norIsItParkedUntilThoseTicksArrive() throws Exception {
        try (var depot = start("depot-1", Role.DEPOT)) {
            Tag last = saveWhenCurrent(depot);

            assertFalse(isParcelKept(depot, delete(1, after(last)), after(last), false));
            assertFalse(isParcelKept(depot, delete(2), after(last), true));
            assertTrue(isParcelKept(depot, delete(3, last), after(last), false));
            assertTrue(isParcelKept(depot, delete(4), last, true));
        }
    }

    @Test
    void norIsItTakenInASnapshot() throws Exception {
        try (var depot = start("depot-1", Role.DEPOT)) {
            Tag last = saveWhenCurrent(depot);
            try (var thief = new Forger(depot, issue("stolen"))) {
                thief.sendSnapshotOf(delete(1, after(last)), clockOfThief(1));
            }
            try (var thief = new Forger(depot, issue("stolen"))) {
                thief.sendSnapshotOf(delete(2, last), clockOfThief(2));
            }

            eventually("the control is installed", () -> depot.get(note("a")).status() == 404);
            assertEquals(
                    0,
                    depot.storage().store().applied().headTick(clockOfThief(1).id()));
        }
    }

    @Test
    void aThiefMakesNoAdminByAStreamAParcelOrASnapshotButAnOperatorCanTrustATrainsChange() throws Exception {
        String secret = UserToken.newSecretFor("eve");
        String[] asEve = {"Authorization", "Bearer " + secret};
        try (var depot = start("depot-1", Role.DEPOT)) {
            Tag last = saveWhenCurrent(depot);
            Path key = issue("stolen");
            assertFalse(isParcelKept(depot, makingAdmin(1, secret, depot), last, false));
            try (var thief = new Forger(depot, key)) {
                thief.sendSnapshotOf(makingAdmin(2, secret, depot), clockOfThief(2));
            }
            Write streamed = makingAdmin(3, secret, depot);
            try (var thief = new Forger(depot, key)) {
                thief.push(List.of(thief.blockOf(List.of(streamed)).bytes()));
                thief.awaitRequestForSignature();
            }
            depot.call("GET", "/v1/users", "", asEve).expect(401);

            // The control, which shows that the forgery is well formed.
            depot.call("POST", "/v1/accept-loss?trust=stolen", "").expect(200);
            try (var carrier = new Forger(depot, key)) {
                assertTrue(carrier.upload(carrier.blockOf(List.of(streamed)).bytes()));
            }
            eventually(
                    "eve is an admin",
                    () -> depot.call("GET", "/v1/users", "", asEve).status() == 200);
            assertEquals(
                    0,
                    depot.storage().store().applied().headTick(clockOfThief(2).id()));
        }
    }

    @Test
    void aThiefLiftsNoRuleByAStreamAParcelOrASnapshot() throws Exception {
        try (var depot = start("depot-1", Role.DEPOT)) {
            Tag last = saveWhenCurrent(depot);
            depot.put("/v1/collections/notes", "{\"append_only\":true}").expect(200);
            long later = Stamps.next(0, System.currentTimeMillis() + 1_000);
            LongFunction<Write> lifting = clock -> new Write(
                    new Tag(clockOfThief(clock).id(), 1),
                    later,
                    Op.PUT,
                    Merge.LATEST,
                    CollectionRules.keyOf("notes"),
                    List.of(),
                    List.of());
            Path key = issue("stolen");
            assertFalse(isParcelKept(depot, lifting.apply(1), last, false));
            try (var thief = new Forger(depot, key)) {
                thief.sendSnapshotOf(lifting.apply(2), clockOfThief(2));
            }
            try (var thief = new Forger(depot, key)) {
                thief.push(List.of(thief.blockOf(List.of(lifting.apply(3))).bytes()));
                thief.awaitRequestForSignature();
            }
            depot.put(note("a"), "{}").expect(409);

            // The control, which shows that the forgery is well formed.
            depot.call("POST", "/v1/accept-loss?trust=stolen", "").expect(200);
            try (var carrier = new Forger(depot, key)) {
                assertTrue(carrier.upload(
                        carrier.blockOf(List.of(lifting.apply(3))).bytes()));
            }
            eventually("the rule is lifted", () -> depot.put(note("a"), "{}").status() == 200);
            assertEquals(
                    0,
                    depot.storage().store().applied().headTick(clockOfThief(2).id()));
        }
    }

    @Test
    void aDepotWhoseCertificateStatesNoRoleIsRefusedUntilItHasANewOne() throws Exception {
        // As an authority of release 0.3.0, which gave no roles, would have it.
        Files.writeString(dir.resolve("certs/issued.txt"), "1f york\n", StandardOpenOption.APPEND);
        try (var york = start("york", Role.DEPOT);
                var train = start("train-1", Role.TRAIN, york.listenAddress())) {
            york.put(note("a"), "{}").expect(200);
            eventually("it says why", () -> train.get("/v1/status").text().contains("york states no role"));
            assertNotEquals(200, train.get(note("a")).status());

            authority.issue("york", new CertificateTerms.Request(Role.DEPOT, null, null));

            eventually("they link", () -> train.get(note("a")).status() == 200);
        }
    }

    @Test
    void evenSuchADepotTakesNoSnapshotThatClaimsUnusedTicks() throws Exception {
        Files.writeString(dir.resolve("certs/issued.txt"), "1f york\n", StandardOpenOption.APPEND);
        try (var york = start("york", Role.DEPOT)) {
            ClockMap claimed = ClockMap.of(List.of(new Tag(saveWhenCurrent(york).clock(), 1L << 43)));
            try (var thief = new Forger(york, issue("stolen"))) {
                thief.sendSnapshotOf(claimed, claimed);
            }
            // The control, which brings only writes that the thief could have made.
            sendSnapshot(york, false, clockOfThief(1));

            eventually(
                    "the control is installed",
                    () -> york.storage().store().applied().size() == 2);
            york.get(note("a")).expect(200);
        }
    }

    private boolean isParcelKept(TestServer depot, Write write, Tag need, boolean isBlind) throws Exception {
        try (var thief = new Forger(depot, issue("stolen"))) {
            return thief.offer(Parcel.ofCommit(
                    ClockMap.of(List.of(need)), List.of(thief.blockOf(List.of(write))), Parcel.NO_HASH, isBlind));
        }
    }

    private static Tag saveWhenCurrent(TestServer depot) throws Exception {
        awaitLevel(depot);
        depot.get(note("a") + "?wait_for=current&timeout=60s").expect(404);
        return Lineage.parse(depot.put(note("a"), "{}").tag());
    }

    private static Tag after(Tag last) {
        return new Tag(last.clock(), last.tick() + 1);
    }

    private static Write makingAdmin(long clockNumber, String secret, TestServer victim) {
        try (View view = victim.storage().store().view()) {
            Principal eve = Principal.read(view, Principal.Kind.USER, "eve");
            Edit rights = eve.settingPrivileges("{\"admin\":true}".getBytes(UTF_8));
            Edit token = eve.issuing(new Principal.Issued(UserToken.of(secret), Rights.NEVER));
            List<Field> fields =
                    List.of(rights.fields().getFirst(), token.fields().getFirst());
            return new Write(
                    new Tag(clockOfThief(clockNumber).id(), 1),
                    1,
                    Op.PATCH,
                    Merge.LATEST,
                    rights.key(),
                    fields,
                    List.of());
        }
    }

    private static Write delete(long clockNumber, Tag... removed) {
        List<Replaced> replaces = Stream.of(removed)
                .map(tag -> new Replaced(tag, List.of(), true))
                .toList();
        var tag = new Tag(clockOfThief(clockNumber).id(), 1);
        return new Write(tag, 1, Op.DELETE, Merge.KEEP, new Key("notes", "a"), List.of(), replaces);
    }

    private void sendSnapshot(TestServer victim, boolean erases, Clock... clocks) throws Exception {
        try (var thief = new Forger(victim, issue("stolen"))) {
            ClockMap map = thief.victimsMap().union(ClockMap.of(List.of(new Tag(clocks[clocks.length - 1].id(), 1))));
            thief.sendSnapshotOf(map, erases ? map : ClockMap.EMPTY, clocks);
        }
    }

    private static Clock clockOfThief(long number) {
        return new Clock(Clock.idFor("stolen", number * 0x9E3779B97F4A7C15L), "stolen", List.of());
    }

    private static void awaitLevel(TestServer replica) throws Exception {
        eventually(
                "it knows the feature level",
                () -> replica.get("/v1/status").json().get("feature_level").asInt() == FeatureLevel.HIGHEST);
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
