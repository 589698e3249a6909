package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Wait;

/** The words in which the cases of a roll call are told. */
abstract class RollCallScript extends StateScript {
    /** Every roster is the same, and every train has greeted all its depots. */
    void settle() {
        fleet.converge();
        fleet.runFor(ofSeconds(10));
    }

    /** The writer saves writes that reach the holder, which is then cut off from all. */
    void handOverAndWipe(Machine writer, Machine holder) {
        save(writer, 5);
        runUntilCaughtUp(holder);
        fleet.network().isolate(holder);
        wipe(writer);
    }

    void waitsUntilHealed(Machine caller, Wait expected) {
        stay(RESTORING, ofSeconds(40), caller);
        assertTrue(caller.status().waitingFor().contains(expected), fleet::toString);
        fleet.network().heal();
        isRestoredWhole(caller);
    }

    /** Within a minute, and at the very step at which it stops restoring. */
    void isRestoredWhole(Machine caller) {
        WriteSet all = fleet.clients().saved();
        assertTrue(fleet.timeline().runUntil(() -> caller.state() != RESTORING, 60_000), fleet::toString);
        assertTrue(caller.shown().containsAll(all), fleet::toString);
    }

    static void listPeers(Machine machine, String... peers) {
        ReplicaSettings was = machine.settings();
        machine.restartWith(new ReplicaSettings(was.name(), was.role(), was.address(), List.of(peers), was.fleet())
                .withNeighbours(was.neighbours())
                .withTuning(was.tuning()));
    }
}
