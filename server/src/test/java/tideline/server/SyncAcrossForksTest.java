package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.server.api.mirror.SyncedCopy;

/** A train and its depot have different writes under the same tags, as after a revert of the train's machine. */
class SyncAcrossForksTest {
    private static final int TRAINS_WRITES = 5;

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(ints = {2, TRAINS_WRITES, 9})
    void noCopyMixesTheBranchesAndAllGetBothOnceTheForkIsRepaired(int depotsWrites) throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1");
                var tunnel = new Tunnel(depot.listenAddress());
                var train = TestServer.train(dir, "train-1", tunnel.address())) {
            train.get("/v1/me?wait_for=current&timeout=60s").expect(200);
            Tag common = Lineage.parse(
                    train.put("/v1/records/notes/before?wait_for=peer", "{}").tag());
            tunnel.enter();
            eventually(
                    "the train is cut off",
                    () -> "offline".equals(train.get("/v1/me").header("Tideline-State")));
            try (var earlierLife = new Forger(depot, ClockMap.EMPTY)) {
                earlierLife.upload(earlierLife
                        .blockOf(LongStream.rangeClosed(1, depotsWrites)
                                .mapToObj(n -> Forger.put(common.clock(), common.tick() + n, n, "first-" + n))
                                .toList())
                        .bytes());
            }
            for (int i = 0; i < TRAINS_WRITES; i++) {
                train.put("/v1/records/notes/second-" + i, "{}").expect(200);
            }
            List<SyncedCopy> copies = List.of(copyOf(depot), copyOf(train), copyOf(depot), copyOf(train));

            requireResetOrRefusal(copyOf(train), depot, depotsWrites >= TRAINS_WRITES);
            requireResetOrRefusal(copyOf(depot), train, depotsWrites <= TRAINS_WRITES);

            tunnel.leave();
            eventually("the fork is repaired", () -> {
                JsonNode digest = depot.get("/v1/digest").json();
                return digest.get("records").asInt() == 1 + depotsWrites + TRAINS_WRITES
                        && digest.equals(
                                train.get("/v1/digest?wait_for=current").json());
            });
            for (int i = 0; i < copies.size(); i++) {
                copies.get(i).syncExactly(i < 2 ? depot : train);
            }
        }
    }

    @Test
    void aCopyThatMovesBetweenTwoDepotsIsResetIfTheyHoldDifferentBranchesOfAThirdWriter() throws Exception {
        try (var one = TestServer.depot(dir, "depot-1");
                var other = TestServer.depot(dir, "depot-2")) {
            uploadToBoth(one, other, 1, "same", "same");
            SyncedCopy copy = copyOf(one);
            assertEquals(List.of(), copy.syncExactly(other));

            uploadToBoth(one, other, 2, "first", "second");
            assertEquals(List.of("+first"), copy.syncExactly(one));
            assertEquals(List.of("reset", "+same", "+second"), copy.syncExactly(other));
        }
    }

    /** The two writes have the same tag and the same stamp. */
    private static void uploadToBoth(TestServer one, TestServer other, long tick, String idAtOne, String idAtOther)
            throws Exception {
        for (TestServer depot : List.of(one, other)) {
            String id = depot == one ? idAtOne : idAtOther;
            try (var train = new Forger(depot, ClockMap.EMPTY)) {
                assertTrue(train.upload(
                        train.blockOf(List.of(Forger.put(7, tick, tick, id))).bytes()));
            }
            eventually("it is shown", () -> depot.get("/v1/records/notes/" + id).status() == 200);
        }
    }

    private static void requireResetOrRefusal(SyncedCopy copy, TestServer other, boolean hasEveryTag) throws Exception {
        if (hasEveryTag) {
            assertTrue(copy.syncExactly(other).contains("reset"));
        } else {
            copy.ask(other, "100ms").expect(503);
        }
    }

    private static SyncedCopy copyOf(TestServer replica) throws Exception {
        var copy = new SyncedCopy("*");
        copy.syncExactly(replica);
        return copy;
    }
}
