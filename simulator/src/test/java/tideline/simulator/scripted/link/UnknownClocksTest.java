package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Yard;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message;

/** A peer's map may name clocks that have yet to arrive here. */
class UnknownClocksTest extends Yard {
    @RepeatedTest(SEEDS)
    void aReplacedTrainThatWritesBeforeItLinksAsksOnlyAboutItsOwnClocks() {
        fleet.addDepot("depot-1");
        Machine replaced = fleet.addTrain("train-1", "depot-1");
        Machine other = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        save(replaced, 1);
        for (int restart = 0; restart < 50; restart++) {
            other.kill();
            other.start();
            save(other, 1);
        }
        finish();
        Runnable exit = fleet.network().isolate(replaced);
        replaced.restore(DiskImage.blank());
        replaced.start();
        save(replaced, 1);
        int[] told = {0};
        fleet.network()
                .eavesdrop((_, to, message) -> told[0] += to == replaced && message instanceof Message.Ancestry ancestry
                        ? ancestry.clocks().size()
                        : 0);

        exit.run();
        finish();

        assertTrue(told[0] <= 1, told[0] + " clocks");
    }

    @RepeatedTest(SEEDS)
    void aRestartElsewhereDoesNotPartANeighbourThatIsALittleBehind() {
        Machine depot = fleet.addDepot("depot-1");
        Machine other = fleet.addTrain("other", "depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        Machine engine = trains.getFirst();
        Machine coach = trains.getLast();
        fleet.cutOffFromDepots(List.of(coach));
        fleet.runFor(ofSeconds(15));
        save(other, 1);
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        other.kill();
        other.start();
        fleet.runUntil(() -> other.state() == ReplicaState.CURRENT);
        fleet.network().setRoute(engine, coach, NetworkRoute.slow(2));
        for (int batch = 0; batch < 20; batch++) {
            save(depot, 10);
        }
        save(other, 1);
        fleet.runFor(ofSeconds(10));

        fleet.network().setRoute(engine, coach, NetworkRoute.FAST);
        save(coach, 1);

        WriteSet saved = fleet.clients().saved();
        BooleanSupplier exchanged =
                () -> coach.shown().containsAll(saved) && engine.shown().containsAll(saved);
        assertTrue(fleet.timeline().runUntil(exchanged, 20_000), fleet::toString);
        finish();
    }
}
