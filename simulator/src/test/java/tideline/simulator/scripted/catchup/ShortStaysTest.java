package tideline.simulator.scripted.catchup;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

/** A train whose every stay is too short for one shard of a prepared snapshot, and whose tunnels outlast its keeping. */
class ShortStaysTest extends Script {
    @RepeatedTest(SEEDS)
    void itCatchesUpAllTheSame() {
        fleet.prepareSnapshots(true);
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        for (int record = 0; record < 12; record++) {
            save(depot, Op.PUT, Merge.LATEST, "r" + record, Field.of("v", "1"));
        }
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        int[] chunks = {0};
        fleet.network()
                .eavesdrop((_, to, message) -> chunks[0] += to == train && message instanceof Message.Chunk ? 1 : 0);
        WriteSet saved = fleet.clients().saved();

        for (int stay = 1; stay <= 12 && !train.shown().containsAll(saved); stay++) {
            exit.run();
            chunks[0] = 0;
            fleet.timeline().runUntil(() -> chunks[0] >= 3, 20_000);
            exit = fleet.network().isolate(train);
            fleet.runFor(ofSeconds(50));
        }

        assertTrue(train.shown().containsAll(saved), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void evenIfEachStayIsAtAnotherDepot() {
        fleet.prepareSnapshots(true);
        List<Machine> depots = addDepots(4);
        Machine train =
                fleet.addTrain("train-1", depots.stream().map(Machine::toString).toArray(String[]::new));
        fleet.converge();
        List<Runnable> arrivals = new ArrayList<>();
        depots.forEach(depot -> arrivals.add(fleet.network().separate(train, depot)));
        for (int record = 0; record < 12; record++) {
            save(depots.getFirst(), Op.PUT, Merge.LATEST, "r" + record, Field.of("v", "1"));
        }
        fleet.runFor(BEYOND_RETENTION);
        depots.forEach(depot -> fleet.network().setRoute(depot, train, NetworkRoute.slow(1)));
        int[] chunks = {0};
        fleet.network()
                .eavesdrop((_, to, message) -> chunks[0] += to == train && message instanceof Message.Chunk ? 1 : 0);

        WriteSet saved = fleet.clients().saved();
        for (int stay = 0; stay < 16 && !train.shown().containsAll(saved); stay++) {
            arrivals.removeFirst().run();
            chunks[0] = 0;
            fleet.timeline().runUntil(() -> chunks[0] >= 3, 20_000);
            arrivals.add(fleet.network().separate(train, depots.get(stay % depots.size())));
            fleet.runFor(ofSeconds(50));
        }

        assertTrue(train.shown().containsAll(saved), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void itGoesBackToTheDeltaThatItWasSwitchedFrom() {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        fleet.tune(new SyncTuning(10, 500, 500, 0, 8, 2, 10_000, 0));
        fleet.prepareSnapshots(true);
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        for (int write = 0; write < 300; write++) {
            String noise = fleet.random()
                    .ints(200, 'a', 'z' + 1)
                    .mapToObj(Character::toString)
                    .collect(Collectors.joining());
            save(depot, Op.PUT, Merge.LATEST, "r" + write % 20, Field.of("v", '"' + noise + '"'));
        }
        depot.process().store().flush();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        exit.run();
        runUntilReceived(train, 3, Message.Chunk.class::isInstance);
        keepInTunnel(ofSeconds(50), train);
        int shownAtSwitch = train.shown().size();
        int[] chunks = {0};
        fleet.network()
                .eavesdrop((_, to, message) -> chunks[0] += to == train && message instanceof Message.Chunk ? 1 : 0);

        for (int stay = 0; stay < 4; stay++) {
            chunks[0] = 0;
            fleet.timeline().runUntil(() -> chunks[0] >= 3, 20_000);
            keepInTunnel(ofSeconds(50), train);
        }

        assertTrue(train.shown().size() > shownAtSwitch, fleet::toString);
        finish();
    }
}
