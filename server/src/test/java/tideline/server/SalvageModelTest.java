package tideline.server;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.JSON;
import static tideline.server.TestServer.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.LogRead;
import tideline.log.SalvagedLog;
import tideline.log.outbox.Outbox;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.merge.RecordState;
import tideline.server.offline.UnplacedWrites;
import tideline.store.api.View;

/**
 * Importing what salvage prints must leave every record as if the stranded writes had arrived: with the same body, and the
 * same conflicts. Three replicas edit the same records at random, before the damage, before the print and after it.
 */
class SalvageModelTest {
    private static final String NOBODY = "127.0.0.1:1";
    private static final String CURRENT = "/v1/status?wait_for=current&timeout=60s";
    private static final int RECORDS = 300;

    @TempDir
    Path dir;

    private final Map<Key, RecordState> model = new HashMap<>();
    private Random random;
    private int values;
    private boolean keepsSomeParcels;

    static LongStream seeds() {
        long first = Long.getLong("salvage.firstSeed", 0);
        return LongStream.range(first, first + Long.getLong("salvage.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anImportDoesWhatTheStrandedWritesWouldHave(long seed) throws Exception {
        damageAndRecover(seed);
    }

    /** Each kind of copy must then replace the values of the other kind. */
    @ParameterizedTest
    @MethodSource("seeds")
    void andDoesIfAcceptLossReissuesSomeOfThem(long seed) throws Exception {
        keepsSomeParcels = true;
        damageAndRecover(seed);
    }

    private void damageAndRecover(long seed) throws Exception {
        random = new Random(seed);
        try (var depot = TestServer.depot(dir, "depot")) {
            editApart(depot, "train", "other");
            meet(depot, "train", "other", "train");
            try (var train = TestServer.train(dir, "train", NOBODY)) {
                String noise = random.longs(50_000).mapToObj(Long::toHexString).collect(joining());
                train.put("/v1/records/destroyed/1", "{\"a\":\"" + noise + "\"}")
                        .expect(200);
            }
            editApart(depot, "train", "other");
            editApart(depot, "train");
            meet(depot, "other");
            damage((int) (seed % 3));

            boolean catchesUp = random.nextBoolean();
            try (var train = TestServer.train(dir, "train", catchesUp ? depot.listenAddress() : NOBODY)) {
                eventually("it has caught up", () -> !catchesUp || holdsAllOf(depot, train));
            }
            List<String> lines = printed();
            assertTrue(keepsSomeParcels || lines.size() > RECORDS / 2);
            editApart(depot, "other");

            try (var train = TestServer.train(dir, "train", depot.listenAddress())) {
                eventually("it has caught up", () -> holdsAllOf(depot, train));
                acceptLoss(train);
                importInto(train, lines);
                meet(depot, "other");
                eventually("they agree", () -> holdsAllOf(depot, train) && holdsAllOf(train, depot));
                assertAsModelled(depot);
                assertAsModelled(train);
            }
        }
    }

    /** The copies and their originals must not both stand, nor what only an original that comes late can name. */
    @ParameterizedTest
    @MethodSource("seeds")
    void andStillDoesIfTheOriginalsArriveAfterAll(long seed) throws Exception {
        TestServer.depot(dir, "depot").close();
        TestServer.giveUpUnknownWrites(dir, "depot");
        random = new Random(seed);
        try (var depot = TestServer.depot(dir, "depot")) {
            editApart(depot, "train", "other");
            meet(depot, "train", "other", "train");
            editApart(depot, "train", "train");
            try (Stream<Path> files = Files.walk(dir.resolve("train"))) {
                for (Path file : files.toList()) {
                    Files.copy(
                            file,
                            dir.resolve("sound").resolve(dir.resolve("train").relativize(file)));
                }
            }
            damage(0);
            try (var train = TestServer.train(dir, "train", depot.listenAddress())) {
                eventually("it has caught up", () -> holdsAllOf(depot, train));
            }
            importInto(depot, printed());
            for (int id = 0; id < RECORDS; id += 3) {
                depot.call("DELETE", "/v1/records/c/" + id, "").expect(200);
                model.put(new Key("c", "" + id), RecordState.EMPTY);
            }
        }
        FileTrees.delete(dir.resolve("train"));
        Files.move(dir.resolve("sound"), dir.resolve("train"));

        try (var depot = TestServer.depot(dir, "depot")) {
            meet(depot, "train");
            eventually(
                    "nothing is owed",
                    () -> FileTrees.children(dir.resolve("depot/owed")).isEmpty());
            assertAsModelled(depot);
        }
    }

    /** The first store that was set aside is still there, with the originals. */
    @ParameterizedTest
    @MethodSource("seeds")
    void andIfTheCopiesAreStrandedInTheirTurn(long seed) throws Exception {
        random = new Random(seed);
        try (var depot = TestServer.depot(dir, "depot")) {
            editApart(depot, "train");
            meet(depot, "train");
            editApart(depot, "train");
            for (int round = 0; round < 2; round++) {
                damage(0);
                try (var train = TestServer.train(dir, "train", depot.listenAddress())) {
                    eventually("it has caught up", () -> holdsAllOf(depot, train));
                }
                List<String> lines = printed();
                try (var train = TestServer.train(dir, "train", depot.listenAddress())) {
                    acceptLoss(train);
                }
                try (var train = TestServer.train(dir, "train", NOBODY)) {
                    importInto(train, lines);
                    assertAsModelled(train);
                    eventually(
                            "they are given up",
                            () -> train.storage().salvage().stream().allMatch(SalvagedLog::wasGivenUp));
                }
            }
        }
    }

    private static void acceptLoss(TestServer replica) throws Exception {
        eventually(
                "the loss is accepted",
                () -> replica.call("POST", "/v1/accept-loss", "")
                        .expect(200)
                        .json()
                        .get("saved")
                        .asBoolean());
    }

    private void damage(int kind) throws Exception {
        Path train = dir.resolve("train");
        if (keepsSomeParcels) {
            discardParcels(entry -> entry.parcel().writeCount() == 1 || random.nextBoolean());
        } else {
            FileTrees.delete(train.resolve("outbox"));
        }
        if (kind == 0) {
            FileTrees.delete(train.resolve("log"));
        } else {
            RecoveryFromDamageTest.spoil(train.resolve("log/000000000001.log"), 50);
        }
        if (kind == 1) {
            FileTrees.delete(train.resolve("store"));
        } else {
            Files.delete(train.resolve("store/CURRENT"));
        }
    }

    private void discardParcels(Predicate<Outbox.Entry> isLost) {
        try (var outbox = Outbox.open(new FileDisk(dir.resolve("train/outbox")), new Lineage(), Integer.MAX_VALUE)) {
            outbox.discard(isLost);
        }
    }

    private void editApart(TestServer depot, String... trains) throws Exception {
        for (String name : trains) {
            try (var train = TestServer.train(dir, name, NOBODY)) {
                edit(train);
                edit(depot);
                edit(train);
            }
        }
    }

    private void meet(TestServer depot, String... trains) throws Exception {
        for (String name : trains) {
            try (var train = TestServer.train(dir, name, depot.listenAddress())) {
                train.get(CURRENT).expect(200);
                eventually("they agree", () -> holdsAllOf(depot, train) && holdsAllOf(train, depot));
            }
        }
    }

    /** The model takes each write as it was logged. */
    private void edit(TestServer replica) throws Exception {
        var lines = new StringBuilder();
        try (View view = replica.storage().store().view()) {
            for (int i = 0; i < RECORDS / 2; i++) {
                lines.append(randomEdit(view, replica)).append('\n');
            }
        }
        long from = replica.storage().log().extent().end();
        replica.call("POST", "/v1/batch", lines.toString()).expect(200);
        var nothing = new CausalContext(replica.storage().lineage(), ClockMap.EMPTY);
        for (long end = replica.storage().log().extent().end(); from < end; ) {
            var found = (LogRead.Found) replica.storage().log().read(from, end, nothing, 1 << 20);
            found.blocks().stream()
                    .flatMap(block -> block.writes().stream())
                    .filter(write -> write.key().collection().equals("c"))
                    .forEach(write -> model.merge(write.key(), RecordState.of(write), RecordState::merge));
            from = found.next();
        }
        // Equal stamps are ranked by their clocks, and a copy has another.
        Thread.sleep(2);
    }

    private ObjectNode randomEdit(View view, TestServer replica) {
        var key = new Key("c", "" + random.nextInt(RECORDS));
        String op = List.of("put", "patch", "patch", "patch", "delete").get(random.nextInt(5));
        ObjectNode line =
                JSON.createObjectNode().put("op", op).put("collection", "c").put("id", key.id());
        line.put("merge", random.nextInt(5) == 0 ? "latest" : "keep");
        ObjectNode body = line.putObject("body");
        for (String field : op.equals("delete") ? List.<String>of() : List.of("a", "b", "c")) {
            switch (random.nextInt(6)) {
                case 0 -> body.putNull(field);
                case 1, 2 -> body.put(field, values++);
                default -> {}
            }
        }
        if (view.get(key) instanceof Merged record) {
            var resolves = line.putArray("resolves");
            record.conflicts().stream()
                    .filter(_ -> random.nextBoolean())
                    .forEach(lost -> resolves.add(replica.storage().lineage().format(lost.tag())));
        }
        return line;
    }

    private List<String> printed() throws Exception {
        if (!keepsSomeParcels) {
            // A start has rebuilt the outbox from the damaged log, and salvage leaves those writes to accept-loss.
            discardParcels(_ -> true);
        }
        var lines = new StringWriter();
        try (DataFolder folder = DataFolder.open(dir.resolve("train"), "train")) {
            UnplacedWrites.print(
                    folder, lines, folder.quarantine().reviewFile(), random.nextBoolean() ? 50_000 : 1 << 30);
            folder.quarantine().logs().forEach(SalvagedLog::markPrinted);
        }
        return lines.toString().lines().toList();
    }

    /** In batches as {@code tideline import} makes them, and some shorter. */
    private void importInto(TestServer replica, List<String> lines) throws Exception {
        assertTrue(keepsSomeParcels || lines.size() > RECORDS / 4);
        List<String> batch = new ArrayList<>();
        Set<String> cells = new HashSet<>();
        for (String text : lines) {
            JsonNode line = JSON.readTree(text);
            List<String> own = line.path("body")
                    .propertyStream()
                    .map(field -> line.get("id") + field.getKey())
                    .toList();
            if (own.stream().anyMatch(cells::contains) || random.nextInt(100) == 0) {
                replica.call("POST", "/v1/batch", String.join("\n", batch)).expect(200);
                batch.clear();
                cells.clear();
            }
            batch.add(text);
            cells.addAll(own);
        }
        replica.call("POST", "/v1/batch", String.join("\n", batch)).expect(200);
        replica.call("POST", "/v1/accept-loss?salvage=imported", "").expect(200);
    }

    private void assertAsModelled(TestServer replica) {
        try (View view = replica.storage().store().view()) {
            model.forEach(
                    (key, state) -> assertEquals(valuesOf(state.visible(key)), valuesOf(view.get(key)), key.id()));
        }
    }

    private static String valuesOf(Merged record) {
        return record == null
                ? "gone"
                : record.body() + " over "
                        + record.conflicts().stream()
                                .map(Merged.Conflict::field)
                                .toList();
    }

    private static boolean holdsAllOf(TestServer source, TestServer replica) {
        return new CausalContext(
                        replica.storage().lineage(), replica.storage().store().applied())
                .covers(source.storage().store().applied());
    }
}
