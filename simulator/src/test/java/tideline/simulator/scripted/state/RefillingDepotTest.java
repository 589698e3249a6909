package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.Lineage;
import tideline.log.outbox.Outbox;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.wire.ParcelMessage;

/** A depot saves writes while it is cut off, and then loses its log and its store. Its map no longer names those writes. */
class RefillingDepotTest extends StateScript {
    /** It holds up no heartbeat, which would be a lag by itself. */
    private static final NetworkRoute SLOW = new NetworkRoute(200, 10_000, 65_536);

    private Machine damaged;
    private Machine near;
    private Machine far;

    private void cutOff(List<Machine> depots) {
        damaged = depots.getFirst();
        near = depots.get(1);
        far = depots.getLast();
        fleet.converge();
        saveBacklog(near);
        fleet.converge();
        runUntilOutboxIsEmpty(damaged);
        fleet.network().isolate(damaged);
        fleet.runFor(ofSeconds(12));
        saveBacklog(damaged);
    }

    @RepeatedTest(SEEDS)
    void noOtherDepotIsCurrentWhileItsOutboxIsOnItsWay() {
        cutOff(addChain(3));
        comeBackDamaged();

        requireOthersToWait();
    }

    @RepeatedTest(SEEDS)
    void norInALargeFleetWhoseDepotsIgnoreOtherLags() {
        fleet.tune(TUNING.withLargeFleetFrom(3));
        cutOff(addDepots(3));
        comeBackDamaged();
        fleet.network().setRoute(damaged, far, SLOW);

        requireOthersToWait();
    }

    private void requireOthersToWait() {
        runUntilReceived(
                near,
                3,
                message -> message instanceof ParcelMessage.Offer offer
                        && !offer.parcels().isEmpty());

        assertEquals(RESTORING, damaged.state());
        assertEquals(List.of(CATCHING_UP, CATCHING_UP), List.of(near.state(), far.state()));
        become(CURRENT, near);
        fleet.runFor(ofSeconds(1));
        assertTrue(near.shown().containsAll(fleet.clients().saved()));
        finish();
    }

    /** Otherwise one damaged disk would hold up the whole fleet until an operator came. */
    @RepeatedTest(SEEDS)
    void butTheyDoNotWaitForWritesThatFollowALostOne() {
        cutOff(addChain(3));
        DiskImage image = damaged.backUp();
        try (Outbox outbox = Outbox.open(
                image.outboxFolder(), new Lineage(), damaged.limits().segmentBytes())) {
            List<Long> positions = new ArrayList<>();
            outbox.forEach(entry -> positions.add(entry.position()));
            outbox.discard(entry -> entry.position() == positions.get(positions.size() - 20));
        }
        damaged.restore(image);
        comeBackDamaged();
        become(CATCHING_UP, near);

        become(CURRENT, near, far);

        stay(CURRENT, ofSeconds(10), near, far);
        assertEquals(RESTORING, damaged.state());
        assertTrue(near.status().outbox().parkedWrites() > 0);
    }

    private void comeBackDamaged() {
        damaged.damageLog(disk -> disk.list().stream()
                .filter(name -> name.endsWith(".log") || name.endsWith(".packed"))
                .forEach(disk::delete));
        damaged.loseStore();
        damaged.start();
        fleet.network().heal();
        fleet.network().setRoute(damaged, near, SLOW);
    }
}
