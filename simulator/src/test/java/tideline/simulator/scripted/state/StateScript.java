package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import tideline.simulator.scripted.Yard;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;

/** The words in which the cases of a replica's state are told. */
abstract class StateScript extends Yard {
    /** Depots in a row, each of which lists the one before it and the one after. */
    List<Machine> addChain(int count) {
        return Stream.iterate(1, i -> i + 1)
                .limit(count)
                .map(i -> fleet.addDepot(
                        "depot-" + i,
                        Stream.of(i - 1, i + 1)
                                .filter(peer -> peer >= 1 && peer <= count)
                                .map(peer -> "depot-" + peer)
                                .toArray(String[]::new)))
                .toList();
    }

    void wipe(Machine machine) {
        machine.restore(DiskImage.blank());
        machine.start();
    }

    /** Enough writes that a slow route takes some time over them. */
    void saveBacklog(Machine machine) {
        for (int i = 0; i < 30; i++) {
            save(machine, 10);
        }
    }

    /** The source makes a backlog while it is cut off from all, sends a part of it to one, and is cut off again. */
    void cutShort(Machine source, Machine receiver) {
        Runnable exit = fleet.network().isolate(source);
        fleet.runFor(ofSeconds(12));
        saveBacklog(source);
        fleet.machines().stream()
                .filter(other -> other != source && other != receiver)
                .forEach(other -> fleet.network().separate(source, other));
        fleet.network().setRoute(source, receiver, NetworkRoute.slow(1));
        exit.run();
        runUntilMidDelta(receiver);
        fleet.network().separate(source, receiver);
        assertFalse(receiver.shown().containsAll(fleet.clients().saved()));
    }

    void waitsOnlyForAddress(Machine depot, String address) {
        stay(ReplicaState.RESTORING, ofSeconds(40), depot);
        assertEquals(List.of(Wait.forUnrecordedPeer(address)), depot.status().waitingFor());
    }

    /** At every step. */
    void stay(ReplicaState expected, Duration time, Machine... machines) {
        long untilMillis = fleet.nowMillis() + time.toMillis();
        fleet.runUntil(() -> {
            Stream.of(machines).forEach(machine -> assertEquals(expected, machine.state(), fleet::toString));
            return fleet.nowMillis() >= untilMillis;
        });
    }

    /** Within the minute that is promised. */
    void become(ReplicaState expected, Machine... machines) {
        assertTrue(
                fleet.timeline()
                        .runUntil(
                                () -> Stream.of(machines)
                                        .allMatch(machine -> machine.isUp() && machine.state() == expected),
                                60_000),
                fleet::toString);
    }
}
