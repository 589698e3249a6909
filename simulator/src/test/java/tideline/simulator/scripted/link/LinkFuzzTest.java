package tideline.simulator.scripted.link;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotReader;

/** Whatever a peer sends to a live replica, it costs no crash and no wrong answer, and no stall once it is revoked. */
class LinkFuzzTest {
    /** To search, run it with {@code JAZZER_FUZZ=1}. */
    @FuzzTest(maxDuration = "5m")
    void aDepotOutlivesAnyPeer(byte[] moves) {
        attack(moves == null ? new byte[0] : moves);
    }

    @Test
    void aDepotOutlivesRandomPeers() {
        Random random = new Random(1);
        for (int i = 0; i < 200; i++) {
            byte[] moves = new byte[1500];
            random.nextBytes(moves);
            attack(moves);
        }
    }

    private static void attack(byte[] moves) {
        Fleet fleet = new Fleet(1);
        fleet.name("railway");
        fleet.clients().use(3, 4);
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.clients().write(depot, 3);
        fleet.converge();
        ClockMap shared = depot.process().log().extent().newest();
        fleet.network().isolate(train);
        for (int i = 0; i < 3; i++) {
            fleet.clients().write(train, 2);
            fleet.runFor(Duration.ofMillis(200));
        }

        Impostor.Loot loot = loot(train, shared);
        for (var input = new ByteArrayInputStream(moves); input.available() > 0; ) {
            new Impostor(fleet, depot, loot, input).play();
            // Whatever it was told of the fleet, it must still be able to describe it.
            depot.status();
        }

        // Only the states may wait for the revocation: the writes must flow without it.
        fleet.clients().write(depot, 1);
        fleet.endFaults();
        long deadline = fleet.nowMillis() + 60_000;
        fleet.runUntil(() -> fleet.clients().allAnswered()
                && Stream.of(depot, train)
                        .allMatch(machine -> machine.isUp()
                                && machine.shown().containsAll(fleet.clients().saved())));
        assertTrue(fleet.nowMillis() <= deadline, fleet::toString);

        // What it claimed is waited for, as an honest peer's would be, but not beyond this.
        fleet.revoke(Impostor.CERTIFICATE);
        fleet.clients().write(depot, 1);
        fleet.convergeWithNothingLost();
    }

    private static Impostor.Loot loot(Machine from, ClockMap shared) {
        Log log = from.process().log();
        LogRead read = log.read(0, Long.MAX_VALUE, new CausalContext(new Lineage(), shared), 1 << 20);
        try (SnapshotReader snapshot = from.process().store().readSnapshot(ClockMap.EMPTY)) {
            return new Impostor.Loot(
                    List.of(ClockMap.EMPTY, shared, snapshot.map()),
                    ((LogRead.Found) read).blocks().stream().map(Block::bytes).toList(),
                    Stream.generate(snapshot::nextChunk)
                            .takeWhile(Objects::nonNull)
                            .map(SnapshotChunk::bytes)
                            .toList());
        }
    }
}
