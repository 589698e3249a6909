package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.range.RangeSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Forgery;
import tideline.simulator.world.Machine;
import tideline.simulator.world.StolenTrain;
import tideline.sync.model.ProtocolVersions;

/** Both depots have lost settled writes, so they take from a train whatever a depot has signed for. */
class HoleBeforeParcelTest extends Script {
    @RepeatedTest(SEEDS)
    void aParkedParcelDoesNotVouchForTheUnsignedWriteBeforeIt() {
        fleet.issueCertificates();
        List<Machine> depots = addDepots(2);
        Machine depot = depots.getFirst();
        Machine absent = fleet.addTrain("train-1", "depot-1");
        Machine writer = fleet.addScopedTrain("train-2", RangeSet.parse(List.of("defects")), "depot-1");
        fleet.converge();
        save(absent, 1);
        save(writer, 1);
        fleet.runFor(ofSeconds(10));
        List<DiskImage> old = depots.stream().map(Machine::backUp).toList();
        save(absent, 1);
        finish();
        fleet.network().isolate(absent);
        save(writer, 1);
        runUntilOutboxIsEmpty(writer);
        depots.forEach(each -> each.restore(old.get(depots.indexOf(each))));
        depots.forEach(Machine::start);
        save(writer, 1);
        fleet.runUntil(() -> depot.status().outbox().parkedWrites() == 1);

        var thief = new StolenTrain(fleet, depot, "stolen-1", Forgery.NEXT_TICK, ProtocolVersions.NEWEST);
        thief.useMapOf(absent);
        thief.forgeNextWriteOf(writer);
        fleet.runFor(ofSeconds(60));
        assertTrue(thief.hasForged());
        assertEquals(1, depot.status().outbox().parkedWrites());
    }
}
