package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static tideline.sync.model.ReplicaState.CATCHING_UP;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;
import tideline.sync.wire.Message;

/** A depot is not told of the backlogs of the depots that it hears itself, so it knows less once such a link ends. */
class LostLinkTest extends StateScript {
    @RepeatedTest(SEEDS)
    void aDepotThatLosesALinkIsNotCurrentUntilAPeerThatWasBehindCanSayWhatItLacks() {
        List<Machine> depots = addDepots(3);
        Machine peer = depots.getFirst();
        Machine holder = depots.get(1);
        Machine depot = depots.getLast();
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        fleet.network().setRoute(holder, peer, NetworkRoute.slow(1));
        fleet.network().block(holder, depot);
        save(holder, 300);
        resetLink(holder, peer);
        runUntilReceived(
                depot,
                1,
                message -> message instanceof Message.Heartbeat heartbeat
                        && heartbeat.status().state() == CATCHING_UP);
        assertEquals(CATCHING_UP, peer.state());

        fleet.network().isolate(depot);
        resetLink(depot, holder);
        fleet.runFor(ofSeconds(3));

        stay(CATCHING_UP, ofSeconds(6), depot);
        assertFalse(depot.shown().containsAll(fleet.clients().saved()));
        finish();
    }

    private static void resetLink(Machine one, Machine another) {
        one.sockets().stream()
                .filter(socket -> socket.remote().equals(another))
                .toList()
                .forEach(Socket::reset);
    }
}
