package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static tideline.server.TestServer.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.server.Config.Security;
import tideline.server.certs.CertificateAuthority;
import tideline.store.api.View;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.Role;

/**
 * A train has just entered a tunnel, and its depot comes to hold ticks of its clock. A forger stands for the life
 * in which the train used them itself, before it was reverted.
 */
class ReusedTagsTest {
    private static final String NOBODY = "127.0.0.1:1";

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
    @CsvSource({"3, true", "30, true", "3, false"})
    void evenIfTheOtherSetHasLeftTheDepotsLog(int otherWrites, boolean isTrainsLogCut) throws Exception {
        train.close();
        depot.close();
        tunnel.close();
        depot = startWithShortLog("depot-1", Role.DEPOT);
        tunnel = new Tunnel(depot.listenAddress());
        train = isTrainsLogCut
                ? startWithShortLog("train-1", Role.TRAIN, tunnel.address())
                : TestServer.train(dir, "train-1", tunnel.address());
        lastSent =
                Lineage.parse(train.put(note("before") + "?wait_for=peer", "{}").tag());
        if (isTrainsLogCut) {
            awaitCutOf(train, lastSent);
        }
        tunnel.enter();
        forge(otherWrites);
        awaitCutOf(depot, new Tag(lastSent.clock(), lastSent.tick() + otherWrites));
        saveTen();

        tunnel.leave();

        awaitBothHold(1 + otherWrites + 10);
    }

    /** The train can place only those that the forgery does not reach, and none of its copies may undo those. */
    @ParameterizedTest
    @ValueSource(ints = {3, 30})
    void writesInALogThatWasSetAsideOutliveTheForgeryOfTheirTags(int otherWrites) throws Exception {
        enterTunnelWithALogThatWasCut();
        forge(otherWrites);
        saveTen();
        train.call("DELETE", note("saved-0"), "").expect(200);
        train.put(note("saved-1"), "{\"n\":2}").expect(200);
        loseStore();
        train = TestServer.train(dir, "train-1", tunnel.address());

        tunnel.leave();

        awaitBothHold(1 + otherWrites + 9);
        assertEquals(404, depot.get(note("saved-0")).status());
        assertEquals(2, depot.get(note("saved-1")).json().at("/body/n").asInt());
        assertEquals(0, depot.get(note("saved-1")).json().path("conflicts").size());
        eventually("salvage is deleted", () -> !Files.exists(dir.resolve("train-1/salvage")));
    }

    /** Nothing then says which of them had been confirmed. */
    @Test
    void evenIfItsMemoIsLostToo() throws Exception {
        enterTunnelWithALogThatWasCut();
        forge(30);
        saveTen();
        loseStoreAndMetadata();

        tunnel.leave();

        awaitBothHold(1 + 30 + 10);
        eventually("salvage is deleted", () -> !Files.exists(dir.resolve("train-1/salvage")));
    }

    @Test
    void butThoseThatHadArrivedAreNotWrittenAgain() throws Exception {
        enterTunnelWithALogThatWasCut();
        restartTrain();
        saveTen();
        tunnel.leave();
        awaitBothHold(11);
        depot.call("DELETE", note("saved-3"), "").expect(200);
        String kept = depot.get(note("saved-4")).tag();

        loseStoreAndMetadata();

        eventually("salvage is deleted", () -> !Files.exists(dir.resolve("train-1/salvage")));
        awaitBothHold(10);
        assertEquals(kept, train.get(note("saved-4")).tag());
    }

    /** The new log starts after the damage. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 30})
    void writesOutliveABadSectorAmongThemAndTheForgeryOfTheirTags(int otherWrites) throws Exception {
        forge(otherWrites);
        saveAroundALargeWrite();
        damageTheLargeWrite();
        train = TestServer.train(dir, "train-1", tunnel.address());

        tunnel.leave();

        awaitBothHold(1 + otherWrites + 1 + 9);
        assertEquals(404, depot.get(note("saved-0")).status());
        assertEquals(
                List.of("scan"),
                depot.get(note("large"))
                        .json()
                        .get("body")
                        .propertyStream()
                        .map(Map.Entry::getKey)
                        .toList());
        assertEquals(0, depot.get(note("large")).json().path("conflicts").size());
    }

    /** The copies go by snapshot, which leaves out whatever it has under the reused tags. */
    @Test
    void soDoesADeleteOfARecordThatHadBeenSent() throws Exception {
        forge(1);
        train.call("DELETE", note("before"), "").expect(200);
        saveAroundALargeWrite();
        damageTheLargeWrite();
        train = TestServer.train(dir, "train-1", tunnel.address());

        tunnel.leave();

        awaitBothHold(1 + 1 + 9);
        assertEquals(404, depot.get(note("before")).status());
    }

