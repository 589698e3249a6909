package tideline.simulator.scripted.topology;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.block.Block;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.scripted.Storm;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.CatchUpMode;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

/** A peer on a good link is served within seconds, whatever the other peers' links do. */
class WeakLinksTest extends Script {
    private static final NetworkRoute WEAK = new NetworkRoute(10, 1, 1_200);

    /** The connected ones fall behind, and look like a crowd that fills the depot's link. */
    @RepeatedTest(SEEDS)
    void aHealthyTrainDoesNotQueueBehindAFewWeakOnes() {
        requireServedBeside(4, 4);
    }

    @RepeatedTest(1)
    void norBehindVeryMany() {
        requireServedBeside(0, 135);
    }

    /** With a few of them running, the slower would seem to have been slowed by the faster. Alone it takes 6 s. */
    @RepeatedTest(SEEDS)
    void norBehindWeakOnesOfDifferentRates() {
        fleet.catchUp(CatchUpMode.EXACT);
        Storm storm = new Storm(fleet, Storm.TUNING);
        List<Machine> weak = storm.addTrains(20, "depot-1");
        List<Machine> healthy = storm.addTrains(1, "depot-1");
        fleet.converge();
        storm.leave(weak);
        storm.leave(healthy);
        weak.forEach(train -> fleet.network().setRoute(fleet.at("depot-1"), train, new NetworkRoute(10, 7, 1_200)));
        fleet.network().setRoute(fleet.at("depot-1"), weak.getFirst(), new NetworkRoute(10, 20, 1_200));
        storm.miss(10);
        storm.bringBack(weak, 1_000);
        fleet.runFor(ofSeconds(5));

        storm.bringBack(healthy, 0);

        WriteSet saved = fleet.clients().saved();
        assertTrue(
                fleet.timeline().runUntil(() -> healthy.getFirst().shown().containsAll(saved), 15_000),
                fleet::toString);
    }

    /** Each part of a block costs the depot as much work as the whole. */
    @RepeatedTest(1)
    void manyWeakTrainsAreSentWholeBlocks() {
        fleet.catchUp(CatchUpMode.EXACT);
        Storm storm = new Storm(fleet, Storm.TUNING);
        Machine depot = fleet.at("depot-1");
        List<Machine> weak = storm.addTrains(30, "depot-1");
        fleet.converge();
        storm.leave(weak);
        weak.forEach(train -> fleet.network().setRoute(depot, train, WEAK));
        for (int batch = 0; batch < 10; batch++) {
            save(depot, 200);
        }
        storm.bringBack(weak, 0);
        fleet.runFor(ofSeconds(15));

        List<Integer> sizes = new ArrayList<>();
        fleet.network().eavesdrop((_, to, message) -> {
            if (message instanceof Message.Writes writes && writes.backlog() && weak.contains(to)) {
                writes.blocks().forEach(block -> sizes.add(Block.parse(block).writeCount()));
            }
        });
        fleet.runFor(ofSeconds(10));

        assertTrue(sizes.stream().mapToInt(size -> size).average().orElseThrow() > 150, sizes::toString);
    }

    /** A usual message would take a third of this link seven seconds. */
    @RepeatedTest(SEEDS)
    void aTrialDoesNotHoldUpTheConfirmationsOfAWaitingTrainsWrites() {
        Storm storm = new Storm(fleet, new SyncTuning(2, 60_000, 15_000, 0, 8, 4, 45_000, 0));
        List<Machine> trains = storm.addTrains(6, "depot-1");
        fleet.converge();
        storm.leave(trains);
        storm.miss(15);
        storm.cap("depot-1", 25);
        storm.bringBack(trains, 1_000);
        fleet.runFor(ofSeconds(3));
        Machine last = fleet.at(
                fleet.at("depot-1").status().uplink().backlogs().getLast().peer());
        int held = last.held().size();

        int saves = 0;
        for (long endMillis = fleet.nowMillis() + 20_000; fleet.nowMillis() < endMillis; saves++) {
            save(last, 1);
            assertTrue(fleet.timeline().runUntil(() -> last.status().unsentWrites() == 0, 5_000), fleet::toString);
            fleet.runFor(ofMillis(200));
        }

        assertTrue(last.held().size() > held + saves, "it has had no trial");
    }

