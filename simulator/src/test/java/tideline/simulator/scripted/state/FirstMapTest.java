package tideline.simulator.scripted.state;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;
import tideline.sync.wire.Message;

/** What a depot on an empty disk holds as its link comes up is a backlog, however young its writes are. */
class FirstMapTest extends StateScript {
    private Machine replaced;
    private Machine receiver;

    @RepeatedTest(SEEDS)
    void writesOfItsFirstSecondAreABacklogAtOnce() {
        sendFirstMapAfter(Duration.ZERO, 3);
        runUntilLinkIsUp();

        stay(CATCHING_UP, ofSeconds(8), receiver);
        finish();
    }

    @RepeatedTest(SEEDS)
    void writesThatItTookWhileItWasCutOffAreABacklogAtOnce() {
        sendFirstMapAfter(ofSeconds(12), 3);

        runUntilLinkIsUp();

        stay(CATCHING_UP, ofSeconds(8), receiver);
        finish();
    }

    @RepeatedTest(SEEDS)
    void itsLinkDoesNotMakeAnOfflineDepotCurrent() {
        sendFirstMapAfter(Duration.ZERO, 2);

        for (int step = 0; step < 80; step++) {
            fleet.runFor(ofMillis(100));
            assertNotEquals(CURRENT, receiver.state());
        }
        finish();
    }

    @RepeatedTest(SEEDS)
    void theBacklogOutlivesItsLink() {
        sendFirstMapAfter(Duration.ZERO, 3);
        runUntilLinkIsUp();

        List.copyOf(replaced.sockets()).forEach(Socket::reset);
        fleet.network().isolate(replaced);
        fleet.runFor(ofMillis(250));

        stay(CATCHING_UP, ofSeconds(30), receiver);
        finish();
    }

    @RepeatedTest(SEEDS)
    void theBacklogCountsAfterASlowHandshakeToo() {
        sendFirstMapAfter(Duration.ZERO, 3);
        Runnable resume = fleet.network().block(replaced, receiver);
        fleet.runFor(ofSeconds(3));
        resume.run();
        runUntilLinkIsUp();

        fleet.runFor(ofSeconds(2));

        stay(CATCHING_UP, ofSeconds(5), receiver);
        finish();
    }

    private void sendFirstMapAfter(Duration cutOff, int depotCount) {
        List<Machine> depots = addChain(depotCount);
        fleet.converge();
        replaced = depots.getFirst();
        receiver = depots.get(1);
        Runnable exit = fleet.network().isolate(replaced);
        fleet.runFor(ofSeconds(12));
        wipe(replaced);
        byte[] noise = new byte[40_000];
        fleet.random().nextBytes(noise);
        save(
                replaced,
                Op.PUT,
                Merge.KEEP,
                "photo",
                Field.of("jpeg", '"' + Base64.getEncoder().encodeToString(noise) + '"'));
        fleet.runFor(cutOff);
        fleet.network().setRoute(replaced, receiver, NetworkRoute.slow(1));
        exit.run();
        runUntilReceived(receiver, 1, message -> message instanceof Message.MapAnnouncement map && map.restoring());
    }

    private void runUntilLinkIsUp() {
        runUntilReceived(receiver, 1, Message.CommonHeads.class::isInstance);
    }
}
