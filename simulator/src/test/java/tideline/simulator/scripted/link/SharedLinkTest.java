package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.SharedLink;
import tideline.sync.model.SyncTuning;

/** The simulator's shared link, and what the shipped estimate makes of it. Uploads fill it, since nothing holds them back. */
class SharedLinkTest extends Script {
    @RepeatedTest(1)
    void connectionsShareItEquallyExceptForWhatASlowOneLeaves() {
        fleet.tune(SyncTuning.DEFAULT);
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 1 << 20));
        Machine depot = fleet.addDepot("depot-1");
        List<Machine> yard = List.of(
                fleet.addTrain("slow", "depot-1"),
                fleet.addTrain("fast-1", "depot-1"),
                fleet.addTrain("fast-2", "depot-1"));
        fleet.converge();
        fleet.network().setRoute(depot, yard.getFirst(), NetworkRoute.slow(2));
        SharedLink link = fleet.network().share(yard, 22, 200);
        for (Machine train : yard) {
            byte[] noise = new byte[200_000];
            fleet.random().nextBytes(noise);
            save(
                    train,
                    Op.PUT,
                    Merge.LATEST,
                    train.toString(),
                    Field.of("v", '"' + HexFormat.of().formatHex(noise) + '"'));
        }

        fleet.runFor(ofSeconds(5));
        assertEquals(5 * 22_000, (double) link.outward().carriedBytes(), 8_000);
        assertEquals(2_000, estimate(depot, "slow"), 200);
        assertEquals(10_000, estimate(depot, "fast-1"), 1_000);
        assertEquals(200, link.outward().queueMillis(fleet.nowMillis()));

        link.setRate(10);
        fleet.runFor(ofSeconds(10));
        assertEquals(4_000, estimate(depot, "fast-2"), 400);
        assertTrue(link.inward().carriedBytes() < 10_000);
        finish();
    }

    private static double estimate(Machine receiver, String peer) {
        return receiver.status().links().stream()
                .filter(link -> link.peer().equals(peer))
                .findFirst()
                .orElseThrow()
                .incoming()
                .bytesPerSecond();
    }
}