    @RepeatedTest(SEEDS)
    void aSlowTrainWithThePermitDoesNotHoldUpAnotherTrainsOwnWrites() {
        List<Machine> depots = addDepots(2);
        Machine slow = fleet.addTrain("slow", "depot-1", "depot-2");
        Machine fast = fleet.addTrain("fast", "depot-1", "depot-2");
        fleet.converge();
        Machine other = depots.getLast();
        Runnable slowReturns = fleet.network().separate(slow, other);
        Runnable fastReturns = fleet.network().separate(fast, other);
        fleet.network().separate(depots.getFirst(), other);
        fleet.runFor(ofSeconds(15));
        save(depots.getFirst(), 1);
        runUntilCaughtUp(slow);
        fleet.network().separate(slow, depots.getFirst());
        save(depots.getFirst(), 1);
        runUntilCaughtUp(fast);
        depots.getFirst().kill();
        saveNoise(slow, 60);
        fleet.network().setRoute(slow, other, WEAK);
        slowReturns.run();
        runUntilMidDelta(other);

        save(fast, Op.PUT, Merge.KEEP, "crack");
        fastReturns.run();

        assertTrue(fleet.timeline().runUntil(() -> read(other, "crack") != null, 15_000), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotDoesNotFinishABacklogFromASlowPeerDepotBesideAFastOne() {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 16_000));
        List<Machine> depots = addDepots(3);
        fleet.converge();
        Machine behind = depots.getLast();
        Runnable slowReturns = fleet.network().separate(behind, depots.get(0));
        Runnable fastReturns = fleet.network().separate(behind, depots.get(1));
        fleet.runFor(ofSeconds(15));
        saveNoise(depots.getFirst(), 100);
        fleet.network().setRoute(depots.getFirst(), behind, WEAK);
        slowReturns.run();
        runUntilMidDelta(behind);

        fastReturns.run();

        WriteSet saved = fleet.clients().saved();
        assertTrue(fleet.timeline().runUntil(() -> behind.shown().containsAll(saved), 40_000), fleet::toString);
        finish();
    }

    /** Alone it would take 25 s, and beside them over 45. */
    @RepeatedTest(SEEDS)
    void whatAFewPeerDepotDepotsLeaveOfTheLinkIsNotTakenForATrainsOwnLink() {
        Storm storm = new Storm(fleet, Storm.TUNING);
        List<Machine> train = storm.addTrains(1, "depot-1");
        List<Machine> away = new ArrayList<>(train);
        IntStream.rangeClosed(2, 4).forEach(number -> away.add(fleet.addDepot("depot-" + number, "depot-1")));
        fleet.converge();
        storm.leave(away);
        storm.miss(20);
        storm.cap("depot-1", 35);

        storm.bringBack(away, 0);
        runUntilCaughtUp(train.getFirst());

        assertFalse(wasReported(ReplicaEvent.SwitchedToCompacted.class));
    }

    private void requireServedBeside(int connectedCount, int returningCount) {
        fleet.catchUp(CatchUpMode.EXACT);
        Storm storm = new Storm(fleet, Storm.TUNING);
        Machine depot = fleet.at("depot-1");
        List<Machine> connected = storm.addTrains(connectedCount, "depot-1");
        List<Machine> returning = storm.addTrains(returningCount, "depot-1");
        List<Machine> healthy = storm.addTrains(1, "depot-1");
        fleet.converge();
        storm.leave(returning);
        storm.leave(healthy);
        connected.forEach(train -> fleet.network().setRoute(depot, train, new NetworkRoute(10, 2, 1_200)));
        returning.forEach(train -> fleet.network().setRoute(depot, train, WEAK));
        storm.miss(connectedCount > 0 ? 10 : 3);
        storm.bringBack(returning, 0);
        fleet.runFor(ofSeconds(20));

        WriteSet saved = fleet.clients().saved();
        storm.bringBack(healthy, 0);

        assertTrue(
                fleet.timeline().runUntil(() -> healthy.getFirst().shown().containsAll(saved), 20_000),
                fleet::toString);
    }

    private void saveNoise(Machine machine, int writes) {
        byte[] noise = new byte[1_400];
        for (int i = 0; i < writes; i++) {
            fleet.random().nextBytes(noise);
            save(
                    machine,
                    Op.PUT,
                    Merge.LATEST,
                    "r" + i,
                    Field.of("v", '"' + HexFormat.of().formatHex(noise) + '"'));
        }
    }
}
