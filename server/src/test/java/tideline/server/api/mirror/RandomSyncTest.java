package tideline.server.api.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.api.mirror.SyncFleet.HUB;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.server.TestServer;
import tideline.server.TestServer.Answer;

/**
 * Clients move at random among replicas that write, are cut off, restart, lose their disks, truncate their logs and reclaim
 * tombstones. A copy is held against the export whenever the replica stood still during its sync. At every checkpoint, live
 * ones too, it must show each batch whole, equal every other copy with the same map, and not have gone back without a reset.
 * {@code -Dseed=N} repeats a run's choices, though not its timing.
 */
class RandomSyncTest {
    private static final List<String> NAMES = List.of(HUB, "depot-2", "train-1", "train-2");
    private static final List<String[]> SCOPES = List.of(new String[] {"*"}, new String[] {"notes/1..4", "pairs"});
    private static final int STEPS = Integer.getInteger("steps", 1_200);

    @TempDir
    Path dir;

    private final long seed = Long.getLong("seed", new Random().nextLong());
    private final Random random = new Random(seed);
    private final Map<List<Object>, Map<String, JsonNode>> statesByMap = new ConcurrentHashMap<>();
    private final Map<String, Integer> counts = new ConcurrentHashMap<>();
    private SyncFleet fleet;
    private volatile boolean isOver;

    @Test
    void everyCheckpointIsAStateThatItsReplicaShowed() throws Exception {
        System.out.println("RandomSyncTest: -Dseed=" + seed);
        List<SyncedCopy> copies = IntStream.range(0, 8)
                .mapToObj(i -> new SyncedCopy(SCOPES.get(i % 2)))
                .toList();
        try (var started = new SyncFleet(dir, Duration.ofSeconds(1), 4_000, "depot-2", "train-1", "train-2");
                var threads = Executors.newCachedThreadPool()) {
            fleet = started;
            List<Future<SyncedCopy>> followers = IntStream.range(0, 6)
                    .mapToObj(i -> threads.submit(() -> follow(i)))
                    .toList();
            try {
                for (int step = 0; step < STEPS; step++) {
                    act(step, copies);
                }
                fleet.converge();
            } finally {
                isOver = true;
            }
            for (Future<SyncedCopy> follower : followers) {
                follower.get().syncExactly(fleet.get(HUB));
            }
            for (SyncedCopy copy : copies) {
                copy.syncExactly(fleet.get(HUB));
            }
        }
        System.out.println(counts);
        assertTrue(
                counts.keySet().containsAll(List.of("compared with an export", "compared with a copy", "live")),
                counts::toString);
    }

    private void act(int step, List<SyncedCopy> copies) throws Exception {
        String name = NAMES.get(random.nextInt(NAMES.size()));
        int choice = random.nextInt(1_000);
        if (choice < 600) {
            write(name, step);
            Thread.sleep(random.nextInt(30));
        } else if (choice < 950) {
            // The last copies are synced so rarely that they fall behind the log, and the tombstones.
            syncOnce(
                    copies.get(Math.min(copies.size() - 1, Integer.numberOfTrailingZeros(random.nextInt()))),
                    fleet.get(name));
        } else if (choice < 956) {
            fleet.restart(name);
        } else if (choice < 960 && name.startsWith("train")) {
            fleet.wipe(name);
        } else if (choice < 970 && !name.equals(HUB)) {
            fleet.tunnel(name).enter();
        } else if (!name.equals(HUB)) {
            fleet.tunnel(name).leave();
        }
    }

    private void write(String name, int step) throws Exception {
        var batch = new StringBuilder();
        for (int edits = random.nextInt(1, 5); edits > 0; edits--) {
            String op = List.of("put", "patch", "patch", "delete").get(random.nextInt(4));
            String value = op.equals("patch") && random.nextInt(3) == 0 ? "null" : Integer.toString(step);
            batch.append("{'op':'%s','collection':'notes','id':'%d','merge':'%s'%s}\n"
                    .formatted(
                            op,
                            random.nextInt(90),
                            random.nextInt(4) == 0 ? "latest" : "keep",
                            op.equals("delete") ? "" : ",'body':{'f%d':%s}".formatted(random.nextInt(3), value)));
        }
        for (String half : List.of("left", "right")) {
            batch.append("{'op':'put','collection':'pairs','id':'%s-%s','merge':'latest','body':{'step':%d}}\n"
                    .formatted(name, half, step));
        }
        fleet.get(name)
                .call("POST", "/v1/batch", batch.toString().replace('\'', '"'))
                .expect(200);
    }

    private void syncOnce(SyncedCopy copy, TestServer replica) throws Exception {
        String from = copy.checkpoint();
        ClockMap before = replica.storage().store().applied();
        Answer answer = copy.ask(replica, "100ms");
        if (answer.status() == 503) {
            count("refused");
            return;
        }
        check(copy, from, copy.take(answer.expect(200)));
        Answer export = replica.get("/v1/export");
        if (export.status() == 200 && before.equals(replica.storage().store().applied())) {
            assertEquals(copy.partOf(export.text()), copy.records());
            count("compared with an export");
        }
        if (from != null
                && !covers(
                        SyncCheckpoint.parse(from).map(),
                        replica.storage().log().extent().oldest(),
                        replica)) {
            count("older than the log");
        }
    }

    private SyncedCopy follow(int number) throws Exception {
        var own = new Random(seed + number + 1);
        var copy = new SyncedCopy(SCOPES.get(number % 2));
        while (!isOver) {
            try {
                var answer = copy.openLive(fleet.get(NAMES.get(own.nextInt(NAMES.size()))), own.nextBoolean());
                try (Stream<String> body = answer.body()) {
                    assertTrue(Set.of(200, 503).contains(answer.statusCode()), answer::toString);
                    Iterator<String> lines = body.iterator();
                    for (int left = own.nextInt(40); answer.statusCode() == 200 && left > 0 && !isOver; left--) {
                        check(copy, copy.checkpoint(), copy.takeToCheckpoint(lines));
                        count("live");
                    }
                }
            } catch (IOException | UncheckedIOException | NoSuchElementException _) {
                // Its replica is restarting.
                Thread.sleep(50);
            }
        }
        return copy;
    }

    private void check(SyncedCopy copy, String from, List<String> lines) {
        SyncCheckpoint reached = SyncCheckpoint.parse(copy.checkpoint());
        if (statesByMap.putIfAbsent(List.of(reached.scope(), reached.map()), copy.records())
                instanceof Map<String, JsonNode> other) {
            assertEquals(other, copy.records());
            count("compared with a copy");
        }
        for (String name : NAMES) {
            assertEquals(bodyOf(copy, "pairs/" + name + "-left"), bodyOf(copy, "pairs/" + name + "-right"));
        }
        if (lines.contains("reset")) {
            count("reset");
        } else if (from != null) {
            for (Tag head : SyncCheckpoint.parse(from).map().heads()) {
                long tick = reached.map().headTick(head.clock());
                assertTrue(tick == 0 || tick >= head.tick(), "the copy went back in time");
            }
        }
    }

    private static Optional<JsonNode> bodyOf(SyncedCopy copy, String key) {
        return Optional.ofNullable(copy.records().get(key)).map(record -> record.get("body"));
    }

    private static boolean covers(ClockMap map, ClockMap other, TestServer replica) {
        return new CausalContext(replica.storage().lineage(), map).covers(other);
    }

    private void count(String what) {
        counts.merge(what, 1, Integer::sum);
    }
}