    @Test
    void butNoneIsCopiedIfTheDepotHadThemFromALaterStateOfThatDisk() throws Exception {
        saveAroundALargeWrite();
        takeImage();
        tunnel.leave();
        awaitBothHold(11);
        depot.call("DELETE", note("large"), "").expect(200);
        String kept = depot.get(note("saved-4")).tag();
        train.close();
        rollBack();
        damageTheLargeWrite();

        restartBothWithARevocation(ProtocolVersions.NEWEST);

        eventually("salvage is deleted", () -> !Files.exists(dir.resolve("train-1/salvage")));
        awaitBothHold(10);
        assertEquals(kept, train.get(note("saved-4")).tag());
    }

    /** Such a delete takes only the value, and leaves its tag, stamp and name. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeleteOfALatestValueDoesNotPassForHeld(boolean isStoreLost) throws Exception {
        train.close();
        depot.close();
        tunnel.close();
        depot = startWithShortLog("depot-1", Role.DEPOT);
        tunnel = new Tunnel(depot.listenAddress());
        train = TestServer.train(dir, "train-1", tunnel.address());
        train.call("PATCH", note("order") + "?merge=latest&wait_for=peer", "{\"kmh\":20}")
                .expect(200);
        enterTunnelWithALogThatWasCut();
        forge(3);
        awaitCutOf(depot, new Tag(lastSent.clock(), lastSent.tick() + 3));
        train.call("DELETE", note("order"), "").expect(200);
        if (isStoreLost) {
            loseStore();
            train = TestServer.train(dir, "train-1", tunnel.address());
        }

        tunnel.leave();

        eventually("the depot has the delete", () -> depot.get(note("order")).status() == 404);
    }

    @Test
    void aDiskThatWasRolledBackBringsBackNothingThatHasBeenDeleted() throws Exception {
        saveTen();
        takeImage();
        tunnel.leave();
        awaitBothHold(11);
        depot.call("DELETE", note("saved-3"), "").expect(200);
        String kept = depot.get(note("saved-4")).tag();
        train.close();
        rollBack();

        restartBothWithARevocation(ProtocolVersions.NEWEST);

        awaitBothHold(10);
        assertEquals(kept, train.get(note("saved-4")).tag());
    }

    @Test
    void aCopyOfAWriteToALargeRecordHasOnlyWhatStandsOfIt() throws Exception {
        train.put(note("survey"), "{\"scan\":\"%s\"}".formatted("x".repeat(600_000)))
                .expect(200);
        train.call("PATCH", note("survey"), "{\"limit\":20,\"status\":\"closed\"}")
                .expect(200);
        train.call("PATCH", note("survey"), "{\"limit\":null,\"status\":\"open\"}")
                .expect(200);
        forge(5);

        tunnel.leave();

        awaitBothHold(1 + 5 + 1);
        var record = depot.get(note("survey")).json();
        assertEquals(600_000, record.at("/body/scan").asText().length());
        assertEquals("open", record.at("/body/status").asText());
        assertEquals(2, record.get("body").size());
    }

    /** The depot's log has moved on, so only the record can say that it has had the patch. */
    @Test
    void norDoesARolledBackDiskBringBackAFieldOfALargeRecord() throws Exception {
        train.put(note("survey"), "{\"scan\":\"%s\"}".formatted("x".repeat(600_000)))
                .expect(200);
        train.call("PATCH", note("survey"), "{\"limit\":20}").expect(200);
        takeImage();
        tunnel.leave();
        awaitBothHold(2);
        Tag removed = Lineage.parse(depot.call("PATCH", note("survey") + "?wait_for=peer", "{\"limit\":null}")
                .tag());
        String kept = depot.get(note("survey")).tag();
        train.close();
        depot.close();
        depot = startWithShortLog("depot-1", Role.DEPOT);
        try (var _ = TestServer.train(dir, "train-2", depot.listenAddress())) {
            awaitCutOf(depot, removed);
        }
        rollBack();

        restartBothWithARevocation(ProtocolVersions.NEWEST);

        awaitBothHold(2);
        assertEquals(1, train.get(note("survey")).json().get("body").size());
        assertEquals(kept, train.get(note("survey")).tag());
    }

