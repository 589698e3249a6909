package tideline.simulator.scripted.state;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.Wait;
import tideline.sync.wire.Message;
import tideline.sync.wire.StateMessage.TargetsHeld;
import tideline.sync.wire.StateMessage.TargetsWanted;

/** A depot catches up while its far peers keep from it the target of a depot that it cannot reach. */
class HeldTargetsTest extends LargeFleetScript {
    private Machine late;
    private Machine train;
    private Machine relay;
    private Machine holder;
    private Runnable relinkRelay;

    @BeforeEach
    void fallBehind() {
        late = depot(7);
        relay = depot(4);
        holder = depot(5);
        train = fleet.addTrain("train-1", "depot-7");
        become(CURRENT, train);
        depotsBut(holder, relay).forEach(other -> fleet.network().separate(holder, other));
        relinkRelay = fleet.network().separate(holder, relay);
        fleet.runFor(ofSeconds(45));
        save(holder, 3);

        late.slowDown(Lane.APPLY, 20_000, 20_001);
        save(depot(1), 1);
        fleet.runFor(ofMillis(500));
        late.slowDown(Lane.APPLY, 0, 1);
        fleet.runFor(ofMillis(18_500));
        assertEquals(CATCHING_UP, late.state());
    }

    @RepeatedTest(SEEDS)
    void itIsNotCurrentWhileItsPeersWaitForThoseWrites() {
        relay.leaveRoomFor(0);
        revealBacklogAsTheTreeStalls();
        holder.kill();

        stay(CATCHING_UP, ofSeconds(15), late, train);

        assertTrue(late.status().waitingFor().contains(Wait.forBacklog("depot-5")), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void itIsNotCurrentWithoutThoseWritesOnceItsPeersHaveThem() {
        revealBacklogAsTheTreeStalls();
        runUntilCaughtUp(relay);
        holder.kill();

        become(CURRENT, late);

        assertTrue(late.shown().containsAll(fleet.clients().saved()), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatIsTooOldForTheNoticeIsSentNone() {
        late.restartSpeaking(ProtocolVersions.HELD_TARGETS - 1);
        late.slowDown(Lane.APPLY, 20_000, 20_001);
        List<Message> notices = new ArrayList<>();
        fleet.network().eavesdrop((_, to, message) -> {
            if (to == late && (message instanceof TargetsHeld || message instanceof TargetsWanted)) {
                notices.add(message);
            }
        });
        save(depot(1), 1);
        fleet.runFor(ofSeconds(10));
        relay.leaveRoomFor(0);
        revealBacklogAsTheTreeStalls();
        fleet.runFor(ofSeconds(5));

        assertEquals(List.of(), notices);
        finish();
    }

    /** The late depot catches up a second from now, which is before it would choose another parent. */
    private void revealBacklogAsTheTreeStalls() {
        fleet.network().block(depot(3), late);
        relinkRelay.run();
        fleet.runUntil(() -> relay.state() == CATCHING_UP);
        assertEquals(CATCHING_UP, late.state());
    }
}
