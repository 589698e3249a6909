package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static tideline.store.TestReplica.put;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.record.range.RangeSet;
import tideline.store.api.SnapshotInstaller;
import tideline.store.snapshot.ChunkFrame;
import tideline.store.snapshot.ChunkFrame.Kind;
import tideline.store.snapshot.install.ShardMerger;
import tideline.store.snapshot.write.SnapshotScanner;

/** Chunks of a prepared snapshot that have sound checksums and numbers, and lie. */
class HostileShardsTest {
    private record Payload(Kind kind, byte[] bytes) {}

    @Test
    void malformedShardsAreRefusedForWhatIsWrongWithThem(@TempDir Path root) {
        try (TestReplica depot = new TestReplica("depot", root.resolve("depot"), TestReplica.ORDINARY);
                TestReplica train = new TestReplica("train", root.resolve("train"), TestReplica.ORDINARY)) {
            depot.write(List.of(put("r", "n", "1")), 0);
            ClockMap map = depot.store.applied();
            depot.write(List.of(put("r", "n", "2")), 0);
            ClockMap later = depot.store.applied();
            Payload page = new Payload(Kind.SHARD_PAGE, ShardMerger.pagePayload(0, new byte[1]));
            Consumer<List<Payload>> send = payloads -> send(depot, map, payloads, train);

            assertRefused("a page's map is beyond the snapshot's", send, List.of(pageMap(0, later)));
            assertRefused("a page's map is unknown", send, List.of(pageMap(1, map), page));
            assertRefused("a shard is unfinished", send, List.of(pageMap(0, map), page));
            assertRefused(
                    "too many maps",
                    send,
                    LongStream.rangeClosed(0, ShardMerger.MAX_PAGE_MAPS)
                            .mapToObj(number -> pageMap(number, map))
                            .toList());
            assertEquals(ClockMap.EMPTY, train.store.applied());
        }
    }

    private static Payload pageMap(long number, ClockMap map) {
        return new Payload(Kind.PAGE_MAP, ShardMerger.pageMapPayload(number, map));
    }

    private static void assertRefused(String reason, Consumer<List<Payload>> send, List<Payload> payloads) {
        assertEquals(
                reason,
                assertThrows(MalformedException.class, () -> send.accept(payloads))
                        .getMessage());
    }

    private static void send(TestReplica depot, ClockMap map, List<Payload> middle, TestReplica train) {
        List<Payload> all = new ArrayList<>();
        SnapshotScanner.writeOpening(
                map,
                0,
                new CausalContext(depot.lineage, ClockMap.EMPTY),
                RangeSet.ALL,
                (kind, bytes) -> all.add(new Payload(kind, bytes)));
        all.addAll(middle);
        all.add(new Payload(Kind.END, new byte[0]));
        try (SnapshotInstaller installer = train.store.stageSnapshot()) {
            installer.begin(map);
            for (int number = 0; number < all.size(); number++) {
                installer.add(new ChunkFrame(
                                all.get(number).kind(),
                                1,
                                number,
                                all.get(number).bytes())
                        .toBytes());
            }
            installer.install(map);
        }
    }
}