    /** That depot's snapshot has the tombstone. */
    @Test
    void norAtADepotOfAnOlderReleaseWhoseLogHasMovedOn() throws Exception {
        saveTen();
        takeImage();
        tunnel.leave();
        awaitBothHold(11);
        Tag deleted = Lineage.parse(
                depot.call("DELETE", note("saved-3") + "?wait_for=peer", "").tag());
        train.close();
        depot.close();
        depot = startWithShortLog("depot-1", Role.DEPOT);
        try (var _ = TestServer.train(dir, "train-2", depot.listenAddress())) {
            awaitCutOf(depot, deleted);
        }
        rollBack();

        restartBothWithARevocation(ProtocolVersions.OLDEST);

        awaitBothHold(10);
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

    /** A neighbour's word confirms nothing, so the depot is still asked about the same tags. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatWasSettledWithANeighbourIsNotCopiedAgainFromTheDepot(boolean restarts) throws Exception {
        forge(10);
        saveTen();
        try (var route = new Tunnel(depot.listenAddress());
                var neighbour = startBeside("train-2", route, NOBODY)) {
            neighbour.get(note("other-10") + "?wait_for=current&timeout=60s").expect(200);
            route.enter();
            train.close();
            train = startBeside("train-1", tunnel, neighbour.listenAddress());
            eventually("the train has both sets", () -> recordsAt(train) == 21 && recordsAt(neighbour) == 21);
            train.call("DELETE", note("other-3") + "?wait_for=peer&timeout=60s", "")
                    .expect(200);
        }
        if (restarts) {
            restartTrain();
        }
        long clock = Lineage.parse(train.put(note("before"), "{}").tag()).clock();

        tunnel.leave();

        awaitBothHold(20);
        train.get(note("other-3")).expect(404);
        // A second reissue brings the record back only if it outruns the delete, but it always ends the clock.
        assertEquals(clock, Lineage.parse(train.put(note("after"), "{}").tag()).clock());
    }

    /** The neighbour delivers both of the train's clocks, and the depot takes only the ticks that it seems to lack. */
    @Test
    void aLaterClockDoesNotHideAForgeryOfTheOneBefore() throws Exception {
        try (var route = new Tunnel(depot.listenAddress());
                var neighbour = startBeside("train-2", route, NOBODY)) {
            neighbour.get(note("before") + "?wait_for=current&timeout=60s").expect(200);
            route.enter();
            forge(3);
            saveTen();
            train.close();
            try (var coupling = new Tunnel(neighbour.listenAddress())) {
                train = startBeside("train-1", tunnel, coupling.address());
                train.put(note("later") + "?wait_for=peer&timeout=60s", "{}").expect(200);
            }
            route.leave();
            eventually("the neighbour delivers", () -> depot.get(note("later")).status() == 200);
        }

        tunnel.leave();

        awaitBothHold(1 + 3 + 10 + 1);
    }

    @ParameterizedTest
    @CsvSource({"4, 1", "3, 30000000"})
    void copiesAreRefusedIfTheyAreMoreThanDifferOrUnpackToTooMuch(int copies, int bytesEach) throws Exception {
        depot.put(note("a"), "{}").expect(200);
        depot.put(note("b"), "{}").expect(200);
        long clock = Lineage.parse(depot.put(note("c"), "{}").tag()).clock();
        var claimed = ClockMap.of(List.of(new Tag(clock, 3)));
        try (var thief = new Forger(depot, claimed, Role.TRAIN, ProtocolVersions.NEWEST)) {
            var body = List.of(Field.of("by", '"' + "x".repeat(bytesEach) + '"'));
            thief.showOtherWrites(LongStream.rangeClosed(1, copies)
                    .mapToObj(tick -> new Write(
                            new Tag(7, tick), tick, Op.PUT, Merge.LATEST, new Key("notes", "copy"), body, List.of()))
                    .map(write -> thief.blockOf(List.of(write)).bytes())
                    .toList());
            thief.awaitEnd();
        }

        assertEquals(404, depot.get(note("copy")).status());
    }

    @Test
    void aCallersBranchOfADepotsWritesChangesNoUser() throws Exception {
        depot.put(note("a"), "{}").expect(200);
        long clock = Lineage.parse(depot.put(note("b"), "{}").tag()).clock();
        var user = new Key(Key.USERS, "user:eve");
        try (var thief =
                new Forger(depot, ClockMap.of(List.of(new Tag(clock, 2))), Role.TRAIN, ProtocolVersions.NEWEST)) {
            var change =
                    new Write(new Tag(7, 1), 1, Op.PATCH, Merge.LATEST, user, List.of(Field.of("a", "1")), List.of());
            thief.showOtherWrites(List.of(
                    thief.blockOf(List.of(change, Forger.put(7, 2, 2, "copy"))).bytes()));
            eventually(
                    "the other write is copied", () -> depot.get(note("copy")).status() == 200);
        }

        try (View view = depot.storage().store().view()) {
            assertNull(view.get(user));
        }
    }

    private TestServer startBeside(String name, Tunnel toDepot, String neighbour) throws Exception {
        return startWithNeighbour(
                TestServer.config(dir, name, Role.TRAIN, Security.LOOPBACK_ONLY, toDepot.address()), neighbour);
    }

    private TestServer startCoach(Security security, String engine) throws Exception {
        return startWithNeighbour(TestServer.config(dir, "train-1", Role.TRAIN, security), engine);
    }

    private static TestServer startWithNeighbour(Config usual, String neighbour) throws Exception {
        return new TestServer(new Config(
                usual.replica().withNeighbours(List.of(neighbour)),
                usual.data(),
                usual.http(),
                TestServer.ANY_PORT,
                usual.logRetention(),
                usual.logMaxBytes(),
                usual.security()));
    }

    private static int recordsAt(TestServer replica) throws Exception {
        return replica.get("/v1/digest").json().path("records").asInt();
    }

    /** A whole log would simply refill a new store. */
    private void enterTunnelWithALogThatWasCut() throws Exception {
        train.close();
        train = startWithShortLog("train-1", Role.TRAIN, tunnel.address());
        tunnel.leave();
        lastSent =
                Lineage.parse(train.put(note("before") + "?wait_for=peer", "{}").tag());
        awaitCutOf(train, lastSent);
        tunnel.enter();
        eventually("the train is cut off", () -> stateOf(train).equals("offline"));
    }

    private void loseStore() throws Exception {
        train.close();
        Files.createFile(dir.resolve("train-1/store/DAMAGED"));
    }

    /** It replaces the write before it, and a later one takes a field from it. */
    private void saveAroundALargeWrite() throws Exception {
        byte[] noise = new byte[60_000];
        new Random(1).nextBytes(noise);
        train.put(note("large"), "{\"scan\":0,\"old\":1}").expect(200);
        train.put(
                        note("large"),
                        "{\"scan\":\"%s\",\"n\":1}"
                                .formatted(Base64.getEncoder().encodeToString(noise)))
                .expect(200);
        saveTen();
        train.call("DELETE", note("saved-0"), "").expect(200);
        train.call("PATCH", note("large"), "{\"n\":null}").expect(200);
    }

    private void damageTheLargeWrite() throws Exception {
        train.close();
        try (Stream<Path> files = Files.list(dir.resolve("train-1/log"))) {
            Path segment = files.filter(file -> file.getFileName().toString().matches("0.*\\.log"))
                    .min(Path::compareTo)
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(segment);
            Arrays.fill(bytes, 20_000, 20_512, (byte) 0x55);
            Files.write(segment, bytes);
        }
    }

    private void loseStoreAndMetadata() throws Exception {
        loseStore();
        try (Stream<Path> files = Files.list(dir.resolve("train-1/log"))) {
            for (Path file : files.toList()) {
                if (file.getFileName().toString().startsWith("memo")) {
                    Files.delete(file);
                }
            }
        }
        train = TestServer.train(dir, "train-1", tunnel.address());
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

    /** The train goes on from the copy, so that the image keeps its inodes, as a real one does. */
    private void takeImage() throws Exception {
        train.close();
        copy(Files.move(dir.resolve("train-1"), dir.resolve("image")), dir.resolve("train-1"));
        train = TestServer.train(dir, "train-1", tunnel.address());
    }

    private void rollBack() throws Exception {
        Files.move(dir.resolve("train-1"), dir.resolve("later"));
        Files.move(dir.resolve("image"), dir.resolve("train-1"));
    }

    private void restartTrain() throws Exception {
        train.close();
        train = TestServer.train(dir, "train-1", tunnel.address());
    }

    /** The forger speaks no TLS, so the fleet gets its certificates only now. */
    private void restartBothWithARevocation(int depotsVersion) throws Exception {
        train.close();
        depot.close();
        revokeThief();
        train = new TestServer(secured("train-1", Role.TRAIN, restartDepot(depotsVersion)));
    }

    /** Only the depots are told. */
    private void revokeThief() throws Exception {
        var authority = CertificateAuthority.create(dir.resolve("authority"), "fleet");
        for (String name : List.of("train-1", "train-2", "stolen", "depot-1", "depot-2")) {
            authority.issue(name, List.of(), Duration.ofDays(1));
            if (name.equals("stolen")) {
                authority.revoke(List.of(name));
            }
        }
    }

    private String restartDepot(int version) throws Exception {
        Config usual = secured("depot-1", Role.DEPOT);
        depot = new TestServer(new Config(
                usual.replica().withLinkVersion(version),
                usual.data(),
                usual.http(),
                usual.listen(),
                usual.logRetention(),
                usual.logMaxBytes(),
                usual.security()));
        return depot.listenAddress();
    }

    private Config secured(String name, Role role, String... peers) {
        var security = new Security(dir.resolve("authority").resolve(name), false, null, false);
        return TestServer.config(dir, name, role, security, peers);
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
