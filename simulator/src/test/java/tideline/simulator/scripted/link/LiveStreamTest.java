package tideline.simulator.scripted.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.block.Block;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

/** A depot's batches. That no reordering shows an effect before its cause is checked beneath every test, at every step. */
class LiveStreamTest extends Script {
    @RepeatedTest(1)
    void aTrainIsNeverSentItsOwnWritesInABlockWithTheFleets() {
        fleet.tune(new SyncTuning(1_000, 1 << 20, 1 << 16, 0, 0, 2, 45_000, 0));
        Machine depot = fleet.addDepot("depot-1");
        Machine[] trains = addTrains(2);
        // An upload that its train's heartbeat overtakes may depend on anything, and rightly stays among the others.
        fleet.machines().forEach(Machine::workWithoutDelay);
        keepWriting(trains);
        fleet.runFor(ofSeconds(3));
        List<Block> sent = new ArrayList<>();
        fleet.network().eavesdrop((_, to, message) -> {
            if (to == trains[0] && message instanceof Message.Writes writes) {
                writes.blocks().forEach(bytes -> sent.add(Block.parse(bytes)));
            }
        });
        writeEvery(ofMillis(190));

        for (int batch = 0; batch < 5; batch++) {
            fleet.clients().write(depot, 250);
            fleet.runFor(ofMillis(200));
        }

        finish();
        assertTrue(trains[0].status().received().duplicates() > 0, "no write was echoed, so nothing was tested");
        List<Block> large =
                sent.stream().filter(block -> block.writeCount() >= 250).toList();
        assertTrue(
                !large.isEmpty()
                        && large.stream().allMatch(block -> block.ranges().size() == 1),
                large::toString);
    }

    @RepeatedTest(SEEDS)
    void trainsThatMakeAllTheWritesAreSentEachOthersAndNoneOfTheirOwn() {
        fleet.tune(new SyncTuning(1_000, 1 << 20, 1 << 16, 0, 0, 2, 45_000, 0));
        fleet.addDepot("depot-1");
        Machine[] trains = addTrains(3);
        writeEvery(ofMillis(70));
        keepWriting(trains);

        fleet.runFor(ofSeconds(4));

        finish();
        for (Machine train : trains) {
            assertEquals(0, train.status().received().duplicates());
        }
    }

    /** It brings a write from its last depot, and its own next write, in the same batch, depends on that. */
    @RepeatedTest(10)
    void theWritesOfATrainThatHasJustChangedDepotStayBehindTheirCauses() {
        fleet.tune(new SyncTuning(1_000, 1 << 20, 1 << 16, 0, 0, 2, 45_000, 0));
        List<Machine> depots = addDepots(2);
        fleet.addTrain("witness", "depot-2");
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        save(train, 1);
        fleet.converge();
        Runnable heal = fleet.network().separate(depots.get(0), depots.get(1));
        save(depots.get(0), 1);
        runUntilCaughtUp(train);
        WriteSet cause = fleet.clients().saved();
        depots.get(0).kill();
        writeEvery(ofMillis(100));
        keepWriting(depots.get(1));
        fleet.runUntil(() -> depots.get(1).held().containsAll(cause));

        save(train, 1);

        fleet.runFor(ofSeconds(1));
        heal.run();
        finish();
    }

    @RepeatedTest(1)
    void singleWritesGoSeveralToAMessageWhileTheLinkIsFull() {
        fleet.tune(new SyncTuning(2, 100, 1 << 16, 0, 8, 2, 45_000, 0));
        fleet.clients().use(60, 4);
        fleet.network().setUsualRoute(new NetworkRoute(100, 1, 64));
        Machine depot = fleet.addDepot("depot-1");
        Machine train = addTrains(1)[0];
        Runnable exit = fleet.network().isolate(train);
        fleet.runFor(ofSeconds(11));
        for (int write = 0; write < 12; write++) {
            save(train, 1);
        }
        List<Block> uploaded = new ArrayList<>();
        fleet.network().eavesdrop((_, to, message) -> {
            if (to == depot && message instanceof Message.Writes writes) {
                writes.blocks().forEach(bytes -> uploaded.add(Block.parse(bytes)));
            }
        });

        exit.run();

        finish();
        assertTrue(uploaded.size() <= 5, uploaded::toString);
    }

    private Machine[] addTrains(int count) {
        Machine[] trains = IntStream.rangeClosed(1, count)
                .mapToObj(number -> fleet.addTrain("train-" + number, "depot-1"))
                .toArray(Machine[]::new);
        fleet.converge();
        return trains;
    }
}
